package replica

import (
	"bytes"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A device verifies the ciphertexts of its siblings' update paths, and tells the service. If one of those siblings is
// revoked later, the group needs no repair for them. See journal/group-repair.md.

// verifyUpdatePath precedes the adoption of processed, the result of the commit in record.
func (t *Transaction) verifyUpdatePath(record *korvelv1.Record, processed virtualclient.Processed, hasWrongExternalKey bool) {
	summary, epoch := processed.Summary, processed.Group.Epoch()
	isOwnCommit := t.pendingCommit != nil && bytes.Equal(t.pendingCommit.body, record.Body)
	if isOwnCommit || summary.Committer != processed.Group.OwnIndex() {
		if !isOwnCommit && t.Verified.Last == 0 && epoch > 1 { // Only this shows that the secrets of a link's transfer were right.
			t.UnreportedEpoch = epoch
		}
		t.AddVerifiedEpoch(epoch)
		return
	} else if hasWrongExternalKey { // The members' recovery key stays the one before this commit.
		return
	} else if t.RevocationCount < t.replica.pool.account.GetRevocationCount() {
		// The report of an earlier commit would follow the seal. Verifying a refresh in each group would delay their
		// use, and help only if another revocation follows before the members' next updates.
		return
	}
	commit, err := t.replica.pool.commits.parseCommit(record.Body)
	if err == nil && summary.HasPath {
		err = t.replica.pool.keyring.VerifyCommit(t.mls, commit, processed)
	}
	if err != nil {
		t.replica.pool.config.Logger.Info("a sibling's commit is not verified",
			"group", t.replica.ID, "sequence", record.Sequence, "error", err)
		return
	}
	t.AddVerifiedEpoch(epoch)
	t.UnreportedEpoch = epoch
}

// startLeafReport tells the service that the device holds the keys of the own leaf. Messages pass a user's seal only if
// each surviving device has. A device reports after a Welcome or an Update, and by groupstate.Report after a sibling's
// commit or its link. It reports a refreshed leaf at the first wrapped message, which spares a revocation a write in
// each group. A lost report only costs time.
func (t *Transaction) startLeafReport() {
	isConnected := t.replica.pool.session.IsConnected()
	if t.hasReportedLeaf || !isConnected || t.Verified.Last == 0 || t.earlierRecoveryKey != nil || t.Repair.IsPending() {
		return
	}
	t.hasReportedLeaf = true
	if hasKeys, _ := t.mls.HasPathKeys(); !hasKeys {
		return
	}
	t.replica.owner.ReportLeaf(&korvelv1.ReportVerifiedEpochsRequest{AfterSequence: t.Sequence, SynchronizedEpoch: t.Epoch})
}
