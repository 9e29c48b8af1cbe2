package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/eviction"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Dependencies are the parts that the followers of one device use.
type Dependencies struct {
	Session *session.Session
	Account *account.Account
	// Writer is nil without a store.
	Writer        *persist.Writer
	Replicas      *replica.Pool
	Keyring       *virtualclient.Keyring
	MLSConfig     *mls.Config
	Limiter       *cpulimit.Limiter
	Commits       *replica.CommitCache
	SharedCommits *SharedCommits
	Logger        *slog.Logger
}

// Owner starts the background work that a group needs after a change. Schedule must not block.
type Owner interface{ Schedule() }

// Follower brings the replica of one group up to the service's log. It must not be copied after Initialize.
type Follower struct {
	deps    *Dependencies
	owner   Owner
	replica *replica.Replica
	client  *groupclient.Client
	escrow  *eviction.Escrow
	// logMutex lets concurrent calls share one download: a join while the group is inactive, or else a fetch.
	logMutex concurrency.ContextMutex
	// startedJoins numbers the attempts to join. completedJoin is guarded by logMutex.
	startedJoins  atomic.Uint32
	completedJoin uint32
}

// Initialize precedes any other use of f.
func (f *Follower) Initialize(
	deps *Dependencies, owner Owner, r *replica.Replica, client *groupclient.Client, escrow *eviction.Escrow,
) {
	f.deps, f.owner, f.replica, f.client, f.escrow = deps, owner, r, client, escrow
}

// FollowLog is the background work that joins the group and applies its log.
func (f *Follower) FollowLog(ctx context.Context) (err error) {
	for err == nil {
		switch f.replica.PlanBackgroundStep() {
		case groupstate.StepApply:
			if err = f.deps.Replicas.WaitForOutputCapacity(ctx); err == nil {
				err = f.ApplyQueue(cpulimit.WithPriority(ctx, cpulimit.PriorityMessages))
			}
		case groupstate.StepFetch:
			err = f.fetchInBackground(ctx)
		case groupstate.StepJoin:
			err = f.deps.Session.RunDeferred(ctx, f.Join)
		case groupstate.StepApplyRemoval:
			err = f.followRemoval(ctx)
		default:
			f.owner.Schedule()
			return nil
		}
	}
	return err
}

func (f *Follower) fetchInBackground(ctx context.Context) error {
	// Only FollowLog applies the records that arrive meanwhile, which may be those that fill the queues.
	canAdvance := func() bool { return f.deps.Replicas.HasQueueCapacity() || len(f.replica.GetApplicableRecords()) > 0 }
	if err := f.deps.Replicas.WaitForCapacity(ctx, canAdvance); err != nil {
		return err
	}
	return f.deps.Session.RunDeferred(ctx, func(ctx context.Context) error {
		if f.replica.PlanBackgroundStep() != groupstate.StepFetch || !f.deps.Replicas.HasQueueCapacity() {
			return nil
		}
		return f.obtainRecords(ctx)
	})
}

// followRemoval applies the removal in the account's index. A former member's entry also advances with a restore, or
// with the removal of a leftover leaf. Only the group can tell those from the end of an eviction, which is a gap.
func (f *Follower) followRemoval(ctx context.Context) error {
	if f.replica.GetView().IsLost() { // The index does not show a recovery entry that precedes the removal.
		if err := f.Join(ctx); err != nil || f.replica.GetView().IsActive() {
			return err
		}
	}
	view := f.replica.GetView()
	err := f.escrow.ReadLateMessages(ctx, view.GetLatestRemoval())
	if err != nil {
		return err
	} else if !view.IsRemoved() {
		return f.replica.Update((*replica.Transaction).ApplyIndexedRemoval)
	}
	request := &korvelv1.FetchRequest{AfterSequence: view.Sequence, MaxBytes: 1}
	response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err != nil && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	return f.replica.Update(func(t *replica.Transaction) error {
		return t.ApplyFetchedRemoval(response.GetFetch(), view.GetLatestRemoval())
	})
}

