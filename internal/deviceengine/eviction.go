package deviceengine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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
	// messages is nil if the epoch has no usable deposit, or before isLoaded.
	messages *mls.MessageReader
	isLoaded bool
}

// readEvictedPeriod advances the cursor from the commit at evictionSequence to just before joinSequence.
// The caller holds joinMutex. After an error or a restart, the next call continues at the cursor.
func (g *group) readEvictedPeriod(ctx context.Context, evictionSequence, joinSequence uint64) error {
	r := &evictionReader{group: g, epochs: map[uint64]*escrowedEpoch{}}
	for cursor := max(g.getView().sequence, evictionSequence); evictionSequence != 0 && cursor+1 < joinSequence; {
		request := &korvelv1.FetchRequest{AfterSequence: cursor}
		request.MaxBytes = uint32(min((joinSequence-cursor)*estimatedRecordBytes, foregroundFetchBytes/4))
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
		records := response.GetFetch().GetRecords()
		if err != nil || len(records) == 0 || records[0].Sequence <= cursor {
			return err
		}
		for _, record := range records {
			if cursor = record.Sequence; cursor >= joinSequence {
				break
			}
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
	if record.Kind == korvelv1.Record_MESSAGE && !epoch.isLoaded {
		if err := r.loadDeposit(ctx, record.Epoch, epoch); err != nil && !isUnusable(err) {
			return err
		}
		epoch.isLoaded = true
	} else if record.Kind == korvelv1.Record_COMMIT {
		if err := r.loadPublicState(ctx, record.Epoch, epoch); err != nil && !isUnusable(err) {
			return err
		}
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

func (r *evictionReader) loadDeposit(ctx context.Context, number uint64, epoch *escrowedEpoch) error {
	g, request := r.group, &korvelv1.GetEscrowRequest{Epoch: number}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetEscrow{GetEscrow: request}})
	if err != nil {
		return err
	}
	messageKeys, err := escrow.DecryptDeposit(g.id[:], number, g.device.key, response.GetEscrow())
	if err != nil {
		return markUnusable(err)
	}
	if err := r.loadPublicState(ctx, number, epoch); err != nil {
		return err
	}
	epoch.messages, err = epoch.public.NewMessageReader(messageKeys)
	return markUnusable(err)
}

func (r *evictionReader) loadPublicState(ctx context.Context, number uint64, epoch *escrowedEpoch) (err error) {
	if epoch.public == nil {
		epoch.public, err = r.group.downloadEpoch(ctx, number)
	}
	return err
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
