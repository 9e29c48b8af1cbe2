package groupservice

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
)

// acceptOffer starts the invitations to commit a Replacement, in the largest groups first. It does not wait for them.
func (s *service) acceptOffer(ctx context.Context, request *servicepb.OfferRequest) (*servicepb.Empty, error) {
	type target struct {
		id          group.ID
		memberCount uint32
	}
	targets := make([]target, len(request.GroupIds))
	err := s.readSnapshot(func(view *group.View) error {
		for index, groupID := range request.GroupIds {
			id, err := group.ParseID(groupID)
			if err != nil {
				return err
			}
			targets[index] = target{id, view.GetGroup(id).GetMemberCount()}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(targets, func(a, b target) int { return cmp.Compare(b.memberCount, a.memberCount) })
	offer := s.newOffer(ctx, request)
	for _, target := range targets {
		go func() { // A commit holds its group's lock until it is in the log.
			coordinator, unlock := s.coordinators.lockGroup(target.id)
			defer unlock()
			coordinator.Offers.AddOffer(offer)
			if coordinator.Offers.StartInviter() {
				(&call{service: s, ctx: ctx, id: target.id}).runInviter(coordinator)
			}
		}()
	}
	return &servicepb.Empty{}, nil
}

// newOffer takes ownership of request, and clears its groups.
func (s *service) newOffer(ctx context.Context, request *servicepb.OfferRequest) *group.Offer {
	reporter := &unattendedReporter{service: s, ctx: ctx, user: request.User}
	request.GroupIds = nil
	return &group.Offer{OfferRequest: request, ReceiptTime: time.Now(), ReportUnattended: reporter.addGroup}
}

// unattendedReporter tells one account the groups in which no other member commits its offer. It has one call in flight,
// and repeats none, because the account repeats the offer.
type unattendedReporter struct {
	*service
	ctx  context.Context
	user string

	mutex     sync.Mutex
	groupIDs  [][]byte
	isSending bool
}

func (r *unattendedReporter) addGroup(id group.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groupIDs = append(r.groupIDs, id[:])
	if !r.isSending {
		r.isSending = true
		go r.sendReports()
	}
}

func (r *unattendedReporter) sendReports() {
	destination := servicepb.LocateAccount(r.router.Layout(), r.user)
	for groupIDs := r.takeGroups(); len(groupIDs) > 0; groupIDs = r.takeGroups() {
		_, err := servicepb.ReportUnattended.Call(r.ctx, r.router, destination, &servicepb.UnattendedGroups{User: r.user, GroupIds: groupIDs})
		if err != nil {
			r.config.Logger.Debug("unattended groups not reported", "shard", r.replica.ShardID(), "error", err)
		}
	}
}

func (r *unattendedReporter) takeGroups() (groupIDs [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groupIDs, r.groupIDs, r.isSending = r.groupIDs, nil, len(r.groupIDs) > 0
	return groupIDs
}
