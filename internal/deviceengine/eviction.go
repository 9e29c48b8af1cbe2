package deviceengine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/internal/escrow"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// errNoEscrow reports that an epoch has no deposit that this device can use.
var errNoEscrow = errors.New("device: the epoch has no usable deposit")

// evictionReader reads the messages that a group accepted while the user was evicted (P7). It follows
// the group's public state, and takes each epoch's message keys from escrow.
type evictionReader struct {
	group *group
	// epochs holds the epochs in which a message can still follow.
	epochs map[uint64]*escrowedEpoch
}

type escrowedEpoch struct {
	// public is nil until a record needs it or it follows from the previous epoch.
	public *mls.PublicGroup
	// proposals are those of the service.
	proposals [][]byte
	// isRequested is set once the deposit has been asked for. messageKeys holds it until its first use.
	isRequested bool
	messageKeys []byte
	// messages stays nil if the epoch has no usable deposit.
	messages *mls.MessageReader
}

// readEvictedPeriod advances the cursor from the commit at evictionSequence to just before joinSequence.
// The caller holds joinMutex. After an error or a restart, the next call continues at the cursor.
func (g *group) readEvictedPeriod(ctx context.Context, evictionSequence, joinSequence uint64) error {
	r := &evictionReader{group: g, epochs: map[uint64]*escrowedEpoch{}}
	for cursor := max(g.getView().sequence, evictionSequence); evictionSequence != 0 && cursor+1 < joinSequence; {
		request := &korvelv1.FetchRequest{AfterSequence: cursor}
		request.MaxBytes = uint32(min((joinSequence-cursor)*estimatedRecordBytes, foregroundFetchBytes))
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
		records := response.GetFetch().GetRecords()
		if err != nil || len(records) == 0 || records[0].Sequence <= cursor {
			return err
		}
		cursor = records[len(records)-1].Sequence
		records = slices.DeleteFunc(records, func(record *korvelv1.Record) bool { return record.Sequence >= joinSequence })
		if err := r.downloadDeposits(ctx, records); err != nil {
			return err
		}
		for _, record := range records {
			if err := r.applyRecord(ctx, record); err != nil {
				return err
			}
		}
		if err := g.device.writer.WaitForCapacity(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *evictionReader) getEpoch(number uint64) *escrowedEpoch {
	r.epochs[number] = cmp.Or(r.epochs[number], &escrowedEpoch{})
	return r.epochs[number]
}

func (r *evictionReader) applyRecord(ctx context.Context, record *korvelv1.Record) error {
	g, epoch := r.group, r.getEpoch(record.Epoch)
	if record.Kind == korvelv1.Record_MESSAGE && epoch.messageKeys != nil {
		if err := r.openEpoch(ctx, record.Epoch, epoch); err != nil && !isUnusable(err) {
			return err
		}
		epoch.messageKeys = nil
	}
	return g.device.config.Shared.limiter.run(ctx, func() error {
		return g.update(func(t *transaction) error {
			if record.Sequence <= t.sequence {
				return nil
			}
			t.reportGap(record.Sequence - 1)
			switch record.Kind {
			case korvelv1.Record_MESSAGE:
				if plaintext, err := epoch.decryptMessage(record); err == nil {
					t.addEvent(EventMessage, record, plaintext)
				} else {
					t.reportGap(record.Sequence)
				}
			case korvelv1.Record_COMMIT:
				if epoch.public != nil {
					r.getEpoch(record.Epoch + 1).public = t.followPublicCommit(epoch.public, record, epoch.proposals)
				}
				delete(r.epochs, record.Epoch-korvelv1.MessageEpochWindow)
			default:
				epoch.proposals = append(epoch.proposals, record.Body)
			}
			t.sequence = record.Sequence
			return nil
		})
	})
}

// downloadDeposits requests the deposits that records need all at once. With a round trip for each epoch,
// a busy group would advance faster than a phone reads it.
func (r *evictionReader) downloadDeposits(ctx context.Context, records []*korvelv1.Record) error {
	var numbers []uint64
	for _, record := range records {
		if epoch := r.getEpoch(record.Epoch); record.Kind == korvelv1.Record_MESSAGE && !epoch.isRequested {
			epoch.isRequested, numbers = true, append(numbers, record.Epoch)
		}
	}
	return runParallel(ctx, len(numbers), maxParallelCalls, func(ctx context.Context, index int) error {
		g, number := r.group, numbers[index]
		deposit, err := g.downloadDeposit(ctx, number)
		if err != nil && !isUnusable(err) {
			return err
		}
		// A missing or undecryptable deposit makes the epoch's messages a gap.
		r.epochs[number].messageKeys, _ = escrow.DecryptDeposit(g.id[:], number, g.device.key, deposit)
		return nil
	})
}

// downloadDeposit waits for as long as the service expects a member to make the deposit.
func (g *group) downloadDeposit(ctx context.Context, epoch uint64) (*korvelv1.GetEscrowResponse, error) {
	body := &korvelv1.Request_GetEscrow{GetEscrow: &korvelv1.GetEscrowRequest{Epoch: epoch}}
	for attemptCount := 1; ; attemptCount++ {
		response, err := g.call(ctx, &korvelv1.Request{Body: body})
		if !hasCode(err, korvelv1.Error_ESCROW_REQUIRED) {
			return response.GetEscrow(), err
		}
		if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, maxConflictDelay)); err != nil {
			return nil, err
		}
	}
}

func (r *evictionReader) openEpoch(ctx context.Context, number uint64, epoch *escrowedEpoch) (err error) {
	if epoch.public == nil {
		if epoch.public, err = r.group.downloadEpoch(ctx, number); err != nil {
			return err
		}
	}
	epoch.messages, err = epoch.public.NewMessageReader(epoch.messageKeys)
	return markUnusable(err)
}

// downloadEpoch returns the validated public state of a past epoch.
func (g *group) downloadEpoch(ctx context.Context, epoch uint64) (*mls.PublicGroup, error) {
	request := &korvelv1.GetTreeRequest{Epoch: epoch}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetTree{GetTree: request}})
	if err != nil {
		return nil, err
	}
	public, err := g.buildPublicGroup(ctx, response.GetTree().GetGroupInfo(), response.GetTree().GetTree())
	if err == nil && public.Epoch() != epoch {
		return nil, fmt.Errorf("%w: GroupInfo has epoch %d, expected %d", errInvalidResponse, public.Epoch(), epoch)
	}
	return public, err
}

func (e *escrowedEpoch) decryptMessage(record *korvelv1.Record) ([]byte, error) {
	message, err := mls.ParseMessage(record.Body)
	if err != nil || e.messages == nil {
		return nil, cmp.Or(err, errNoEscrow)
	}
	decrypted, err := e.messages.Decrypt(message, func(sender *mls.LeafNode) error { return checkSubmitter(record, sender) })
	if err != nil {
		return nil, err
	}
	return decrypted.Plaintext, nil
}
