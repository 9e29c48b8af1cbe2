package groupservice

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// distrustingKeySet distrusts keys that no member has.
type distrustingKeySet struct {
	*credential.KeySet
	count *atomic.Int64
}

func (k distrustingKeySet) CountDistrustedKeys() int { return int(k.count.Load()) }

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
