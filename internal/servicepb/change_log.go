package servicepb

import (
	"bytes"
	"cmp"
	"slices"

	"korvel.example/korvel/internal/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// MaxChangesPerPage bounds a korvelv1.ListMembershipChangesResponse.
const MaxChangesPerPage = 1000

// The methods of group shards that read the change log.
var (
	CountChanges = NewStub[ChangeQuery, ChangeCount](FirstServiceMethod + 24)
	// ListChanges returns up to MaxChangesPerPage changes after the cursor, and no next_cursor.
	ListChanges = NewStub[ChangeQuery, korvelv1.ListMembershipChangesResponse](FirstServiceMethod + 25)
	UndoChanges = NewStub[ChangeQuery, UndoResult](FirstServiceMethod + 26).WithClass(traffic.Revocation)
)

// BuildChangeCursor returns the cursor that continues a list after change.
func BuildChangeCursor(change *korvelv1.MembershipChange) []byte {
	return slices.Concat(change.GroupId, change.Id)
}

// CompareChanges orders changes by their cursors.
func CompareChanges(a, b *korvelv1.MembershipChange) int {
	return cmp.Or(bytes.Compare(a.GroupId, b.GroupId), bytes.Compare(a.Id, b.Id))
}
