package eviction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var errNoMessageKey = errors.New("device: no message key applies to the record")

// exportedKeyReader reads the messages that a group accepted while the device had no state, above all while
// the user was evicted (P7). It follows the group's public state, and is given each epoch's message keys.
type exportedKeyReader struct {
	escrow *Escrow
	// epochs holds the epochs in which a message can still follow.
	epochs map[uint64]*exportedEpoch
	// sentMessages are not delivered.
	sentMessages []*storepb.SentMessage
	// isResumed means that the ratchets have not seen the messages up to the cursor.
	isResumed bool
	// mayLackProposals means that the cursor was within the epoch that the next commit ends.
	mayLackProposals bool
	// history ends at the join that follows the records. It is nil if the message keys are the device's own.
	history *groupclient.CommitHistory
	// contexts holds the encoded GroupContext of each epoch that the device was in or that history has authenticated.
	contexts  map[uint64]string
	wrapTable *replica.WrapTable
}

func newExportedKeyReader(e *Escrow) *exportedKeyReader {
	return &exportedKeyReader{escrow: e, epochs: map[uint64]*exportedEpoch{}, contexts: map[uint64]string{}}
}

type exportedEpoch struct {
	// public is nil until a record needs it or it follows from the previous epoch.
	public *mls.PublicGroup
	// proposals are those of the service.
	proposals [][]byte
	// isRequested is set once the deposit has been asked for. messageKeys holds it until its first use.
	isRequested bool
	messageKeys []byte
	// messages stays nil if the epoch has no usable deposit.
	messages    *mls.MessageReader
	skipBudgets replica.SkipBudgets
	// hasDeposit means that the service has released one, usable or not.
	hasDeposit bool
	// senderDeposits holds, by user, the results of downloadSenderDeposits.
	senderDeposits   map[string][]*exportedEpoch
	decryptedDigests map[string]bool
}

// ReadEvictedPeriod advances the cursor from the commit that evicted the user to just before joined.
// Calls must not overlap. After an error or a restart, the next call continues at the cursor.
func (e *Escrow) ReadEvictedPeriod(ctx context.Context, joined *replica.JoinedState) error {
	if joined.EvictionSequence == 0 {
		return nil
	}
	if err := e.deps.Account.SyncEscrowKeys(ctx); err != nil {
		return err
	}
	history, contexts := e.client.NewCommitHistory(joined.Group.Context(), joined.Group.Epoch()), map[uint64]string{}
	readAfter := func(cursor uint64) error {
		r := newExportedKeyReader(e)
		r.history, r.contexts, r.isResumed = history, contexts, cursor > joined.EvictionSequence
		r.mayLackProposals = r.isResumed
		if previous := joined.PreviousEpoch; previous != nil {
			r.getEpoch(previous.Epoch()).public, contexts[previous.Epoch()] = previous, string(previous.Context().Marshal())
		}
		return r.readWithDeposits(ctx, cursor, joined.Sequence)
	}
	err := readAfter(max(e.replica.GetView().Sequence, joined.EvictionSequence))
	if errors.Is(err, mls.ErrGenerationLimit) { // The delivered messages must advance the ratchets again.
		return readAfter(joined.EvictionSequence)
	}
	return err
}

