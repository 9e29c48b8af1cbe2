package outergroup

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

// Group is one outer group. It feeds a groupstate.State and carries out its actions. While idle it has no goroutine
// and no timer.
type Group struct {
	replica.Replica
	pool   *Pool
	client groupclient.Client
	escrow eviction.Escrow
	// Follower reads the log, and makes no commit.
	Follower follow.Follower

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

// NewGroup returns a group without state.
func (p *Pool) NewGroup(id api.GroupID) *Group {
	g := &Group{pool: p, client: groupclient.New(&p.clientDeps, id)}
	g.Initialize(id, p.replicas, replicaOwner{g})
	g.escrow.Initialize(&p.escrowDeps, &g.Replica, &g.client)
	g.Follower.Initialize(&p.followDeps, g, &g.Replica, &g.client, &g.escrow)
	return g
}

// replicaOwner implements replica.Owner.
type replicaOwner struct{ group *Group }

func (o replicaOwner) PerformActions(actions groupstate.Actions, view groupstate.State) {
	o.group.performActions(actions, view)
}

// HandleDiscardedState schedules the group from another goroutine, because that may need the secrets.
func (o replicaOwner) HandleDiscardedState() {
	o.group.pool.session.ScheduleTask(&session.Task{}, func(context.Context) error {
		o.group.Schedule()
		return nil
	})
}

func (o replicaOwner) HandleRestore(sequence uint64) {
	o.group.pool.session.ScheduleTask(&session.Task{}, func(ctx context.Context) error {
		return o.group.repeatLostRemovals(ctx, sequence)
	})
}

func (o replicaOwner) HandleCarriedEdit(nonce []byte, record *korvelv1.Record) {
	o.group.completeEdit(nonce, record)
}

func (o replicaOwner) ReportLeaf(request *korvelv1.ReportVerifiedEpochsRequest) {
	o.group.reportLeaf(request)
}

// Schedule starts the background work that the group needs. It does not block.
func (g *Group) Schedule() {
	c := g.pool.session.FindConnection()
	event := groupstate.Polled{
		NowMs:    g.pool.session.Clock().ReadTime().UnixMilli(),
		IsOnline: c != nil && c.Context().Err() == nil, IsPassive: g.pool.config.DisableRefresh,
	}
	view := g.Poll(event)
	g.escrow.ScheduleAttestation(view)
	g.scheduleEvictionCheck(view)
	g.scheduleRebuild(view)
	if !event.IsPassive {
		g.pool.refresher.ReportGroup(g, view)
	}
}

func (g *Group) performActions(actions groupstate.Actions, view groupstate.State) {
	for ; actions != 0; actions &= actions - 1 {
		switch action := actions & -actions; action {
		case groupstate.Follow:
			g.spawnWork(action, g.Follower.FollowLog)
		case groupstate.Maintain:
			g.spawnWork(action, g.runMaintenance)
		case groupstate.Repair:
			g.spawnWork(action, g.repairGroup)
		case groupstate.Report:
			g.spawnWork(action, g.reportVerifiedEpochs)
		case groupstate.ApplyHandshakes:
			g.pool.limiter.Submit(cpulimit.PriorityHandshakes, func() { g.Follower.ApplySubmittedQueue(action) })
		case groupstate.ApplyMessages:
			g.pool.limiter.Submit(cpulimit.PriorityMessages, func() { g.Follower.ApplySubmittedQueue(action) })
		case groupstate.Download:
			g.pool.table.ScheduleDownloads()
		case groupstate.WakeFetch:
			g.pool.replicas.WakeCapacityWaiters()
		case groupstate.WakeRepairWaiters:
			g.pool.repairChanged.Broadcast()
		case groupstate.SetTimer:
			dueTime, _ := view.GetMaintenanceTime()
			time.AfterFunc(time.UnixMilli(dueTime).Sub(g.pool.session.Clock().ReadTime())+time.Millisecond, func() {
				g.HandleEvent(groupstate.TimerFired{})
				g.Schedule()
			})
		}
	}
}

// spawnWork runs step in a goroutine of the current connection until it succeeds.
func (g *Group) spawnWork(work groupstate.Actions, step func(context.Context) error) {
	c := g.pool.session.FindConnection()
	isStarted := c != nil && c.Spawn(func() {
		g.pool.session.Retry(c.Context(), step)
		g.HandleEvent(groupstate.WorkEnded{Work: work})
	})
	if isStarted {
		return
	}
	g.HandleEvent(groupstate.WorkAborted{Work: work})
	if g.pool.session.FindConnection() != c { // The abort may have dropped a request of the newer connection.
		g.HandleEvent(groupstate.WorkRequested{Work: work})
	}
}

func (g *Group) newBuilder(t *replica.Transaction) handshake.Builder {
	return g.pool.handshakes.NewBuilder(&g.Replica, t)
}

// HandlePush queues the records of update, and answers its invitation. It does not block.
func (g *Group) HandlePush(update *korvelv1.GroupUpdate) {
	g.RecordPush(update)
	g.EnqueueRecords(update.HeadSequence, update.Records, true)
	g.acceptInvitation(update.CommitInvitation)
	if g.Follower.ShareCommits(update.Records) {
		// The devices that the commit adds need its tree now, not after the backlog of handshakes.
		g.HandleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
	}
	g.Schedule()
}

// ReportToRefresher follows a change that starts no background work.
func (g *Group) ReportToRefresher() { g.pool.refresher.ReportGroup(g, g.GetView()) }

// runMaintenance is the background work that resyncs, rejoins after an eviction, commits the service's
// proposals and updates the own leaf, each when it is due.
func (g *Group) runMaintenance(ctx context.Context) error {
	isObsolete := func(view groupstate.State) bool {
		return !view.IsMaintenanceDue(g.pool.session.Clock().ReadTime().UnixMilli(), g.pool.account.GetRevocationCount())
	}
	// A group that lacks records is scheduled again after their download. The commit would fetch them instead.
	mayStart := func() bool { return !isObsolete(g.GetView()) && g.GetReceivedSequence() >= g.GetView().Head }
	if err := g.pool.session.WaitUntilResumed(ctx); err != nil || !mayStart() {
		return err
	}
	return g.pool.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		plan := handshake.Plan{IsObsolete: isObsolete}
		// Many members commit the service's proposals. The losers would each get a turn, and leave it unused.
		if view := g.GetView(); view.IsActive() && view.RepairTime != 0 {
			plan.OnlyEndsEpoch, plan.IsMaintenance = true, true
			plan.IsObsolete = func(later groupstate.State) bool { return later.Epoch > view.Epoch || isObsolete(later) }
		}
		if mayStart() {
			_, err = g.commitInTurn(ctx, plan)
		}
		return err
	})
}
