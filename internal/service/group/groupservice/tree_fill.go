package groupservice

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A blank tree makes every refresh large. With spare capacity, a leader therefore invites the members
// whose commits fill it fastest. See journal/tree-fill.md.
const (
	// fillInterval is the shortest time between two invitations of one node.
	fillInterval = 100 * time.Millisecond
	// fillBytesPerSecond bounds a node's filling commits, counted once for each member.
	fillBytesPerSecond = 8 << 20
	// fillPauseAfterSeal leaves a node's capacity to a revocation.
	fillPauseAfterSeal = 5 * time.Second
	maxQueuedFills     = 4096
)

// fillBudget paces the filling commits of one node.
type fillBudget struct {
	mutex      sync.Mutex
	resumeTime time.Time
}

func (b *fillBudget) pauseFor(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if end := time.Now().Add(duration); end.After(b.resumeTime) {
		b.resumeTime = end
	}
}

// takeTurn returns zero if the caller may invite a member now, and otherwise how long it should wait.
func (b *fillBudget) takeTurn() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if remaining := time.Until(b.resumeTime); remaining > 0 {
		return remaining
	}
	b.resumeTime = time.Now().Add(fillInterval)
	return 0
}

// fillQueue holds a shard's groups whose trees may be blank, each once. A group that is dropped returns
// with its next large commit.
type fillQueue struct {
	groups   chan group.ID
	isQueued sync.Map
}

// queueTreeFill follows an accepted commit.
func (c *handshakeCall) queueTreeFill() {
	memberCount := c.admission.Next.Public.Tree().MemberCount()
	if c.isInvited && !c.isUrgent() {
		byteCount := c.handshake.EstimatePushBytes(memberCount)
		c.fillBudget.pauseFor(time.Duration(byteCount) * (time.Second / fillBytesPerSecond))
	} else if !c.handshake.SuggestsBlankTree(memberCount) {
		return
	}
	if _, wasQueued := c.fillQueue.isQueued.Swap(c.id, true); wasQueued {
		return
	}
	select {
	case c.fillQueue.groups <- c.id:
	default:
		c.fillQueue.isQueued.Delete(c.id)
	}
}

func (s *service) runTreeFill(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-s.fillQueue.groups:
			hasCapacity := s.waitForSpareCapacity(ctx)
			s.fillQueue.isQueued.Delete(id)
			if !hasCapacity {
				return
			}
			if err := (&call{service: s, ctx: ctx, id: id}).inviteTreeFill(); err != nil {
				s.config.Logger.Debug("tree not filled", "shard", s.replica.ShardID(), "error", err)
			}
		}
	}
}

func (s *service) waitForSpareCapacity(ctx context.Context) bool {
	for delay := fillInterval; shard.SleepContext(ctx, max(delay, fillInterval)); {
		delay = s.fillBudget.takeTurn()
		if delay == 0 && s.ordinaryWorkers.isIdle() && s.refreshWorkers.isIdle() {
			return true
		}
	}
	return false
}

func (c *call) inviteTreeFill() error {
	var number uint64
	var isSealed bool
	err := c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		number, isSealed = row.GetEpoch(), group.IsSealed(row)
		return nil
	})
	if err != nil || isSealed {
		return err
	}
	epoch, err := c.loadEpoch(number)
	if err != nil {
		return err
	}
	users, err := epoch.ListFillCandidates()
	if len(users) > 0 {
		update := &korvelv1.GroupUpdate{GroupId: c.id[:], CommitInvitation: &korvelv1.CommitInvitation{Epoch: number}}
		c.config.PushToOneMember(c.ctx, c.replica.ShardID(), &servicepb.MemberPushRequest{Update: update, IncludedUsers: users}, 0)
	}
	return err
}