func (r *exportedKeyReader) readWithDeposits(ctx context.Context, afterSequence, endSequence uint64) error {
	for records, err := range r.escrow.client.FetchPages(ctx, &korvelv1.FetchRequest{AfterSequence: afterSequence}, endSequence) {
		if err := cmp.Or(err, r.downloadDeposits(ctx, records)); err != nil {
			return err
		}
		for _, record := range records {
			if err := r.applyRecord(ctx, record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *exportedKeyReader) getEpoch(number uint64) *exportedEpoch {
	if r.epochs[number] == nil {
		r.epochs[number] = &exportedEpoch{senderDeposits: map[string][]*exportedEpoch{}, decryptedDigests: map[string]bool{}}
	}
	return r.epochs[number]
}

func (r *exportedKeyReader) applyRecord(ctx context.Context, record *korvelv1.Record) error {
	e, epoch := r.escrow, r.getEpoch(record.Epoch)
	record, err := r.unwrapMessage(ctx, record)
	if err != nil {
		return err
	}
	if record.Kind == korvelv1.Record_MESSAGE && epoch.messageKeys != nil {
		if err := r.openEpoch(ctx, record.Epoch, epoch); err != nil && !isPermanentlyMissing(err) {
			return err
		}
		epoch.messageKeys = nil
	} else if record.Kind == korvelv1.Record_COMMIT {
		if err := r.prepareCommit(ctx, record.Epoch, epoch); err != nil && !isPermanentlyMissing(err) {
			return err
		}
	}
	err = r.escrow.deps.Limiter.Run(ctx, func() error {
		decrypted, readErr := epoch.decryptWithAnyDeposit(record)
		if failure.IsTransient(readErr) || r.isResumed && errors.Is(readErr, mls.ErrGenerationLimit) {
			return readErr
		} else if readErr != nil && epoch.lacksSenderDeposits(record) {
			return errNoMessageKey
		}
		return e.replica.Update(func(t *replica.Transaction) error {
			if record.Sequence <= t.Sequence {
				return nil
			}
			t.ReportGap(record.Sequence - 1)
			switch record.Kind {
			case korvelv1.Record_MESSAGE:
				if readErr != nil {
					t.ReportGap(record.Sequence)
				} else if !r.isSentMessage(record) {
					if r.history != nil { // The device has entered the epochs of late messages.
						t.ReportSenderNumber(record, decrypted.SenderLeaf)
					}
					t.ReportMessage(record, decrypted.Plaintext)
				}
			case korvelv1.Record_COMMIT:
				if epoch.public != nil {
					r.getEpoch(record.Epoch + 1).public = t.FollowPublicCommit(epoch.public, record, epoch.proposals)
				}
				if r.getEpoch(record.Epoch+1).public == nil {
					t.ReportGap(record.Sequence)
				}
				delete(r.epochs, record.Epoch-korvelv1.MessageEpochWindow)
			case korvelv1.Record_RESTORE:
				t.NoteRestore(record)
			default:
				epoch.proposals = append(epoch.proposals, record.Body)
			}
			t.Sequence = record.Sequence
			return nil
		})
	})
	if !errors.Is(err, errNoMessageKey) {
		return err
	}
	err = r.downloadSenderDeposits(ctx, record, epoch)
	if err != nil {
		return err
	}
	return r.applyRecord(ctx, record)
}

// isPermanentlyMissing excludes ErrNotMember, which means that a restore has lost the rejoin. The next one
// gives the user access again.
func isPermanentlyMissing(err error) bool {
	return failure.IsUnusable(err) && !errors.Is(err, failure.ErrNotMember)
}

// downloadDeposits requests the deposits that records need all at once. With a round trip for each epoch,
// a busy group would advance faster than a phone reads it.
func (r *exportedKeyReader) downloadDeposits(ctx context.Context, records []*korvelv1.Record) error {
	var numbers []uint64
	for _, record := range records {
		if epoch := r.getEpoch(record.Epoch); record.Kind == korvelv1.Record_MESSAGE && !epoch.isRequested {
			epoch.isRequested, numbers = true, append(numbers, record.Epoch)
		}
	}
	signingKeys := r.escrow.deps.Account.GetSigningKeys()
	return concurrency.RunParallel(ctx, len(numbers), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return r.downloadMessageKeys(ctx, &korvelv1.GetEscrowRequest{Epoch: numbers[index]}, signingKeys, r.epochs[numbers[index]])
	})
}

// downloadMessageKeys leaves epoch.messageKeys nil if the deposit is missing or undecryptable.
func (r *exportedKeyReader) downloadMessageKeys(
	ctx context.Context, request *korvelv1.GetEscrowRequest, signingKeys []mls.KeyPair, epoch *exportedEpoch,
) error {
	e, number := r.escrow, request.Epoch
	deposit, err := e.downloadDeposit(ctx, request)
	if err != nil && !isPermanentlyMissing(err) {
		return err
	}
	epoch.hasDeposit = err == nil
	innerLayer, outerErr := escrow.DecryptDeposit(e.replica.ID[:], number, r.escrow.deps.Session.Key(), deposit)
	if err = cmp.Or(err, outerErr); err == nil {
		epoch.messageKeys, err = escrow.DecryptForUser(e.replica.ID[:], number, signingKeys, deposit.UserKey, innerLayer)
	}
	if err != nil && (epoch.hasDeposit || request.Sender == "") {
		r.escrow.deps.Logger.Warn("deposit is unusable", "group", e.replica.ID, "epoch", number, "error", err)
	}
	return nil
}

// downloadDeposit waits for as long as the service expects a member to make the deposit.
func (e *Escrow) downloadDeposit(ctx context.Context, request *korvelv1.GetEscrowRequest) (*korvelv1.GetEscrowResponse, error) {
	body := &korvelv1.Request_GetEscrow{GetEscrow: request}
	for attemptCount := 1; ; attemptCount++ {
		response, err := e.client.Call(ctx, &korvelv1.Request{Body: body})
		if !failure.HasCode(err, korvelv1.Error_ESCROW_REQUIRED) {
			return response.GetEscrow(), err
		}
		if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); err != nil {
			return nil, err
		}
	}
}

func (r *exportedKeyReader) openEpoch(ctx context.Context, number uint64, epoch *exportedEpoch) (err error) {
	if err := r.obtainPublicState(ctx, number, epoch); err != nil {
		return err
	}
	epoch.messages, err = epoch.public.NewMessageReader(epoch.messageKeys)
	return failure.MarkUnusable(err)
}

// prepareCommit obtains what the device needs to report the changes of the commit that ends epoch.
func (r *exportedKeyReader) prepareCommit(ctx context.Context, number uint64, epoch *exportedEpoch) error {
	if r.mayLackProposals {
		r.mayLackProposals = false
		request := &korvelv1.GetCommitHistoryRequest{FirstEpoch: number, EndEpoch: number + 1}
		response, err := r.escrow.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetCommitHistory{GetCommitHistory: request}})
		if err != nil {
			return err
		}
		for _, commit := range response.GetCommitHistory().GetCommits() {
			epoch.proposals = commit.Proposals
		}
	}
	return r.obtainPublicState(ctx, number, epoch)
}

