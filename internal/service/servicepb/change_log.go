package servicepb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/traffic"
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

// LookUpAccounts reads the directory of an account shard.
var LookUpAccounts = NewStub[LookupRequest, LookupResponse](FirstServiceMethod + 18)

// A change ID is a digest, followed by a varint if the list has since_unix_ms: the time of the group's first listed entry.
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

// ResolveTheftTime returns the earliest time of sinceUnixMs, if it is set, and those in changeIDs.
func ResolveTheftTime(sinceUnixMs int64, changeIDs [][]byte) (int64, error) {
	isSet := sinceUnixMs > 0
	for index, id := range changeIDs {
		listedUnixMs, _ := binary.Varint(id[min(len(id), changeDigestBytes):]) // It is zero if absent or malformed.
		switch {
		case isSet && listedUnixMs <= 0:
		case index > 0 && (listedUnixMs > 0) != (sinceUnixMs > 0):
			return 0, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
				"the change IDs %x and %x are from lists with and without a time; give the time of the theft", changeIDs[0], id)
		case index == 0 && !isSet || listedUnixMs < sinceUnixMs:
			sinceUnixMs = listedUnixMs
		}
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
