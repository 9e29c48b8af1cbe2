package engine

import (
	"bytes"
	"context"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A device verifies the ciphertexts of its siblings' update paths, and tells the service. If one of those siblings is
// revoked later, the group needs no repair for them. See journal/group-repair.md.

// verifyUpdatePath precedes the adoption of processed, the result of the commit in record.
func (t *transaction) verifyUpdatePath(record *korvelv1.Record, processed virtualclient.Processed, hasWrongExternalKey bool) {
	d, summary, epoch := t.group.device, processed.Summary, processed.Group.Epoch()
	isOwnCommit := t.pendingCommit != nil && bytes.Equal(t.pendingCommit.body, record.Body)
	if isOwnCommit || summary.Committer != processed.Group.OwnIndex() {
		if !isOwnCommit && t.Verified.Last == 0 && epoch > 1 { // Only this shows that the secrets of a link's transfer were right.
			t.UnreportedEpoch = epoch
		}
		t.AddVerifiedEpoch(epoch)
		return
	} else if hasWrongExternalKey { // The members' recovery key stays the one before this commit.
		return
	} else if t.RevocationCount < d.account.GetRevocationCount() {
		// The report of an earlier commit would follow the seal. Verifying a refresh in each group would delay their
		// use, and help only if another revocation follows before the members' next updates.
		return
	}
	commit, err := d.config.Shared.parseCommit(record.Body)
	if err == nil && summary.HasPath {
		err = d.keyring.VerifyCommit(t.mls, commit, processed)
	}
	if err != nil {
		d.config.Logger.Info("a sibling's commit is not verified", "group", t.group.id, "sequence", record.Sequence, "error", err)
		return
	}
	t.AddVerifiedEpoch(epoch)
	t.UnreportedEpoch = epoch
}

// reportVerifiedEpochs is the background work of groupstate.Report.
func (g *group) reportVerifiedEpochs(ctx context.Context) error {
	if g.getView().UnreportedEpoch == 0 {
		return nil
	}
	return g.device.session.RunDeferred(ctx, func(ctx context.Context) error {
		view := g.getView()
		request := &korvelv1.ReportVerifiedEpochsRequest{
			FirstEpoch: view.Verified.First, LastEpoch: view.Verified.Last, AfterSequence: view.Sequence,
		}
		_, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ReportVerifiedEpochs{ReportVerifiedEpochs: request}})
		if code := korvelv1.GetErrorCode(err); err != nil && (code == korvelv1.Error_UNSPECIFIED || code.IsRetryable()) {
			return err
		}
		return g.update(func(t *transaction) error {
			t.ConfirmReport(view.Verified)
			return nil
		})
	})
}

// startLeafReport tells the service that the device holds the keys of the own leaf. Messages pass a user's seal only if
// each surviving device has. A device reports after a Welcome or an Update, and by reportVerifiedEpochs after a sibling's
// commit or its link. It reports a refreshed leaf at the first wrapped message, which spares a revocation a write in
// each group. A lost report only costs time.
func (t *transaction) startLeafReport() {
	g, c := t.group, t.group.device.session.FindConnection()
	if t.hasReportedLeaf || c == nil || t.Verified.Last == 0 || t.earlierRecoveryKey != nil || t.Repair.IsPending() {
		return
	}
	t.hasReportedLeaf = true
	if hasKeys, _ := t.mls.HasPathKeys(); !hasKeys {
		return
	}
	request := &korvelv1.ReportVerifiedEpochsRequest{AfterSequence: t.Sequence, SynchronizedEpoch: t.Epoch}
	c.Spawn(func() {
		_ = g.device.session.RunDeferred(c.Context(), func(ctx context.Context) error {
			_, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ReportVerifiedEpochs{ReportVerifiedEpochs: request}})
			return err
		})
	})
}
