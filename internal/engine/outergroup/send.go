package outergroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// MaxPlaintextBytes bounds the plaintext of one message.
const MaxPlaintextBytes = korvelv1.MaxMessageBytes - 1<<10

const (
	// minCommitPause allows for the commits that the sender must apply before its next attempt.
	minCommitPause = 20 * time.Millisecond
	// maxLostRaceDelay bounds the backoff once the log has advanced. The group may soon refuse messages again.
	maxLostRaceDelay = 50 * time.Millisecond
)

var (
	// errCommitFirst reports that the leaf is stale or that the service's proposals are waiting.
	errCommitFirst = errors.New("device: a commit must precede the message")
	// errRemovalFirst is errCommitFirst for a reason that the device's older messages do not have.
	errRemovalFirst = fmt.Errorf("%w: a removal was proposed before the call", errCommitFirst)
)

// outgoingMessage is one call of Send.
type outgoingMessage struct {
	group     *Group
	window    *sendWindow
	plaintext []byte
	// idempotency is nil for a call without an idempotency key.
	idempotency *idempotentSend
	// commitPause is SendRequest.commit_pause_ms for the next attempt.
	commitPause time.Duration
	// wrapEpoch is the first epoch in which the message may be wrapped. It is zero before the first refusal.
	wrapEpoch uint64
	// earlierRemovals are the users whose removal was proposed at the first encryption. It is nil before that.
	earlierRemovals []string
}

// Send encrypts plaintext, and returns once the message is durable in the log.
func (g *Group) Send(ctx context.Context, plaintext []byte) (api.Position, error) {
	return g.sendMessage(transport.WithStartTime(ctx, time.Now()), plaintext, nil)
}

func (g *Group) sendMessage(ctx context.Context, plaintext []byte, entry *idempotentSend) (api.Position, error) {
	if len(plaintext) > MaxPlaintextBytes {
		return api.Position{}, fmt.Errorf("%w: plaintext has %d bytes, the limit is %d",
			failure.ErrInvalidArgument, len(plaintext), MaxPlaintextBytes)
	}
	ctx = withSealWaitStart(ctx)
	if err := g.pool.session.WaitUntilResumed(ctx); err != nil {
		return api.Position{}, err
	}
	defer g.Schedule()
	m := &outgoingMessage{group: g, window: g.openSendWindow(), plaintext: plaintext, idempotency: entry}
	defer g.closeSendWindow()
	if m.window.slots.Acquire(ctx, 1) != nil {
		return api.Position{}, context.Cause(ctx)
	}
	defer m.window.slots.Release(1)
	if m.idempotency != nil {
		return m.sendOnce(ctx)
	}
	return m.sendUntilAccepted(ctx)
}

// isOutdatedMessage reports a refusal after which the log has no copy of the request and never will.
func isOutdatedMessage(err error) bool {
	return failure.HasCode(err, korvelv1.Error_WRONG_EPOCH, korvelv1.Error_DUPLICATE_GENERATION, korvelv1.Error_EXPIRED,
		korvelv1.Error_NOT_MEMBER, korvelv1.Error_GROUP_SEALED, korvelv1.Error_REBUILD_REQUIRED)
}

func (m *outgoingMessage) sendUntilAccepted(ctx context.Context) (api.Position, error) {
	// A restored store would repeat the generations of the messages sent since its backup.
	needsSync := m.group.GetView().NeedsHeadCheck()
	for attemptCount := 1; ; attemptCount++ {
		prepare := m.group.EnsureCurrent
		if needsSync {
			prepare = m.syncGroup
		}
		if err := prepare(ctx); err != nil {
			return api.Position{}, err
		}
		view := m.group.GetView()
		if view.Repair.IsPending() {
			if err := m.group.finishRepair(ctx); err != nil && !errors.Is(err, replica.ErrNotActive) {
				return api.Position{}, err
			}
			continue
		}
		if err := m.group.repeatLostRemovals(ctx, view.Sequence); err != nil {
			return api.Position{}, err
		}
		position, err := m.attemptSend(ctx)
		if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) {
			if _, err := m.group.ensureRebuilt(ctx); err != nil {
				return api.Position{}, err
			}
		}
		if errors.Is(err, failure.ErrOutcomeUnknown) ||
			!isOutdatedMessage(err) && !failure.IsAny(err, replica.ErrNotActive, handshake.ErrStateChanged) {
			return position, err
		}
		if attemptCount == 1 {
			ctx = session.WithConflict(ctx)
		}
		missed := getMissedRecords(err)
		needsSync = isOutdatedMessage(err) && missed == nil
		if failure.HasCode(err, korvelv1.Error_WRONG_EPOCH) && missed != nil {
			m.wrapEpoch = cmp.Or(m.wrapEpoch, missed.Epoch)
		} else if failure.HasCode(err, korvelv1.Error_GROUP_SEALED) && missed != nil {
			m.wrapEpoch = cmp.Or(m.wrapEpoch, missed.Epoch+1)
			m.lengthenCommitPause()
			if err := m.group.awaitUnseal(ctx, missed.Epoch, m.commitPause); err != nil {
				return api.Position{}, err
			}
		}
		if failure.HasCode(err, korvelv1.Error_WRONG_EPOCH) && missed.GetEpoch() > view.Epoch ||
			failure.HasCode(err, korvelv1.Error_DUPLICATE_GENERATION) && missed.GetHeadSequence() > view.Sequence {
			m.lengthenCommitPause()
			continue
		}
		maxDelay := session.MaxConflictDelay
		if m.group.GetView().Head > view.Sequence {
			maxDelay = maxLostRaceDelay
		}
		if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount-1, maxDelay)); err != nil {
			return api.Position{}, err
		}
	}
}

