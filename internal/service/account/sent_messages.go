package account

import (
	"math"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ListSenderRanges returns, in the order of group IDs, the records in which a revoked device of user can have
// messages. Tombstones supply the groups that the user is no longer in. A device that is not revoked is refused,
// so that a thief learns nothing about the user's other devices.
func ListSenderRanges(reader shard.Reader, user string, deviceKey []byte) (ranges []*servicepb.RecordRange, _ error) {
	status, err := GetRevocation(reader, user, &korvelv1.GetRevocationRequest{DeviceKey: deviceKey}, Listing{})
	if err != nil {
		return nil, err
	}
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		records := &servicepb.RecordRange{GroupId: membership.GroupId, LastSequence: math.MaxUint64}
		if isMember(membership) && !isStale(membership, status.RevocationCount) {
			records.LastSequence = membership.Sequence // The device has the keys of no later message (I4).
		}
		ranges = append(ranges, records)
	})
	return ranges, nil
}
