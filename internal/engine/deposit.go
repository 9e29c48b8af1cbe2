package engine

import (
	"context"
	"errors"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// escrowState is the part of a group's state that serves its evicted users.
type escrowState struct {
	// needsAttestation is set from an own commit, which started lastOwnEpoch, until attestationTask is scheduled.
	needsAttestation atomic.Bool
	attestationTask  session.Task
	lastOwnEpoch     atomic.Uint64
	// While the replica has reported evictions, endCheckTask runs for each epoch other than lastCheckedEpoch.
	endCheckTask     session.Task
	lastCheckedEpoch atomic.Uint64
}

// submitDeposit lets the evicted users read the messages of epoch that the device has not decrypted (P7).
func (g *group) submitDeposit(ctx context.Context, epoch uint64, recipients *korvelv1.EscrowRecipients) error {
	var users []string
	for _, user := range recipients.GetUsers() {
		users = append(users, user.User)
	}
	verifier := &evictionVerifier{group: g, epoch: epoch}
	evictions, err := verifier.verifyUsers(ctx, users)
	if err != nil {
		return err
	}
	messageKeys, err := verifier.state.ExportMessageKeys(epoch)
	if err == nil {
		err = g.UpdateActive(func(t *replica.Transaction) error { return t.ReportRecipients(evictions, epoch, verifier.state) })
	}
	if err == nil {
		err = g.device.writer.Flush(ctx) // The event is durable before the keys leave.
	}
	if err != nil {
		return err
	}
	orderedEvictions := make([]*escrowpb.Eviction, len(users))
	for index, user := range users {
		orderedEvictions[index] = evictions[user]
	}
	body := &korvelv1.Request_DepositEscrow{}
	err = g.device.config.Shared.limiter.Run(ctx, func() error {
		innerLayer, userKeys, err := escrow.EncryptForEvictions(g.ID[:], epoch, messageKeys, orderedEvictions)
		if err == nil {
			body.DepositEscrow, err = escrow.EncryptDeposit(g.ID[:], epoch, innerLayer, recipients)
			body.DepositEscrow.UserKeys = userKeys
		}
		return err
	})
	if err != nil {
		return err
	}
	g.device.config.Logger.Info("depositing message keys for evicted users", "group", g.ID, "epoch", epoch)
	_, err = g.call(ctx, &korvelv1.Request{Body: body})
	return err
}

// supplyPendingDeposit makes the deposit that the sender of the next record could not make. That must
// precede the decryption, which deletes the message's key.
func (g *group) supplyPendingDeposit(ctx context.Context) error {
	records := g.GetApplicableRecords()
	if len(records) == 0 || !g.IsDepositPending(records[0]) {
		return nil
	}
	record := records[0]
	body := &korvelv1.Request_DepositEscrow{DepositEscrow: &korvelv1.DepositEscrowRequest{Epoch: record.Epoch}}
	_, err := g.call(ctx, &korvelv1.Request{Body: body})
	if refusal, _ := errors.AsType[*korvelv1.Error](err); refusal.GetCode() == korvelv1.Error_ESCROW_REQUIRED {
		err = g.submitDeposit(ctx, record.Epoch, refusal.EscrowRecipients)
	}
	// With ErrQuotaExceeded, the deposit is left to the other members.
	if err != nil && !failure.IsUnusable(err) && !failure.IsAny(err, replica.ErrNotActive, mls.ErrWrongEpoch, failure.ErrQuotaExceeded) {
		return err
	}
	g.MarkDepositChecked(record)
	return nil
}
