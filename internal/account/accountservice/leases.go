package accountservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

// leaseTable records the leases that one leader has granted, to decide when every gateway enforces
// a revocation (P6).
//
// A grant carries every revocation up to its cursor, so it delays only later ones, and only until
// the gateway confirms them or the grant expires. A gateway that sends requests but receives no
// reply therefore delays a revocation by one term at most.
type leaseTable struct {
	*service
	// lifetime is the lease term with a margin of 5% for clock rates.
	lifetime time.Duration
	// inheritedExpiry bounds the grants of earlier leaders. A quorum confirmed each of them after
	// it was requested, so each was requested before this leader's election.
	inheritedExpiry time.Time
	changed         notifier

	mutex   sync.Mutex
	holders map[uint64]*leaseHolder
}

type leaseHolder struct {
	node shard.NodeID
	// confirmedCursor is the highest cursor that the gateway has sent.
	confirmedCursor uint64
	// grants is in ascending order of both cursor and expiry.
	grants []leaseGrant
}

type leaseGrant struct {
	cursor uint64
	expiry time.Time
}

func newLeaseTable(s *service) *leaseTable {
	lifetime := s.config.LeaseTerm + s.config.LeaseTerm/20
	return &leaseTable{service: s, lifetime: lifetime, inheritedExpiry: time.Now().Add(lifetime), changed: newNotifier(), holders: map[uint64]*leaseHolder{}}
}

func (s *service) serveLease(request shard.Request) {
	servicepb.RenewLease.Serve(request, func(input *servicepb.LeaseRequest, reply func(*servicepb.LeaseGrant, error)) {
		s.replica.ReadBarrierAsync(func(err error) {
			if leader := s.getLeader(request.Context); err != nil {
				reply(nil, err)
			} else if leader == nil {
				reply(nil, shard.ErrNotLeader)
			} else {
				reply(leader.leases.grantLease(request.From, input))
			}
		})
	})
}

// grantLease records the grant within the View that reads its cursor, so no revocation is applied
// between the two.
func (l *leaseTable) grantLease(node shard.NodeID, request *servicepb.LeaseRequest) (*servicepb.LeaseGrant, error) {
	return readThrough(l.replica.View, func(reader shard.Reader) (*servicepb.LeaseGrant, error) {
		grant := account.BuildLeaseGrant(reader, request)
		grant.TermMs = uint32(l.config.LeaseTerm.Milliseconds())
		l.recordGrant(node, request, grant.Cursor)
		return grant, nil
	})
}

func (l *leaseTable) recordGrant(node shard.NodeID, request *servicepb.LeaseRequest, cursor uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := l.holders[request.GatewayId]
	if holder == nil {
		holder = &leaseHolder{node: node}
		l.holders[request.GatewayId] = holder
	}
	if request.Cursor > holder.confirmedCursor && request.Cursor <= cursor {
		holder.confirmedCursor = request.Cursor
		l.changed.notify()
	}
	holder.grants = slices.DeleteFunc(holder.grants, func(grant leaseGrant) bool { return grant.cursor == cursor })
	holder.grants = append(holder.grants, leaseGrant{cursor, time.Now().Add(l.lifetime)})
}

// computeEnforcedCursor returns the cursor, at most headCursor, up to which every gateway enforces
// the revocations, and the nodes of the gateways that are behind.
func (l *leaseTable) computeEnforcedCursor(headCursor uint64, now time.Time) (enforced uint64, laggingNodes []shard.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.inheritedExpiry) {
		enforced = headCursor
	}
	for id, holder := range l.holders {
		holder.grants = slices.DeleteFunc(holder.grants, func(grant leaseGrant) bool { return now.After(grant.expiry) })
		if len(holder.grants) == 0 {
			delete(l.holders, id)
		} else if cursor := max(holder.confirmedCursor, holder.grants[0].cursor); cursor < headCursor {
			enforced, laggingNodes = min(enforced, cursor), append(laggingNodes, holder.node)
		}
	}
	return enforced, laggingNodes
}

// confirmRevocations advances the shard's confirmed cursor until ctx ends.
func (l *leaseTable) confirmRevocations(ctx context.Context) {
	for ctx.Err() == nil {
		isCurrent, err := l.advanceConfirmedCursor(ctx)
		l.logFailure(ctx, "confirm leases", err)
		if isCurrent {
			l.changed.waitWithTimeout(ctx, time.Minute)
		} else {
			l.changed.waitWithTimeout(ctx, retryInterval/4)
		}
	}
}

func (l *leaseTable) advanceConfirmedCursor(ctx context.Context) (isCurrent bool, err error) {
	state, err := readThrough(l.replica.View, func(reader shard.Reader) (*accountpb.ShardState, error) { return account.GetShardState(reader), nil })
	if err != nil {
		return false, err
	}
	enforced, laggingNodes := l.computeEnforcedCursor(state.LeaseCursor, time.Now())
	for _, node := range laggingNodes {
		servicepb.RequestLeaseRenewal(l.router, node, l.replica.ShardID())
	}
	if enforced > state.ConfirmedCursor {
		_, err = l.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_ConfirmLeases{ConfirmLeases: &accountpb.ConfirmLeases{Cursor: enforced}}})
	}
	return err == nil && max(enforced, state.ConfirmedCursor) == state.LeaseCursor, err
}
