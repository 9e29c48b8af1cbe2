package eviction

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Dependencies are the parts that the escrows of one device use.
type Dependencies struct {
	Session *session.Session
	Account Account
	// Writer is nil without a store.
	Writer  *persist.Writer
	Limiter *cpulimit.Limiter
	Logger  *slog.Logger
}

// Account is the part of an account.Account that syncs it and holds the user's escrow keys.
type Account interface {
	Sync(context.Context) error
	SyncEscrowKeys(context.Context) error
	GetSigningKeys() []mls.KeyPair
}

// Escrow makes and reads the deposits of one group. It must not be copied after Initialize.
type Escrow struct {
	deps    *Dependencies
	replica *replica.Replica
	client  *groupclient.Client
	// needsAttestation is set from an own commit, which started lastOwnEpoch, until attestationTask is scheduled.
	needsAttestation atomic.Bool
	attestationTask  session.Task
	lastOwnEpoch     atomic.Uint64
}

// Initialize precedes any other use of e.
func (e *Escrow) Initialize(deps *Dependencies, r *replica.Replica, client *groupclient.Client) {
	e.deps, e.replica, e.client = deps, r, client
}

// SubmitDeposit lets the evicted users read the messages of epoch that the device has not decrypted (P7).
func (e *Escrow) SubmitDeposit(ctx context.Context, epoch uint64, recipients *korvelv1.EscrowRecipients) error {
	var users []string
	for _, user := range recipients.GetUsers() {
		users = append(users, user.User)
	}
	verifier := &evictionVerifier{escrow: e, epoch: epoch}
	evictions, err := verifier.verifyUsers(ctx, users)
	if err != nil {
		return err
	}
	messageKeys, err := verifier.state.ExportMessageKeys(epoch)
	if err == nil {
		err = e.replica.UpdateActive(func(t *replica.Transaction) error { return t.ReportRecipients(evictions, epoch, verifier.state) })
	}
	if err == nil {
		err = e.deps.Writer.Flush(ctx) // The event is durable before the keys leave.
	}
	if err != nil {
		return err
	}
	orderedEvictions := make([]*escrowpb.Eviction, len(users))
	for index, user := range users {
		orderedEvictions[index] = evictions[user]
	}
	body := &korvelv1.Request_DepositEscrow{}
	err = e.deps.Limiter.Run(ctx, func() error {
		innerLayer, userKeys, err := escrow.EncryptForEvictions(e.replica.ID[:], epoch, messageKeys, orderedEvictions)
		if err == nil {
			body.DepositEscrow, err = escrow.EncryptDeposit(e.replica.ID[:], epoch, innerLayer, recipients)
			body.DepositEscrow.UserKeys = userKeys
		}
		return err
	})
	if err != nil {
		return err
	}
	e.deps.Logger.Info("depositing message keys for evicted users", "group", e.replica.ID, "epoch", epoch)
	_, err = e.client.Call(ctx, &korvelv1.Request{Body: body})
	return err
}

// SupplyPendingDeposit makes the deposit that the sender of the next record could not make. That must
// precede the decryption, which deletes the message's key.
func (e *Escrow) SupplyPendingDeposit(ctx context.Context) error {
	records := e.replica.GetApplicableRecords()
	if len(records) == 0 || !e.replica.IsDepositPending(records[0]) {
		return nil
	}
	record := records[0]
	body := &korvelv1.Request_DepositEscrow{DepositEscrow: &korvelv1.DepositEscrowRequest{Epoch: record.Epoch}}
	_, err := e.client.Call(ctx, &korvelv1.Request{Body: body})
	if refusal, _ := errors.AsType[*korvelv1.Error](err); refusal.GetCode() == korvelv1.Error_ESCROW_REQUIRED {
		err = e.SubmitDeposit(ctx, record.Epoch, refusal.EscrowRecipients)
	}
	// With ErrQuotaExceeded, the deposit is left to the other members.
	if err != nil && !failure.IsUnusable(err) && !failure.IsAny(err, replica.ErrNotActive, mls.ErrWrongEpoch, failure.ErrQuotaExceeded) {
		return err
	}
	e.replica.MarkDepositChecked(record)
	return nil
}