// endMembershipAtCursor applies a removal without a commit that the account's index no longer shows, because the
// user has been added or reinstated since. fetched is the response for cursor.
func (f *Follower) endMembershipAtCursor(cursor uint64, fetched *korvelv1.FetchResponse) error {
	if fetched.GetFollowsRemoval() {
		f.replica.HandleEvent(groupstate.JoinReported{Sequence: fetched.FirstSequence})
	} else if !fetched.GetIsRemoved() || fetched.HeadSequence != cursor {
		return nil
	}
	f.replica.HandleEvent(groupstate.RemovalReported{Sequence: cursor})
	err := f.replica.UpdateActive((*replica.Transaction).ApplyIndexedRemoval)
	if errors.Is(err, replica.ErrNotActive) {
		return nil
	}
	return err
}

// ApplySubmittedQueue is the job of work, which runs in a CPU slot. It leaves any waiting to FollowLog.
func (f *Follower) ApplySubmittedQueue(work groupstate.Actions) {
	var err error
	hasCapacity := f.deps.Replicas.HasOutputCapacity()
	if c := f.deps.Session.FindConnection(); hasCapacity && c != nil && c.AddWork() {
		err = f.replica.UpdateActive(func(t *replica.Transaction) error { return t.ApplyQueuedRecords(0) })
		c.EndWork()
	}
	f.replica.HandleEvent(groupstate.WorkEnded{Work: work})
	if err != nil || !hasCapacity {
		f.replica.HandleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
	} else {
		f.owner.Schedule()
	}
}

// ApplyQueue applies some of the queued records that continue the log.
func (f *Follower) ApplyQueue(ctx context.Context) error {
	// The account was synced after the records up to checkedHead were written.
	var checkedHead uint64
	for {
		err := f.replica.Compute(ctx, func(t *replica.Transaction) error { return t.ApplyQueuedRecords(checkedHead) })
		if errors.Is(err, replica.ErrNotActive) {
			return nil
		} else if errors.Is(err, replica.ErrDepositPending) {
			if err := f.escrow.SupplyPendingDeposit(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, replica.ErrWrapTableMissing) {
			if err := f.fetchMissingWrapTable(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, replica.ErrVoucherPending) {
			if err := f.fetchPendingVoucher(ctx); err != nil {
				return err
			}
			continue
		} else if !errors.Is(err, failure.ErrAccountBehind) {
			return err
		}
		checkedHead = f.replica.GetView().Head
		if err := f.deps.Account.SyncSecrets(ctx); err != nil {
			return err
		}
	}
}

// FetchRecords queues the next records of the log, and reports those that are gone as a gap.
func (f *Follower) FetchRecords(ctx context.Context, maxBytes uint32) error {
	return f.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: maxBytes})
}

// fetchKnownRecords is FetchRecords for a caller that needs no current head, so the gateway may answer.
// Concurrent callers share one response. It may return without a request, so the caller checks the view again.
func (f *Follower) fetchKnownRecords(ctx context.Context) error {
	if view := f.replica.GetView(); !view.NeedsRecords() {
		return nil
	} else if !view.IsRefreshing() { // A refresh waits for no other work.
		if err := f.logMutex.Lock(ctx); err != nil {
			return err
		}
		defer f.logMutex.Unlock()
	}
	if len(f.replica.GetApplicableRecords()) > 0 || !f.replica.GetView().NeedsRecords() {
		return nil
	}
	return f.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: groupclient.ForegroundFetchBytes, AllowCached: true})
}

