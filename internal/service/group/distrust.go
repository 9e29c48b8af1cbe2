package group

import (
	"bytes"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The signature of a distrusted issuer key proves nothing, so a credential with one counts only if its account has
// issued it. The leader asks the account about each such leaf that enters a group, and an audit asks about those that
// are there or evicted. The audit's first command fences the commits that were admitted without the question.
// See journal/issuer-distrust.md.

const maxAuditFindings = 1000

func buildAuditKey() []byte { return append(buildCountersKey(), 'a') }

// GetLeafAudit returns an empty audit if the shard has begun none.
func (v *View) GetLeafAudit() *servicepb.LeafAudit {
	if audit := getRow[servicepb.LeafAudit](v, buildAuditKey()); audit != nil {
		return audit
	}
	return &servicepb.LeafAudit{}
}

// ListAuditPage returns groups from cursor with about servicepb.MaxRestoreRows members. nextCursor is nil after the last.
func (v *View) ListAuditPage(cursor []byte) (ids []ID, nextCursor []byte) {
	nextCursor = v.visitGroups(cursor, func(id ID) int {
		ids = append(ids, id)
		return int(v.GetGroup(id).MemberCount)
	})
	return ids, nextCursor
}

// FindEvictedLeafEpoch returns the last epoch with the leaf of user, if senders encrypt deposits to that leaf's keys.
func (v *View) FindEvictedLeafEpoch(id ID, user string) (epoch uint64, found bool) {
	member := v.GetMember(id, user)
	if !isEvicted(member) {
		return 0, false
	}
	return member.Spans[len(member.Spans)-1].LastEpoch, true
}

// applyAdvanceAudit starts again if step has more distrusted keys.
func (t *transaction) applyAdvanceAudit(step *servicepb.LeafAudit) {
	audit, counters := t.GetLeafAudit(), t.loadCounters()
	if step.DistrustedKeyCount < audit.DistrustedKeyCount {
		return
	} else if step.DistrustedKeyCount > audit.DistrustedKeyCount {
		audit, counters.DistrustedKeyCount = &servicepb.LeafAudit{DistrustedKeyCount: step.DistrustedKeyCount}, step.DistrustedKeyCount
		t.saveRow(buildCountersKey(), counters)
	}
	audit.Cursor, audit.IsDone = step.Cursor, step.IsDone
	audit.GroupCount, audit.LeafCount = audit.GroupCount+step.GroupCount, audit.LeafCount+step.LeafCount
	audit.UnverifiableCount += step.UnverifiableCount
	t.saveRow(buildAuditKey(), audit)
}

// checkAuditFence is not final: the leader admits the same request again.
func (t *transaction) checkAuditFence(commit *grouppb.Commit) error {
	if expected := t.loadCounters().DistrustedKeyCount; commit.DistrustedKeyCount < expected {
		return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
			"the commit was admitted with %d distrusted issuer keys, expected %d", commit.DistrustedKeyCount, expected)
	}
	return nil
}

// BuildForgedLeafRemoval returns the command that ends the membership of user, and gives no deposit to the leaf. pending
// is the user's removal or nil. A request to leave does not count, because the forger may have made it.
func (a *Admitter) BuildForgedLeafRemoval(epoch *Epoch, user string, pending *grouppb.Removal) (*grouppb.RemoveForgedLeaf, error) {
	expel, err := a.BuildExpulsion(epoch, []string{user})
	return &grouppb.RemoveForgedLeaf{Expel: expel, MayRejoin: !pending.GetIsDeactivated()}, err
}

