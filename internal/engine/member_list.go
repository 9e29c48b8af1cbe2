package engine

import (
	"context"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/replica"
)

// evictionQueryTimeout bounds the time for which an unavailable shard delays ListReaders.
const evictionQueryTimeout = 5 * time.Second

// ListReaders returns the result of ListMembers, and then the sorted evicted users, who read the next message
// from escrow. Only the service can tell an eviction from a leave, so a connected device asks it. Without an answer,
// the evicted users are those for whom this device has made a deposit.
func (d *Device) ListReaders(id api.GroupID) ([]string, error) {
	return d.listReadersBefore(id, time.Now().Add(evictionQueryTimeout), true)
}

func (d *Device) listReadersBefore(id api.GroupID, deadline time.Time, mayCatchUp bool) ([]string, error) {
	members, err := d.ListMembers(id)
	if err != nil || len(members) == 0 {
		return members, err
	}
	verifier, evictedUsers, err := d.readReportedEvictions(id)
	if err != nil {
		return nil, err
	}
	if c := d.session.FindConnection(); c != nil && !c.IsWaiting() {
		ctx, cancel := context.WithDeadline(c.Context(), deadline)
		defer cancel()
		err = verifier.downloadEvidence(ctx)
		// The list of a later epoch lacks the users who have rejoined since, and so does the local tree.
		switch g, evidence := verifier.group, verifier.evidence; {
		case err != nil:
		case evidence.GetEpoch() <= verifier.epoch:
			evictedUsers = evidence.GetFirstEpochs()
		case mayCatchUp && g.fetchRecords(ctx, foregroundFetchBytes) == nil && g.catchUp(ctx) == nil && g.GetView().IsActive():
			return d.listReadersBefore(id, deadline, false)
		default:
			maps.Copy(evictedUsers, evidence.FirstEpochs)
		}
	}
	for _, member := range members {
		delete(evictedUsers, member)
	}
	return append(members, slices.Sorted(maps.Keys(evictedUsers))...), nil
}

// readReportedEvictions returns a verifier for the current epoch, and the first epoch of each eviction that the device
// has reported as MemberEvicted.
func (d *Device) readReportedEvictions(id api.GroupID) (verifier *evictionVerifier, firstEpochs map[string]uint64, err error) {
	err = d.readGroup(id, func(t *replica.Transaction) (err error) {
		verifier = &evictionVerifier{group: d.findGroup(id), epoch: t.Epoch}
		firstEpochs, err = t.ListReportedEvictions()
		return err
	})
	return verifier, firstEpochs, err
}
