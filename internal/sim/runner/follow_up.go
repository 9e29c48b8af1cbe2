package runner

import (
	"context"
	"slices"
)

// revokeFollowUpDevice has an administrator revoke a sibling of one local user, after every device has
// stopped. Every run thus tests a repeated revocation (P2) and a pending list that cannot shrink (P3).
func (w *worker) revokeFollowUpDevice(ctx context.Context) error {
	index := slices.IndexFunc(w.revocations, func(r *revocation) bool {
		return len(r.siblings) > 0 && isClosed(r.getLastTheft().acknowledged)
	})
	if index < 0 {
		return nil
	}
	return newReportingStep(w, "revoke one more device", w.revocations[index:index+1], runFollowUp)(ctx)
}

func runFollowUp(ctx context.Context, r *revocation) error {
	t := r.newTheft(r.siblings[0].simulatedDevice)
	t.recordPreviousCount()
	reporting, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitForClose(reporting, t.acknowledged)
		cancel()
	}()
	if err := t.reportAsAdministrator(reporting); err != nil {
		return err
	}
	for node := range r.worker.nodeClients {
		t.probeClaim(ctx, node)
	}
	if err := t.readFinalStatus(ctx); err != nil {
		return err
	}
	r.getLastTheft().record.FollowUp = t.record
	return nil
}
