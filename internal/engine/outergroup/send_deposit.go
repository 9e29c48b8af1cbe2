package outergroup

import (
	"context"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/concurrency"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// senderDeposits lets the running sends of one group share a deposit.
type senderDeposits struct {
	// mutex is held for one deposit.
	mutex concurrency.ContextMutex
	// latest is allocated anew for each deposit that the service has answered.
	latest atomic.Pointer[depositID]
	// announced is a list that the service has sent before any message of its epoch was refused.
	announced atomic.Pointer[korvelv1.EscrowRecipients]
}

type depositID struct{ epoch, recipientsVersion uint64 }

// announceRecipients takes nil from a reply after which no deposit is needed.
func (s *senderDeposits) announceRecipients(recipients *korvelv1.EscrowRecipients) {
	s.announced.Store(recipients)
}

// findAnnounced returns no list of another epoch. One of its devices may have been revoked before epoch (P8).
func (s *senderDeposits) findAnnounced(epoch uint64) *korvelv1.EscrowRecipients {
	if recipients := s.announced.Load(); recipients != nil && recipients.Epoch == epoch {
		return recipients
	}
	return nil
}

// startDeposit runs SubmitDeposit concurrently, unless the same deposit has been made since s.latest was previous.
// The caller must call awaitResult once.
func (g *Group) startDeposit(
	ctx context.Context, s *senderDeposits, epoch uint64, recipients *korvelv1.EscrowRecipients, previous *depositID,
) (awaitResult func() error) {
	id, result := depositID{epoch, recipients.Version}, make(chan error, 1)
	submit := func() error {
		if err := s.mutex.Lock(ctx); err != nil {
			return err
		}
		defer s.mutex.Unlock()
		defer s.announced.CompareAndSwap(recipients, nil)
		if latest := s.latest.Load(); latest != previous && *latest == id {
			return nil
		}
		err := g.escrow.SubmitDeposit(ctx, epoch, recipients)
		if err == nil {
			s.latest.Store(&id)
		}
		return err
	}
	go func() { result <- submit() }()
	return func() error { return <-result }
}
