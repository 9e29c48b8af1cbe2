package outergroup

import (
	"context"
	"errors"
	"sync/atomic"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A refusal is final for every copy of a request, but only in the service's present history. In one that a restore has
// lost, members may have received an earlier copy (P7), and the ledger may have kept its removals (P9).

// outcomeTracker records whether a transmission of one call may have been applied.
type outcomeTracker struct {
	group *Group
	// sequence is the group's cursor before the first transmission.
	sequence          uint64
	hasUnknownOutcome atomic.Bool
}

// trackOutcome returns the context for the requests of a call that starts at sequence.
func (g *Group) trackOutcome(ctx context.Context, sequence uint64) (context.Context, *outcomeTracker) {
	tracker := &outcomeTracker{group: g, sequence: sequence}
	return transport.WithRetryCallback(ctx, func(refusal *korvelv1.Error) {
		if refusal.GetCode() == korvelv1.Error_OUTCOME_UNKNOWN {
			tracker.hasUnknownOutcome.Store(true)
		}
	}), tracker
}

// addEarlierTransmission covers a request that an earlier call has sent at sequence.
func (t *outcomeTracker) addEarlierTransmission(sequence uint64) {
	t.sequence = sequence
	t.hasUnknownOutcome.Store(true)
}

// qualifyError adds ErrOutcomeUnknown to err, the result of the call, if a restore may have followed a transmission
// without a reply.
func (t *outcomeTracker) qualifyError(ctx context.Context, err error) error {
	if err == nil || !t.hasUnknownOutcome.Load() || errors.Is(err, failure.ErrOutcomeUnknown) {
		return err
	} else if isIntact, checkErr := t.group.isHistoryIntact(ctx, t.sequence); checkErr != nil {
		return failure.MarkOutcomeUnknown(errors.Join(checkErr, err))
	} else if !isIntact {
		return failure.MarkOutcomeUnknown(err)
	}
	return err
}

// runCall runs call, which changes the group, and applies qualifyError to its result.
func (g *Group) runCall(ctx context.Context, call func(context.Context) (api.Position, error)) (api.Position, error) {
	ctx, tracker := g.trackOutcome(ctx, g.GetView().Sequence)
	position, err := call(ctx)
	return position, tracker.qualifyError(ctx, err)
}

// isHistoryIntact reports whether the service shows that no restore of the group has followed sequence.
func (g *Group) isHistoryIntact(ctx context.Context, sequence uint64) (bool, error) {
	fetch := &korvelv1.FetchRequest{AfterSequence: sequence, MaxBytes: 1}
	response, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: fetch}})
	// A user whose join is lost gets an error, or the head of an earlier membership.
	head := response.GetFetch().GetHeadSequence()
	if err != nil || head < sequence || groupstate.IsLaterIncarnation(head, sequence) {
		return false, err
	} else if !response.GetFetch().GetIsRemoved() {
		return true, nil
	}
	// A repeated removal precedes the RESTORE record, so only the account's index shows that restore to the user.
	// The index has no entry that the device knows only from before a rollback of the account.
	a := g.pool.account
	if err := a.Sync(ctx); err != nil {
		return false, err
	}
	entry, version := a.GetIndexEntry(g.ID)
	return entry.GetJoinSequence() != 0 && entry.Incarnation >= korvelv1.GetIncarnation(version) &&
		!groupstate.IsLaterIncarnation(entry.Sequence, sequence), nil
}
