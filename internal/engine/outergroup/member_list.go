package outergroup

import (
	"context"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/replica"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// evictionQueryTimeout bounds the time for which an unavailable shard delays ListReaders.
const evictionQueryTimeout = 5 * time.Second

// ListReaders returns the result of ListMembers, and then the sorted evicted users, who read the next message
// from escrow. Only the service can tell an eviction from a leave, so a connected device asks it. Without an answer,
// the evicted users are those for whom this device has made a deposit.
func (g *Group) ListReaders() ([]string, error) {
	return g.listReadersBefore(time.Now().Add(evictionQueryTimeout), true)
}

func (g *Group) listReadersBefore(deadline time.Time, mayCatchUp bool) ([]string, error) {
	members, err := g.ListMembers()
	if err != nil || len(members) == 0 {
		return members, err
	}
	epoch, evictedUsers, err := g.readReportedEvictions()
	if err != nil {
		return nil, err
	}
	if c := g.pool.session.FindConnection(); c != nil && !c.IsWaiting() {
		ctx, cancel := context.WithDeadline(c.Context(), deadline)
		defer cancel()
		evidence, err := g.client.GetEvictions(ctx, &korvelv1.GetEvictionsRequest{Epoch: epoch})
		// The list of a later epoch lacks the users who have rejoined since, and so does the local tree.
		switch {
		case err != nil:
		case evidence.GetEpoch() <= epoch:
			evictedUsers = evidence.GetFirstEpochs()
		case mayCatchUp && g.Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes) == nil &&
			g.Follower.CatchUp(ctx) == nil && g.GetView().IsActive():
			return g.listReadersBefore(deadline, false)
		default:
			maps.Copy(evictedUsers, evidence.FirstEpochs)
		}
	}
	for _, member := range members {
		delete(evictedUsers, member)
	}
	return append(members, slices.Sorted(maps.Keys(evictedUsers))...), nil
}

// readReportedEvictions returns the current epoch, and the first epoch of each eviction that the device
// has reported as MemberEvicted.
func (g *Group) readReportedEvictions() (epoch uint64, firstEpochs map[string]uint64, err error) {
	err = g.readState(func(t *replica.Transaction) (err error) {
		epoch = t.Epoch
		firstEpochs, err = t.ListReportedEvictions()
		return err
	})
	return epoch, firstEpochs, err
}
