package groupservice

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// distrustingKeySet distrusts every key once count is positive.
type distrustingKeySet struct {
	*credential.KeySet
	count *atomic.Int64
}

func (k distrustingKeySet) CountDistrustedKeys() int { return int(k.count.Load()) }

func (k distrustingKeySet) IsDistrusted([]byte) bool { return k.count.Load() > 0 }

func (a *fakeAccounts) judgeCredentials(_ context.Context, query *servicepb.CredentialQuery) (*servicepb.CredentialVerdicts, error) {
	result := &servicepb.CredentialVerdicts{}
	for _, encoded := range query.Credentials {
		verdict := servicepb.CredentialVerdicts_ISSUED
		if bytes.Equal(encoded, a.forgedCredential) {
			verdict = servicepb.CredentialVerdicts_FORGED
		}
		result.Verdicts = append(result.Verdicts, verdict)
	}
	return result, nil
}

// distrustIssuerKey returns the finished audit.
func (f *fixture) distrustIssuerKey() *servicepb.LeafAudit {
	f.Helper()
	f.distrustedKeyCount.Store(1)
	time.Sleep(2 * auditPollInterval)
	audit := grouptest.Must(servicepb.GetLeafAudit.Call(f.Context(), f.cluster.Router(2), groupShard, &servicepb.Empty{}))
	if !audit.IsDone {
		f.Fatalf("the audit is %v, expected is_done", audit)
	}
	return audit
}

// Senders encrypt deposits to the keys in the evicted leaf's credential, which a forger has chosen.
func TestAuditEndsTheEvictionOfAForgedLeaf(t *testing.T) {
	for name, age := range map[string]time.Duration{"recent": 0, "older than the retention period": 2 * testRetention} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 3, func(f *fixture) {
				phone := generateDeviceKey()
				sender, owner := f.evictSecondMember(phone)
				f.accounts.forgedCredential = owner.Leaf.Credential.Identity
				for range 40 { // The evicted leaf's tree precedes the latest snapshot.
					f.commitProposals(sender)
				}
				time.Sleep(age)
				deposit := f.sendWithDeposit(sender)

				if audit := f.distrustIssuerKey(); len(audit.Findings) != 1 || audit.Findings[0].User != owner.User {
					f.Errorf("the audit is %v, expected one finding of user %q", audit, owner.User)
				}
				if response := f.submitRequest(sender, sender.BuildMessage("deposited keys")); response.GetError() == nil {
					f.Fatal("the epoch whose keys are encrypted to the forged leaf has accepted a message")
				}
				f.commitProposals(sender)
				f.requireSuccess(sender, sender.BuildMessage("needs no deposit"))
				f.requireMembership(owner, korvelv1.Membership_EVICTED, 1)
				f.rejoinGroup(owner, 1)
				f.requireRelease(owner, phone, deposit.Epoch, korvelv1.Error_NOT_MEMBER)
			})
		})
	}
}

func TestAuditKeepsTheEvictionOfAnIssuedLeaf(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone)
		if audit := f.distrustIssuerKey(); audit.ForgedCount+audit.UnverifiableCount > 0 {
			f.Errorf("the audit is %v, expected no forged or unverifiable leaf", audit)
		}
		deposit := f.sendWithDeposit(sender)
		f.rejoinGroup(owner, 1)
		f.requireRelease(owner, phone, deposit.Epoch, 0)
	})
}

func TestAuditFencesACommitThatWasAdmittedBeforeTheDistrust(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		member := f.members[0]
		f.syncMembers(member)
		f.onCommandProposal.Store(new(func() {
			f.distrustedKeyCount.Store(1)
			time.Sleep(2 * auditPollInterval)
		}))
		commit := member.BuildCommit(nil)
		f.requireError(member, commit, korvelv1.Error_UNAVAILABLE)
		f.requireSuccess(member, commit)
	})
}
