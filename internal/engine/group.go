package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/eviction"
	"korvel.example/korvel/internal/engine/follow"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// group is one outer group. It feeds a groupstate.State and carries out its actions. While idle it has no goroutine
// and no timer.
//
// Locks are acquired in this order. The first five may be held across network calls, and their waiters can cancel.
//
//  1. sendWindow.turn, sendWindow.unsealMutex or senderDeposits.mutex
//  2. sendWindow.commitTurn
//  3. rebuildMutex
//  4. sendWindow.resyncMutex
//  5. logMutex
//  6. secrets.mutex
//  7. mutex
type group struct {
	replica.Replica
	device   *Device
	client   groupclient.Client
	escrow   eviction.Escrow
	follower follow.Follower

	// callCount and isPermanent are guarded by Device.groupsMutex.
	callCount   int32
	isPermanent bool

	// rebuildMutex lets one call at a time replace the other members' leaves.
	rebuildMutex concurrency.ContextMutex
	rebuildTask  session.Task

	evictionCheck evictionCheckState
	// isRejoinRefused reports that the group or the account was full at a rejoin since the latest link began.
	isRejoinRefused atomic.Bool

	windowMutex sync.Mutex
	// sendWindow is nil while no send or commit is running.
	sendWindow *sendWindow
}

func newGroup(d *Device, id api.GroupID) *group {
	g := &group{device: d, client: groupclient.New(&d.clientDeps, id)}
	g.Initialize(id, d.replicas, replicaOwner{g})
	g.escrow.Initialize(&d.escrowDeps, &g.Replica, &g.client)
	g.follower.Initialize(&d.followDeps, g, &g.Replica, &g.client, &g.escrow)
	return g
}

// replicaOwner implements replica.Owner.
type replicaOwner struct{ group *group }

func (o replicaOwner) PerformActions(actions groupstate.Actions, view groupstate.State) {
	o.group.performActions(actions, view)
}

// HandleDiscardedState schedules the group from another goroutine, because that may need the secrets.
func (o replicaOwner) HandleDiscardedState() {
	o.group.device.session.ScheduleTask(&session.Task{}, func(context.Context) error {
		o.group.Schedule()
		return nil
	})
}

func (o replicaOwner) HandleRestore(sequence uint64) {
	o.group.device.session.ScheduleTask(&session.Task{}, func(ctx context.Context) error { return o.group.repeatLostRemovals(ctx, sequence) })
}

func (o replicaOwner) HandleCarriedEdit(nonce []byte, record *korvelv1.Record) {
	o.group.completeEdit(nonce, record)
}

func (o replicaOwner) ReportLeaf(request *korvelv1.ReportVerifiedEpochsRequest) {
	o.group.reportLeaf(request)
}

// Schedule starts the background work that the group needs. It does not block.
func (g *group) Schedule() {
	d, c := g.device, g.device.session.FindConnection()
	event := groupstate.Polled{
		NowMs:    d.session.Clock().ReadTime().UnixMilli(),
		IsOnline: c != nil && c.Context().Err() == nil, IsPassive: d.config.Hooks.DisableRefresh,
	}
	view := g.Poll(event)
	g.escrow.ScheduleAttestation(view)
	g.scheduleEvictionCheck(view)
	g.scheduleRebuild(view)
	if !event.IsPassive {
		d.refresher.reportGroup(g, view)
	}
}

func (g *group) performActions(actions groupstate.Actions, view groupstate.State) {
	d := g.device
	for ; actions != 0; actions &= actions - 1 {
		switch action := actions & -actions; action {
		case groupstate.Follow:
			g.spawnWork(action, g.follower.FollowLog)
		case groupstate.Maintain:
			g.spawnWork(action, g.runMaintenance)
		case groupstate.Repair:
			g.spawnWork(action, g.repairGroup)
		case groupstate.Report:
			g.spawnWork(action, g.reportVerifiedEpochs)
		case groupstate.ApplyHandshakes:
			d.config.Shared.limiter.Submit(cpulimit.PriorityHandshakes, func() { g.follower.ApplySubmittedQueue(action) })
		case groupstate.ApplyMessages:
			d.config.Shared.limiter.Submit(cpulimit.PriorityMessages, func() { g.follower.ApplySubmittedQueue(action) })
		case groupstate.Download:
			d.scheduleDownloads()
		case groupstate.WakeFetch:
			d.replicas.WakeCapacityWaiters()
		case groupstate.WakeRepairWaiters:
			d.repairChanged.Broadcast()
		case groupstate.SetTimer:
			dueTime, _ := view.GetMaintenanceTime()
			time.AfterFunc(time.UnixMilli(dueTime).Sub(d.session.Clock().ReadTime())+time.Millisecond, func() {
				g.HandleEvent(groupstate.TimerFired{})
				g.Schedule()
			})
		}
	}
}

// spawnWork runs step in a goroutine of the current connection until it succeeds.
func (g *group) spawnWork(work groupstate.Actions, step func(context.Context) error) {
	d, c := g.device, g.device.session.FindConnection()
	isStarted := c != nil && c.Spawn(func() {
		d.session.Retry(c.Context(), step)
		g.HandleEvent(groupstate.WorkEnded{Work: work})
	})
	if isStarted {
		return
	}
	g.HandleEvent(groupstate.WorkAborted{Work: work})
	if d.session.FindConnection() != c { // The abort may have dropped a request of the newer connection.
		g.HandleEvent(groupstate.WorkRequested{Work: work})
	}
}

func (g *group) newBuilder(t *replica.Transaction) handshake.Builder {
	return g.device.handshakes.NewBuilder(&g.Replica, t)
}