// obtainPublicState leaves epoch.public authenticated or nil.
func (r *exportedKeyReader) obtainPublicState(ctx context.Context, number uint64, epoch *exportedEpoch) (err error) {
	if epoch.public == nil {
		epoch.public, err = r.escrow.client.DownloadEpoch(ctx, number)
	}
	if err == nil {
		err = r.authenticateEpoch(ctx, epoch.public)
	}
	if err != nil {
		epoch.public = nil
	}
	return err
}

// authenticateEpoch refuses a state that the user's join does not descend from. Anybody can make a deposit, so
// a forged tree would suffice to forge a message.
func (r *exportedKeyReader) authenticateEpoch(ctx context.Context, public *mls.PublicGroup) error {
	if r.contexts[public.Epoch()] == string(public.Context().Marshal()) {
		return nil
	} else if r.history == nil {
		return fmt.Errorf("%w: the GroupContext of epoch %d is not the one that the device had", failure.ErrUnusableJoin, public.Epoch())
	}
	contexts := map[uint64]string{}
	err := r.history.ReplayCommits(ctx, public.Epoch(), public, func(previous *mls.GroupContext, _ *mls.CommitSummary) {
		contexts[previous.Epoch] = string(previous.Marshal())
	})
	if err == nil {
		maps.Copy(r.contexts, contexts)
	}
	return err
}

func (e *exportedEpoch) decryptMessage(record *korvelv1.Record) (*mls.Decrypted, error) {
	if record.Kind != korvelv1.Record_MESSAGE || e.messages == nil {
		return nil, errNoMessageKey
	}
	message, err := mls.ParseMessage(record.Body)
	if err != nil {
		return nil, err
	}
	var decrypted *mls.Decrypted
	e.skipBudgets.SpendTokens(record, func(tokenCount *uint32) {
		checkSender := func(sender *mls.LeafNode) error { return replica.CheckSubmitter(record, sender) }
		decrypted, err = e.messages.DecryptWithBudget(message, checkSender, tokenCount)
	})
	return decrypted, err
}

// unwrapMessage has only the device's key, which is a recipient while its user is evicted.
func (r *exportedKeyReader) unwrapMessage(ctx context.Context, record *korvelv1.Record) (*korvelv1.Record, error) {
	if sequence := r.wrapTable.FindMissingSequence(record); sequence != 0 {
		source := record
		if sequence != record.Sequence {
			var err error
			if source, err = r.escrow.client.FetchRecordAt(ctx, sequence); err != nil {
				return nil, err
			}
		}
		r.wrapTable = r.escrow.replica.OpenWrapTable(sequence, source, nil)
		if r.wrapTable.ExcludesDevice(record) {
			if err := r.escrow.deps.Account.Sync(ctx); err != nil {
				return nil, err
			}
		}
	}
	return r.wrapTable.UnwrapRecord(record), nil
}
