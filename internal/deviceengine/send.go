package deviceengine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// MaxPlaintextBytes bounds the plaintext of one message.
const MaxPlaintextBytes = korvelv1.MaxMessageBytes - 1<<10

// errCommitFirst reports that the leaf is stale or that proposals are waiting.
var errCommitFirst = errors.New("device: a commit must precede the message")

// Send encrypts plaintext for the group and returns once the message is durable in its log.
func (d *Device) Send(ctx context.Context, id GroupID, plaintext []byte) (Position, error) {
	if len(plaintext) > MaxPlaintextBytes {
		return Position{}, fmt.Errorf("%w: plaintext has %d bytes, the limit is %d", ErrInvalidArgument, len(plaintext), MaxPlaintextBytes)
	}
	if err := d.waitUntilResumed(ctx); err != nil {
		return Position{}, err
	}
	g := d.getOrAddGroup(id)
	defer g.schedule()
	// A restored store would repeat the generations of the messages sent since its backup.
	needsSync := g.getView().isUnverified
	for attemptCount := 1; ; attemptCount++ {
		prepare := g.ensureCurrent
		if needsSync {
			prepare = g.sync
		}
		if err := prepare(ctx); err != nil {
			return Position{}, err
		}
		epoch := g.getView().epoch
		position, err := g.attemptSend(ctx, plaintext)
		needsSync = hasCode(err, korvelv1.Error_WRONG_EPOCH, korvelv1.Error_DUPLICATE_GENERATION, korvelv1.Error_EXPIRED, korvelv1.Error_NOT_MEMBER)
		switch {
		case isAnyError(err, errCommitFirst, virtualclient.ErrNotEpochMember, virtualclient.ErrUnknownEpoch, mls.ErrGenerationLimit):
			_, err = g.commit(ctx, commitPlan{isObsolete: func(view groupView) bool { return view.epoch > epoch && attemptCount == 1 }})
		case hasCode(err, korvelv1.Error_STALE_CREDENTIAL):
			err = d.account.sync(ctx)
		case needsSync || errors.Is(err, errNotActive):
			err = nil
		default:
			return position, err
		}
		if err := errors.Join(err, backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount-1, maxConflictDelay))); err != nil {
			return Position{}, err
		}
	}
}

func (g *group) attemptSend(ctx context.Context, plaintext []byte) (position Position, err error) {
	d, request := g.device, &korvelv1.SendRequest{}
	err = g.updateActive(func(t *transaction) error {
		if t.revocationCount < d.account.revocationCount.Load() || t.repairTime != 0 || len(t.proposed) > 0 {
			return errCommitFirst
		}
		// The sending key is retained: if a sibling's message takes this generation, it decrypts that.
		next, encrypted, err := d.keyring.Encrypt(t.mls, plaintext, nil)
		if err != nil {
			return err
		}
		t.mls, position.Epoch = next, encrypted.Epoch
		request.Message, request.GenerationId, request.AfterSequence = encrypted.Message.Marshal(), encrypted.GenerationID, t.sequence
		if !d.config.DeliverOwnMessages {
			sent := &storepb.SentMessage{Digest: computeMessageDigest(request.Message), Epoch: encrypted.Epoch, Generation: encrypted.Generation}
			t.sentMessages = append(slices.Clip(t.sentMessages), sent)
		}
		return nil
	})
	if err != nil {
		return Position{}, err
	}
	// The ratchet's advance is durable before the ciphertext leaves, so a crash repeats no key.
	if err := d.writer.Flush(ctx); err != nil {
		return Position{}, err
	}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Send{Send: request}})
	if err != nil {
		return Position{}, err
	}
	position.Sequence = response.GetSend().GetSequence()
	return position, nil
}
