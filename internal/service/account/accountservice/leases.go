package accountservice

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

var errUnknownHolder = errors.New("the gateway is not a stored lease holder")

// leaseTable records the leases that one leader has granted, to decide when every gateway enforces
// a revocation (P6).
//
// A grant carries every revocation up to its cursor, so it delays only later ones, and only until
// the gateway confirms them or the grant expires. A gateway that sends requests but receives no
// reply therefore delays a revocation by one term at most.
//
// A gateway is stored in the shard from before its first grant until its last has expired, so a new
// leader knows whose confirmations it needs.
type leaseTable struct {
	*service
	// lifetime is the lease term with a margin of 5% for clock rates.
	lifetime time.Duration
	// inheritedExpiry bounds the grants of earlier leaders. A quorum confirmed each of them after
	// it was requested, so each was requested before shard.GetPredecessorEnd.
	inheritedExpiry time.Time
	changed         notifier

	// removalLock orders the removal of a holder's row before the proposal that adds it again. An addition
	// takes a weight of one, and a removal all of it.
	removalLock *semaphore.Weighted

	mutex sync.Mutex
	// holders is indexed by gateway ID. Each entry has a stored row.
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

func newLeaseTable(ctx context.Context, s *service) *leaseTable {
	lifetime := s.config.LeaseTerm + s.config.LeaseTerm/20
	return &leaseTable{
		service: s, lifetime: lifetime, inheritedExpiry: shard.GetPredecessorEnd(ctx).Add(lifetime),
		changed: newNotifier(), holders: map[uint64]*leaseHolder{}, removalLock: semaphore.NewWeighted(math.MaxInt64),
	}
}

func (s *service) serveLease(request shard.Request) {
	servicepb.RenewLease.Serve(request, func(input *servicepb.LeaseRequest, reply func(*servicepb.LeaseGrant, error)) {
		s.replica.ReadBarrierAsync(func(err error) {
			if leader := s.getLeader(request.Context); err != nil {
				reply(nil, err)
			} else if leader == nil {
				reply(nil, shard.ErrNotLeader)
			} else {
				leader.leases.serveRequest(leader.ctx, request.From, input, reply)
			}
		})
	})
}

// serveRequest answers a request that a quorum has confirmed. It does not block.
func (l *leaseTable) serveRequest(
	ctx context.Context, node shard.NodeID, request *servicepb.LeaseRequest, reply func(*servicepb.LeaseGrant, error),
) {
	if grant, err := l.grantLease(request); !errors.Is(err, errUnknownHolder) {
		reply(grant, err)
		return
	}
	go func() { reply(l.grantFirstLease(ctx, node, request)) }()
}

func (l *leaseTable) grantFirstLease(
	ctx context.Context, node shard.NodeID, request *servicepb.LeaseRequest,
) (*servicepb.LeaseGrant, error) {
	if err := l.removalLock.Acquire(ctx, 1); err != nil {
		return nil, shard.ErrNotLeader
	}
	defer l.removalLock.Release(1)
	row := &accountpb.LeaseHolder{GatewayId: request.GatewayId, NodeId: uint64(node)}
	if err := l.proposeChange(ctx, &accountpb.ChangeLeaseHolders{Added: row}); err != nil {
		return nil, err
	}
	l.addHolder(row)
	return l.grantLease(request)
}

func (l *leaseTable) proposeChange(ctx context.Context, change *accountpb.ChangeLeaseHolders) error {
	_, err := l.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_ChangeLeaseHolders{ChangeLeaseHolders: change}})
	return err
}

// addHolder adds the gateway of a stored row, with inherited before its grants of this term.
func (l *leaseTable) addHolder(row *accountpb.LeaseHolder, inherited ...leaseGrant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := cmp.Or(l.holders[row.GatewayId], &leaseHolder{node: shard.NodeID(row.NodeId)})
	l.holders[row.GatewayId], holder.grants = holder, append(inherited, holder.grants...)
}

// loadHolders assumes that each stored gateway has a grant that carried no revocation.
func (l *leaseTable) loadHolders(reader shard.Reader) error {
	for _, row := range account.ListLeaseHolders(reader) {
		l.addHolder(row, leaseGrant{expiry: l.inheritedExpiry})
	}
	return nil
}