// lengthenCommitPause can be generous, because the next attempt ends the pause.
func (m *outgoingMessage) lengthenCommitPause() {
	roundTrip := max(time.Duration(m.window.lastSendDuration.Load()), m.group.pool.session.GetRoundTrip())
	m.commitPause = min(max(2*roundTrip+minCommitPause, m.commitPause*5/4), time.Minute)
}

func (m *outgoingMessage) attemptSend(ctx context.Context) (api.Position, error) {
	request, epoch, err := m.prepareRequest(ctx)
	if err != nil {
		return api.Position{}, err
	}
	request.CommitPauseMs, request.CanWrap = uint32(m.commitPause.Milliseconds()), m.wrapEpoch != 0 && m.wrapEpoch <= epoch
	if m.idempotency != nil {
		m.idempotency.saveRequest(request, epoch)
	}
	// The ratchet's advance is durable before the ciphertext leaves, so a crash repeats no key.
	if err := m.group.pool.writer.Flush(ctx); err != nil {
		return api.Position{}, err
	}
	if m.idempotency != nil { // The caller asks for a message in the log, also after a restore.
		return m.group.submitMessage(ctx, request, epoch)
	}
	return m.group.submitAtMostOnce(ctx, request, epoch)
}

// prepareRequest encrypts the message. If a commit must come first, it makes that instead and
// returns ErrStateChanged.
func (m *outgoingMessage) prepareRequest(ctx context.Context) (_ *korvelv1.SendRequest, epoch uint64, _ error) {
	if m.window.turn.Acquire(ctx, 1) != nil {
		return nil, 0, context.Cause(ctx)
	}
	releaseTurn := sync.OnceFunc(func() { m.window.turn.Release(1) })
	defer releaseTurn()
	previous := m.group.GetView()
	request, epoch, err := m.encryptRequest(maxUnusedKeys)
	if errors.Is(err, replica.ErrKeyLimit) {
		// Some of those keys may belong to messages that are in the log but not applied.
		if err := m.group.syncLog(ctx); err != nil {
			return nil, 0, err
		}
		request, epoch, err = m.encryptRequest(maxUnusedKeysAfterSync)
	}
	if errors.Is(err, errRemovalFirst) { // The commit may wait for the pause of an older message.
		releaseTurn()
	}
	// Another member's commit cannot give this device a leaf from which it may send.
	needsLeaf := failure.IsAny(err, virtualclient.ErrNotEpochMember, virtualclient.ErrUnknownEpoch)
	if needsLeaf || failure.IsAny(err, errCommitFirst, replica.ErrKeyLimit, mls.ErrGenerationLimit) {
		plan := handshake.PlanEpochEnd(epoch)
		if needsLeaf || previous.RevocationCount < m.group.pool.account.GetRevocationCount() {
			plan = handshake.Plan{
				IsObsolete: func(view groupstate.State) bool { return view.CredentialEpoch > previous.CredentialEpoch },
			}
		}
		_, err = m.group.commitInTurn(ctx, plan)
		return nil, 0, cmp.Or(err, handshake.ErrStateChanged)
	}
	return request, epoch, err
}

// encryptRequest returns ErrKeyLimit unless the own ratchet retains fewer than keyLimit keys.
func (m *outgoingMessage) encryptRequest(keyLimit int) (request *korvelv1.SendRequest, epoch uint64, err error) {
	err = m.group.UpdateActive(func(t *replica.Transaction) error {
		epoch = t.Epoch
		if t.Repair.IsPending() {
			return handshake.ErrStateChanged
		}
		// An own Update proposal blocks no message: the group gets it only with its commit. See docs/deviations.md.
		if t.RevocationCount < m.group.pool.account.GetRevocationCount() || t.MayReuseGenerations {
			return errCommitFirst
		} else if err := m.checkProposals(t); err != nil {
			return err
		}
		message, generationID, err := t.EncryptMessage(m.plaintext, keyLimit)
		if err != nil {
			return err
		}
		if m.wrapEpoch == 0 && t.FollowsWrappedMessage() {
			m.wrapEpoch = max(epoch, 1)
			m.lengthenCommitPause()
		}
		request = &korvelv1.SendRequest{
			Message: message, GenerationId: generationID, AfterSequence: t.Sequence, SenderTag: m.group.pool.senderTag,
		}
		return nil
	})
	return request, epoch, err
}

// checkProposals returns errRemovalFirst while the group has a leaf whose removal was proposed before the call. Later
// proposals are concurrent with it, and a stream of them would otherwise block it for good.
func (m *outgoingMessage) checkProposals(t *replica.Transaction) error {
	users, err := t.ListProposedRemovals()
	if err != nil {
		return err
	} else if m.earlierRemovals == nil {
		m.earlierRemovals = append([]string{}, users...)
	}
	isEarlier := func(user string) bool { return slices.Contains(m.earlierRemovals, user) }
	if t.RepairTime != 0 && !t.IsCommitOptional() {
		return errCommitFirst
	} else if t.RepairTime != 0 && slices.ContainsFunc(users, isEarlier) {
		return errRemovalFirst
	}
	return nil
}

// submitMessage sends request, which was encrypted in epoch.
func (g *Group) submitMessage(ctx context.Context, request *korvelv1.SendRequest, epoch uint64) (api.Position, error) {
	response, err := g.callSend(ctx, request, epoch)
	if failure.HasCode(err, korvelv1.Error_DUPLICATE_GENERATION) {
		g.ForgetSentMessage(request.Message)
	}
	if err != nil {
		return api.Position{}, err
	}
	if !g.pool.account.IsApproving() { // During a link, the transferred cursor may precede the message's record.
		g.ReleaseSendingKey(request.Message)
	}
	return api.Position{Sequence: response.GetSend().GetSequence(), Epoch: epoch}, nil
}
