package deviceengine

import (
	"context"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/escrow"
)

// evictionQueryTimeout bounds the time for which an unavailable shard delays ListReaders.
const evictionQueryTimeout = 5 * time.Second

// ListReaders returns the result of ListMembers, and then the sorted evicted users, who read the next message
// from escrow. Only the service can tell an eviction from a leave, so a connected device asks it. Without an answer,
// the evicted users are those for whom this device has made a deposit.
func (d *Device) ListReaders(id GroupID) ([]string, error) {
	members, err := d.ListMembers(id)
	if err != nil || len(members) == 0 {
		return members, err
	}
	verifier, evictedUsers, err := d.readReportedEvictions(id)
	if err != nil {
		return nil, err
	}
	if c := d.connection.Load(); c != nil && c.session.GetWaitReason() == nil {
		ctx, cancel := context.WithTimeout(c.ctx, evictionQueryTimeout)
		defer cancel()
		err = verifier.downloadEvidence(ctx)
		if err == nil {
			evictedUsers = verifier.evidence.GetFirstEpochs()
		}
	}
	for _, member := range members {
		delete(evictedUsers, member)
	}
	return append(members, slices.Sorted(maps.Keys(evictedUsers))...), nil
}

// readReportedEvictions returns a verifier for the current epoch, and the first epoch of each eviction that the device
// has reported as MemberEvicted.
func (d *Device) readReportedEvictions(id GroupID) (*evictionVerifier, map[string]uint64, error) {
	verifier, firstEpochs := &evictionVerifier{}, map[string]uint64{}
	err := d.readGroup(id, func(t *transaction) error {
		verifier.group, verifier.epoch = t.group, t.Epoch
		return t.updateEvictions(func(evictions escrow.Evictions) {
			for user, eviction := range evictions {
				if eviction.IsReported {
					firstEpochs[user] = eviction.FirstEpoch
				}
			}
		})
	})
	return verifier, firstEpochs, err
}