func (f *Follower) sendFetch(ctx context.Context, request *korvelv1.FetchRequest) error {
	view := f.replica.GetView()
	request.AfterSequence, request.MaxBytes = view.Sequence, session.LimitFetchBytes(ctx, request.MaxBytes)
	request.AllowAbridged = view.AcceptsAbridgedFetch()
	response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	isRefused := errors.Is(err, failure.ErrNotMember)
	if err != nil && !isRefused {
		return err
	}
	fetched := response.GetFetch()
	records, lastMissing := fetched.GetRecords(), fetched.GetHeadSequence()
	if len(records) > 0 {
		if records[0].Sequence <= view.Sequence {
			return fmt.Errorf("%w: fetch after sequence %d returned sequence %d",
				failure.ErrInvalidResponse, view.Sequence, records[0].Sequence)
		}
		lastMissing = replica.GetPreviousSequence(records[0])
	} else if entry := view.Membership; entry.GetState() != korvelv1.Membership_MEMBER &&
		entry.GetSequence() > lastMissing && entry.GetSequence() >= view.Sequence {
		isRefused = true // A restore has ended the membership, so no record does.
	}
	err = f.endMembershipAtCursor(view.Sequence, fetched)
	if err != nil {
		return err
	}
	if isRefused || lastMissing > view.Sequence {
		err := f.replica.UpdateActive(func(t *replica.Transaction) error {
			if t.Sequence != view.Sequence {
				return nil
			}
			t.SkipMissingRecords(lastMissing, isRefused || len(records) == 0 && fetched.Epoch > t.Epoch)
			return nil
		})
		if err != nil && !errors.Is(err, replica.ErrNotActive) {
			return err
		}
	}
	if fetched.GetIsRemoved() {
		f.replica.HandleEvent(groupstate.RemovalReported{Sequence: fetched.HeadSequence})
	}
	f.ShareCommits(records)
	f.replica.EnqueueRecords(fetched.GetHeadSequence(), records, false) // A restore makes the sequences jump.
	if len(records) == 0 && !isRefused && lastMissing < view.Head {
		// Only the index shows that a restore has ended the membership, and view may precede that.
		if err := f.deps.Account.Sync(ctx); err != nil {
			return err
		} else if f.replica.GetView().Membership.GetSequence() > view.Membership.GetSequence() {
			return f.sendFetch(ctx, request.CloneVT())
		}
		return fmt.Errorf("%w: head of group %s is %d, but sequence %d exists", failure.ErrInvalidResponse, f.replica.ID,
			lastMissing, view.Head)
	}
	return nil
}

// CatchUp applies the log up to the head that is known now, or until the state is dropped.
func (f *Follower) CatchUp(ctx context.Context) (err error) {
	target := f.replica.GetView().Head
	for view := f.replica.GetView(); err == nil && view.IsActive() && view.Sequence < target; view = f.replica.GetView() {
		if len(f.replica.GetApplicableRecords()) > 0 {
			err = f.ApplyQueue(ctx)
		} else if f.replica.GetView().Sequence == view.Sequence {
			err = f.fetchKnownRecords(ctx)
		}
	}
	return err
}

// fetchPendingVoucher follows ErrVoucherPending.
func (f *Follower) fetchPendingVoucher(ctx context.Context) error {
	records := f.replica.GetApplicableRecords()
	if len(records) == 0 || records[0].Kind != korvelv1.Record_COMMIT {
		return nil
	}
	hash, err := f.client.FetchTreeHash(ctx, records[0].Epoch+1)
	if err == nil {
		f.replica.SetVouchedTree(records[0].Sequence, hash)
	}
	return err
}

// fetchMissingWrapTable serves a device that has restarted, or been linked, since the table of its next record.
func (f *Follower) fetchMissingWrapTable(ctx context.Context) error {
	records := f.replica.GetApplicableRecords()
	if len(records) == 0 {
		return nil
	}
	next := records[0]
	sequence := (*replica.WrapTable)(nil).FindMissingSequence(next)
	if sequence == 0 {
		return nil
	}
	record, err := f.client.FetchRecordAt(ctx, sequence)
	if err != nil {
		return err
	}
	return f.replica.SetWrapTable(next, sequence, record)
}

// StartFetching makes FollowLog fetch the records up to sequence.
func (f *Follower) StartFetching(sequence uint64) {
	f.replica.HandleEvent(groupstate.PushMissed{Sequence: sequence})
	f.owner.Schedule()
}

// ScheduleEscrowKeyUpdate makes the update of the own leaf due if the device lacks its escrow key.
func (f *Follower) ScheduleEscrowKeyUpdate(ctx context.Context) error {
	err := f.logMutex.Lock(ctx) // A link holds it until the group is imported.
	if err != nil {
		return err
	}
	defer f.owner.Schedule()
	defer f.logMutex.Unlock()
	return f.replica.Update(func(t *replica.Transaction) error {
		if t.IsActive() {
			t.ScheduleEscrowKeyUpdate()
		}
		return nil
	})
}