// removeIdleHolders forgets the gateways that have no grant. A row that a failure leaves behind only
// makes the next leader wait.
func (l *leaseTable) removeIdleHolders(ctx context.Context) error {
	if !l.removalLock.TryAcquire(math.MaxInt64) {
		return nil
	}
	defer l.removalLock.Release(math.MaxInt64)
	change := &accountpb.ChangeLeaseHolders{}
	l.mutex.Lock()
	for id, holder := range l.holders {
		if len(holder.grants) == 0 {
			delete(l.holders, id)
			change.RemovedGatewayIds = append(change.RemovedGatewayIds, id)
		}
	}
	l.mutex.Unlock()
	if len(change.RemovedGatewayIds) == 0 {
		return nil
	}
	return l.proposeChange(ctx, change)
}

// grantLease records the grant within the View that reads its cursor, so no revocation is applied
// between the two.
func (l *leaseTable) grantLease(request *servicepb.LeaseRequest) (*servicepb.LeaseGrant, error) {
	return readThrough(l.replica.View, func(reader shard.Reader) (*servicepb.LeaseGrant, error) {
		grant := account.BuildLeaseGrant(reader, request)
		grant.TermMs = uint32(l.config.LeaseTerm.Milliseconds())
		if err := l.recordGrant(request, grant.Cursor); err != nil {
			return nil, err
		}
		return grant, nil
	})
}

func (l *leaseTable) recordGrant(request *servicepb.LeaseRequest, cursor uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := l.holders[request.GatewayId]
	if holder == nil {
		return errUnknownHolder
	}
	if request.Cursor > holder.confirmedCursor && request.Cursor <= cursor {
		holder.confirmedCursor = request.Cursor
		l.changed.notify()
	}
	holder.grants = slices.DeleteFunc(holder.grants, func(grant leaseGrant) bool { return grant.cursor == cursor })
	holder.grants = append(holder.grants, leaseGrant{cursor, time.Now().Add(l.lifetime)})
	return nil
}

// computeEnforcedCursor returns the cursor, at most headCursor, up to which every gateway enforces
// the revocations, and the nodes of the gateways that are behind.
func (l *leaseTable) computeEnforcedCursor(headCursor uint64, now time.Time) (enforced uint64, laggingNodes []shard.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	enforced = headCursor
	for _, holder := range l.holders {
		for len(holder.grants) > 0 && now.After(holder.grants[0].expiry) {
			holder.grants = holder.grants[1:]
		}
		if len(holder.grants) == 0 {
			continue
		}
		if cursor := max(holder.confirmedCursor, holder.grants[0].cursor); cursor < headCursor {
			enforced, laggingNodes = min(enforced, cursor), append(laggingNodes, holder.node)
		}
	}
	return enforced, laggingNodes
}

// confirmRevocations advances the shard's confirmed cursor until ctx ends.
func (l *leaseTable) confirmRevocations(ctx context.Context) {
	for l.replica.View(l.loadHolders) != nil {
		if !shard.SleepContext(ctx, retryInterval) {
			return
		}
	}
	for ctx.Err() == nil {
		isCurrent, err := l.advanceConfirmedCursor(ctx)
		l.logFailure(ctx, "confirm leases", err)
		if isCurrent {
			l.logFailure(ctx, "remove lease holders", l.removeIdleHolders(ctx))
			l.changed.waitWithTimeout(ctx, l.lifetime)
		} else {
			l.changed.waitWithTimeout(ctx, retryInterval/4)
		}
	}
}

func (l *leaseTable) advanceConfirmedCursor(ctx context.Context) (isCurrent bool, err error) {
	state, err := readThrough(l.replica.View, func(reader shard.Reader) (*accountpb.ShardState, error) {
		return account.GetShardState(reader), nil
	})
	if err != nil {
		return false, err
	}
	enforced, laggingNodes := l.computeEnforcedCursor(state.LeaseCursor, time.Now())
	for _, node := range laggingNodes {
		servicepb.RequestLeaseRenewal(l.router, node, l.replica.ShardID())
	}
	if enforced > state.ConfirmedCursor {
		// S3: a link or a Raft log can hold a forwarded write for any time, even after its gateway has stopped. Only the seal voids it.
		confirmation := &accountpb.ConfirmLeases{Cursor: enforced, UnresolvedCursor: enforced}
		_, err = l.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_ConfirmLeases{ConfirmLeases: confirmation}})
	}
	return err == nil && max(enforced, state.ConfirmedCursor) == state.LeaseCursor, err
}
