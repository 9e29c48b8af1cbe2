package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/plan"
)

const (
	setupCommitsPerCore = 16
	// pendingJoinsPerCore bounds the joins that local devices have yet to make in the groups before
	// the next one to be created. It keeps the cores busy without an unbounded backlog.
	pendingJoinsPerCore = 2000
	// No commit is made while more than queuedJobsPerCore devices wait to process earlier ones.
	queuedJobsPerCore   = 500
	backlogPollInterval = 5 * time.Millisecond
)

type groupMember struct{ group, user int }

// setupStep is what one local user does to build one group.
type setupStep struct {
	groupMember
	createsGroup bool
	commits      []plan.SetupCommit
	// precedingJoinCount is the number of local joins in the groups before this one.
	precedingJoinCount int64
}

// groupBuilder makes the local steps of building groups. A group's commits form a chain over many
// workers, so a step becomes ready when its user has joined, and nothing waits for it before that.
type groupBuilder struct {
	*worker
	creations []*setupStep
	// waitingSteps maps a groupMember to the *setupStep that follows its join.
	waitingSteps                 sync.Map
	readySteps, admittedSteps    chan *setupStep
	stepCount, expectedJoinCount int64
	finishedCount, joinCount     atomic.Int64
}

// partitionGroups separates the groups in which an offline user acts during set-up. Those are built
// first, so that offline users disconnect before the bulk of their groups exists. Large groups, which
// have the longest chains, come first in both lists.
func (w *worker) partitionGroups() (offlineGroups, onlineGroups []*plan.Group) {
	for _, group := range w.groups {
		isOffline := func(member int) bool { return w.plan.Users[group.Members[member]].OnlineCount == 0 }
		if isOffline(0) || slices.ContainsFunc(group.FillerIndexes, isOffline) {
			offlineGroups = append(offlineGroups, group)
		} else {
			onlineGroups = append(onlineGroups, group)
		}
	}
	for _, groups := range [][]*plan.Group{offlineGroups, onlineGroups} {
		slices.SortStableFunc(groups, func(a, b *plan.Group) int { return len(b.Members) - len(a.Members) })
	}
	return offlineGroups, onlineGroups
}

// buildGroups returns when the local steps are made. Every worker takes groups in the same order, so
// a creation that waits for joins in earlier groups cannot deadlock.
func (w *worker) buildGroups(ctx context.Context, description string, groups []*plan.Group) error {
	b := &groupBuilder{worker: w, admittedSteps: make(chan *setupStep)}
	for _, group := range groups {
		b.addSteps(group)
	}
	b.readySteps = make(chan *setupStep, b.stepCount)
	w.builder.Store(b)
	defer w.builder.Store(nil)
	// No other worker may add a local user before the builder receives joins.
	if err := w.waitForWorkers(ctx); err != nil || b.stepCount == 0 {
		return err
	}
	describeProgress := func() string {
		return fmt.Sprintf("%d of %d steps, %d of %d joins", b.finishedCount.Load(), b.stepCount, b.joinCount.Load(), b.expectedJoinCount)
	}
	return w.runWithProgress("build "+description, describeProgress, func() error { return b.runSteps(ctx) })
}

func (b *groupBuilder) addSteps(group *plan.Group) {
	steps := []*setupStep{{groupMember: groupMember{group.ID, int(group.Members[0])}, createsGroup: true, precedingJoinCount: b.expectedJoinCount}}
	for _, commit := range group.ListSetupCommits() {
		if user := int(commit.Committer); user != steps[len(steps)-1].user {
			steps = append(steps, &setupStep{groupMember: groupMember{group.ID, user}})
		}
		last := steps[len(steps)-1]
		last.commits = append(last.commits, commit)
	}
	for _, step := range slices.DeleteFunc(steps, func(step *setupStep) bool { return !b.isLocal(step.user) }) {
		if b.stepCount++; step.createsGroup {
			b.creations = append(b.creations, step)
		} else {
			b.waitingSteps.Store(step.groupMember, step)
		}
	}
	for _, user := range group.Members {
		if b.isLocal(int(user)) {
			b.expectedJoinCount += int64(b.plan.Users[user].OnlineCount)
		}
	}
}

// handleJoin does not block.
func (b *groupBuilder) handleJoin(d *simulatedDevice, group int) {
	if d.isOnline {
		b.joinCount.Add(1)
	}
	if d != b.getFirstDevice(d.user) {
		return
	}
	if step, isWaiting := b.waitingSteps.LoadAndDelete(groupMember{group, d.user}); isWaiting {
		b.readySteps <- step.(*setupStep)
	}
}

func (b *groupBuilder) runSteps(ctx context.Context) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	taskContext, finish := context.WithCancel(taskContext)
	defer finish()
	tasks.Go(func() error { b.admitCreations(taskContext); return nil })
	tasks.Go(func() error { return b.detectStall(taskContext) })
	for range setupCommitsPerCore * runtime.GOMAXPROCS(0) {
		tasks.Go(func() error {
			for step := b.takeStep(taskContext); step != nil; step = b.takeStep(taskContext) {
				if err := b.makeStep(taskContext, step); err != nil {
					return fmt.Errorf("group %d: %w", step.group, err)
				} else if b.finishedCount.Add(1) == b.stepCount {
					finish()
				}
			}
			return nil
		})
	}
	return errors.Join(tasks.Wait(), ctx.Err())
}

func (b *groupBuilder) admitCreations(ctx context.Context) {
	maxPendingJoins := int64(pendingJoinsPerCore * runtime.GOMAXPROCS(0))
	for _, step := range b.creations {
		for step.precedingJoinCount-b.joinCount.Load() > maxPendingJoins && ctx.Err() == nil {
			sleepFor(ctx, backlogPollInterval)
		}
		select {
		case b.admittedSteps <- step:
		case <-ctx.Done():
			return
		}
	}
}

func (b *groupBuilder) detectStall(ctx context.Context) error {
	for previous := int64(0); sleepFor(ctx, stepTimeout); {
		current := b.finishedCount.Load() + b.joinCount.Load()
		if current == previous {
			return fmt.Errorf("no step or join finished in %v", stepTimeout)
		}
		previous = current
	}
	return nil
}

// takeStep prefers continuing a group to creating one. It returns nil when ctx has ended.
func (b *groupBuilder) takeStep(ctx context.Context) (step *setupStep) {
	select {
	case step = <-b.readySteps:
	default:
		select {
		case step = <-b.readySteps:
		case step = <-b.admittedSteps:
		case <-ctx.Done():
		}
	}
	return step
}

func (b *groupBuilder) makeStep(ctx context.Context, step *setupStep) (err error) {
	for b.shared.CountQueuedJobs() > queuedJobsPerCore*runtime.GOMAXPROCS(0) && ctx.Err() == nil {
		sleepFor(ctx, backlogPollInterval)
	}
	d, id := b.getFirstDevice(step.user), b.buildGroupID(step.group)
	if step.createsGroup {
		err = b.retryCall(ctx, func() error { return d.CreateGroupWithID(ctx, id) })
	}
	for _, commit := range step.commits {
		if err != nil {
			break
		}
		change := engine.Change{UpdateLeaf: commit.HasPath}
		for _, user := range commit.AddedUsers {
			change.Add = append(change.Add, b.keyPackages[user])
		}
		err = b.retryCall(ctx, func() error {
			_, err := d.Commit(ctx, id, change)
			return err
		})
	}
	return err
}
