package servicepb

import (
	"bytes"
	"cmp"
	"encoding/binary"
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

// A change ID is a digest, followed by the list's since_unix_ms as a varint if that is set.
const changeDigestBytes = 8

// BuildChangeID returns a MembershipChange.id.
func BuildChangeID(digest []byte, sinceUnixMs int64) []byte {
	id := slices.Clone(digest[:changeDigestBytes])
	if sinceUnixMs > 0 {
		id = binary.AppendVarint(id, sinceUnixMs)
	}
	return id
}

// GetChangeDigest returns the part of id that is the same in every list.
func GetChangeDigest(id []byte) string { return string(id[:min(len(id), changeDigestBytes)]) }

// ResolveTheftTime returns sinceUnixMs if it is set, or else that of the list from which changeIDs stem.
func ResolveTheftTime(sinceUnixMs int64, changeIDs [][]byte) (int64, error) {
	if sinceUnixMs > 0 {
		return sinceUnixMs, nil
	}
	for index, id := range changeIDs {
		listedUnixMs, _ := binary.Varint(id[min(len(id), changeDigestBytes):]) // It is zero if absent or malformed.
		if index > 0 && listedUnixMs != sinceUnixMs {
			return 0, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
				"the change IDs %x and %x are from lists with different times; give the time of the theft", changeIDs[0], id)
		}
		sinceUnixMs = listedUnixMs
	}
	return sinceUnixMs, nil
}

// BuildChangeCursor returns the cursor that continues a list after change.
func BuildChangeCursor(change *korvelv1.MembershipChange) []byte {
	return slices.Concat(change.GroupId, change.Id)
}

// CompareChanges orders changes by their cursors.
func CompareChanges(a, b *korvelv1.MembershipChange) int {
	return cmp.Or(bytes.Compare(a.GroupId, b.GroupId), bytes.Compare(a.Id, b.Id))
}