// applyRemoveForgedLeaf logs no change for a user who may rejoin, so an undo still traces the membership to its origin.
// Nor does the ledger need it: a restore that brings the leaf back also repeats the audit.
func (t *transaction) applyRemoveForgedLeaf(id ID, command *grouppb.RemoveForgedLeaf) error {
	group, user := t.loadGroup(id), command.Expel.Users[0]
	member := t.GetMember(id, user)
	if group == nil || group.Epoch != command.Expel.Epoch || !t.HasLeaf(id, user) && !isEvicted(member) {
		return ErrConflict
	}
	audit := t.GetLeafAudit()
	if audit.ForgedCount++; len(audit.Findings) < maxAuditFindings {
		audit.Findings = append(audit.Findings, &servicepb.LeafAudit_Finding{GroupId: id[:], User: user})
	}
	t.saveRow(buildAuditKey(), audit)
	if !command.MayRejoin {
		return t.applyExpel(id, command.Expel)
	}
	if isEvicted(member) { // This ends the deposits, and closes an epoch that may have one. The account gets only the final state.
		t.endMembership(group, user, member)
	}
	t.proposeRemovals(group, command.Expel.Removals)
	t.markSuspectCommits(group, command.Expel.Users)
	member = t.changeMember(group, &grouppb.MemberChange{
		User: user, State: korvelv1.Membership_EVICTED, IsReinstated: true, RevocationCount: t.GetMinimum(user).GetRevocationCount(),
	})
	t.queueReports(buildReport(id, user, member))
	t.saveGroup(group)
	return nil
}

// isStillUnverifiable reports whether removal stays because of the credential of leaf.
func isStillUnverifiable(removal *grouppb.Removal, leaf *mls.LeafNode) bool {
	if !bytes.Equal(removal.UnverifiableCredential, leaf.Credential.Identity) {
		removal.UnverifiableCredential = nil
	}
	return len(removal.UnverifiableCredential) > 0
}

// NewCredential is a credential that a request brings into a group.
type NewCredential struct {
	Encoded      []byte
	IsKeyPackage bool
}

// ListNewCredentials includes the committer's unchanged credential if one of removals has found it unverifiable. The
// refusal makes its device get a new one.
func (a *Admission) ListNewCredentials(removals []*grouppb.Removal) (credentials []NewCredential) {
	if a.summary == nil {
		leaf, _ := a.Next.Public.Tree().Leaf(0) // AdmitCreation has found it.
		return []NewCredential{{Encoded: leaf.Credential.Identity}}
	}
	for _, change := range a.summary.Added {
		credentials = append(credentials, NewCredential{change.New.Credential.Identity, change.KeyPackage != nil})
	}
	for _, change := range a.summary.Updated {
		identity := change.New.Credential.Identity
		isUnverifiable := func(removal *grouppb.Removal) bool { return bytes.Equal(removal.UnverifiableCredential, identity) }
		if a.summary.External || !bytes.Equal(change.Old.Credential.Identity, identity) ||
			change.Index == a.summary.Committer && slices.ContainsFunc(removals, isUnverifiable) {
			credentials = append(credentials, NewCredential{Encoded: identity})
		}
	}
	return credentials
}

// GetProposedCredential returns that of an Update proposal.
func (h *Handshake) GetProposedCredential() NewCredential {
	return NewCredential{Encoded: h.newLeaf.Credential.Identity}
}

// BuildRefusal takes a verdict other than ISSUED.
func (c NewCredential) BuildRefusal(verdict servicepb.CredentialVerdicts_Verdict) error {
	code, adjective := korvelv1.Error_INVALID_ARGUMENT, "a forged"
	if verdict == servicepb.CredentialVerdicts_UNVERIFIABLE {
		code, adjective = korvelv1.Error_STALE_CREDENTIAL, "an unverifiable"
	}
	if c.IsKeyPackage {
		code = korvelv1.Error_KEY_PACKAGE_REJECTED
	}
	user := ReadUser(c.Encoded)
	refusal := korvelv1.Errorf(code, "the leaf of user %q has %s credential of a distrusted issuer key", user, adjective)
	refusal.User = user
	return refusal
}

// ReadUser returns the user of an encoded credential.
func ReadUser(encoded []byte) string { return parseCredential(mls.NewBasicCredential(encoded)).User }

// BuildTreeStatement returns what a voucher for user says about epoch.
func (v *View) BuildTreeStatement(id ID, user string, epoch uint64) (statement credential.TreeStatement, _ error) {
	if err := v.CheckEpochAccess(id, user, epoch); err != nil {
		return statement, err
	}
	row, err := v.GetEpochRow(id, epoch)
	if err != nil {
		return statement, err
	}
	info, err := mls.ParseGroupInfo(row.GroupInfo)
	if err != nil {
		return statement, err
	}
	return credential.TreeStatement{GroupID: id[:], Epoch: epoch, TreeHash: info.Context.TreeHash}, nil
}
