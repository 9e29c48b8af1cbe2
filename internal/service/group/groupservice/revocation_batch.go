package groupservice

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
)

// The offers and evictions of a revocation job wait in a backlog, so that one commit carries all those of a group, and
// so that any other revocation finds short queues. See journal/incident-commits.md.
const (
	// A group takes one of a node's jobSlotCount slots, and one more for each offersPerJobSlot, until its commit.
	jobSlotCount     = 512
	offersPerJobSlot = 4
	// maxSlotsPerGroup lets other groups proceed beside the largest.
	maxSlotsPerGroup    = jobSlotCount / 4
	backlogPollInterval = 100 * time.Millisecond
)

// applyRevocationBatch returns once the seals are in the log. The accounts repeat the offers and evictions.
func (s *service) applyRevocationBatch(
	ctx context.Context, batch *servicepb.RevocationBatch,
) (*servicepb.RevocationBatchResponse, error) {
	var calls errgroup.Group
	for _, seal := range batch.Seals {
		calls.Go(func() error {
			_, err := s.sealGroups(ctx, seal)
			return err
		})
	}
	err := calls.Wait()
	if err != nil { // An eviction's deposits go to the devices that the seal lists.
		return nil, err
	} else if len(batch.Seals) > 0 {
		s.jobBacklog.RecordSeal(time.Now())
	}
	response := &servicepb.RevocationBatchResponse{IsProposed: make([]bool, len(batch.Evictions))}
	for index, request := range batch.Evictions {
		if response.IsProposed[index] = s.isEvictionProposed(request); !response.IsProposed[index] {
			err = errors.Join(err, s.queueEviction(ctx, request))
		}
	}
	for _, request := range batch.Offers {
		groupIDs := request.GroupIds
		err = errors.Join(err, s.queueOffer(s.newOffer(ctx, request), groupIDs))
	}
	return response, err
}

// isEvictionProposed reports whether request would have no effect in any of its groups. It is false after an error.
func (s *service) isEvictionProposed(request *servicepb.EvictRequest) (isProposed bool) {
	err := s.readSnapshot(func(view *group.View) error {
		isProposed = request.MayRejoin && !slices.ContainsFunc(request.GroupIds, func(groupID []byte) bool {
			id, err := group.ParseID(groupID)
			return err != nil || view.GetRemoval(id, request.User).GetEvictBelowCount() < request.RevocationCount
		})
		return nil
	})
	return isProposed && err == nil
}

func (s *service) queueEviction(ctx context.Context, request *servicepb.EvictRequest) error {
	if !request.MayRejoin { // A deactivation needs a row that ends the membership.
		_, err := s.evictUser(ctx, request)
		return err
	}
	groupIDs := request.GroupIds
	request.GroupIds = nil
	proposeEviction := func(id group.ID) {
		if err := (&call{service: s, ctx: ctx, id: id}).evictLeaf(request); err != nil {
			s.config.Logger.Debug("eviction not proposed", "shard", s.replica.ShardID(), "error", err)
		}
	}
	return s.queueOffer(&group.Offer{
		OfferRequest: &servicepb.OfferRequest{User: request.User, RevocationCount: request.RevocationCount},
		ReceiptTime:  time.Now(), ReportUnattended: func(id group.ID) { go proposeEviction(id) },
	}, groupIDs)
}

func (s *service) queueOffer(offer *group.Offer, groupIDs [][]byte) error {
	offer.IsJob = true
	for _, groupID := range groupIDs {
		id, err := group.ParseID(groupID)
		if err != nil {
			return err
		}
		s.jobBacklog.AddOffer(id, offer)
	}
	return nil
}

// runJobBacklog starts the inviters of the groups that are due, while the node has free slots.
func (s *service) runJobBacklog(ctx context.Context) {
	defer s.jobBacklog.Clear()
	for s.jobBacklog.WaitForOffer(ctx) && shard.SleepContext(ctx, backlogPollInterval) {
		for _, id := range s.jobBacklog.ListCandidates(time.Now()) {
			if err := s.startGroupIfDue(ctx, id); err != nil {
				break
			}
		}
	}
}

func (s *service) startGroupIfDue(ctx context.Context, id group.ID) error {
	var staleLeafCount int
	err := s.readSnapshot(func(view *group.View) error { staleLeafCount = int(view.GetGroup(id).GetStaleLeafCount()); return nil })
	if err != nil {
		return err
	} else if !s.jobBacklog.IsDue(id, staleLeafCount, time.Now()) {
		return nil
	}
	slotCount := int64(min(1+staleLeafCount/offersPerJobSlot, maxSlotsPerGroup))
	if err := s.jobSlots.Acquire(ctx, slotCount); err != nil {
		return err
	}
	offers := s.jobBacklog.TakeOffers(id)
	go func() {
		defer s.jobSlots.Release(slotCount)
		coordinator, unlock := s.coordinators.lockGroup(id)
		defer unlock()
		c := &call{service: s, ctx: ctx, id: id}
		if c.addJobOffers(&coordinator.Offers, offers); coordinator.Offers.StartInviter() {
			c.runInviter(coordinator)
		}
	}()
	return nil
}

// addJobOffers takes a result of TakeOffers. An eviction supersedes its user's Replacement until the log proposes it.
func (c *call) addJobOffers(set *scheduler.OfferSet, offers []*group.Offer) {
	// After an error, the accounts repeat the offers.
	_ = c.readSnapshot(func(view *group.View) error {
		for _, offer := range view.ListUsableOffers(c.id, offers) {
			set.AddOffer(offer)
		}
		return nil
	})
}

// expediteBacklog starts the group's offers without a slot, because a sender waits. The caller holds the group's lock.
func (c *call) expediteBacklog(coordinator *coordinator) {
	offers, ctx := c.jobBacklog.TakeOffers(c.id), c.replica.LeaderContext() // The inviter outlives the request.
	if len(offers) == 0 || ctx == nil {
		return
	}
	if c.addJobOffers(&coordinator.Offers, offers); coordinator.Offers.StartInviter() {
		go func() {
			coordinator, unlock := c.coordinators.lockGroup(c.id)
			defer unlock()
			(&call{service: c.service, ctx: ctx, id: c.id}).runInviter(coordinator)
		}()
	}
}
