package groupservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func buildAwaitUnseal(sendStart time.Time) *korvelv1.AwaitUnsealRequest {
	return &korvelv1.AwaitUnsealRequest{SealWaitMs: uint32(time.Since(sendStart).Milliseconds())}
}

// commitNextEviction waits as the sender of a message that seals have blocked since sendStart.
func (f *fixture) commitNextEviction(sender *grouptest.Member, sendStart time.Time) {
	f.Helper()
	for isRequired := false; !isRequired; {
		isRequired = f.requireSuccess(sender, buildAwaitUnseal(sendStart)).GetUnseal().CommitRequired
	}
	f.commitServiceProposals(sender)
}

func TestSuccessiveSealsBlockAMessageForABoundedTime(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		sender, working, start := f.members[0], f.members[1], time.Now()
		for _, stalling := range f.members[2:] {
			f.sealMember(stalling, 1)
			f.commitNextEviction(sender, start)
		}
		f.sealMember(working, 1)
		unseal := f.startRequest(sender, buildAwaitUnseal(start))
		time.Sleep(400 * time.Millisecond)
		f.syncMembers(working)
		f.refreshMember(working, 1)
		if response := (<-unseal).GetUnseal(); response.GetSealed() {
			f.Fatalf("the sender got %v, expected it to wait for the working sibling", response)
		}
		f.requireSendResult(sender, 0)
		if waitTime := time.Since(start); waitTime > 15*time.Second {
			f.Fatalf("the sender waited %v, expected at most 15s", waitTime)
		}
	})
}

func TestSenderCannotOverstateItsWait(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		f.sealMember(f.members[1], 1)
		start := time.Now()
		f.commitNextEviction(f.members[0], start.Add(-time.Hour))
		if waitTime := time.Since(start); waitTime < 10*time.Second {
			f.Fatalf("the eviction came after %v, expected at least 10s", waitTime)
		}
	})
}

func TestLimitHoldsForASenderWithALongRoundTrip(t *testing.T) {
	const roundTrip = 2500 * time.Millisecond
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		f.sealMember(f.members[1], 1)
		start := time.Now()
		for !f.requireSuccess(f.members[0], buildAwaitUnseal(start)).GetUnseal().CommitRequired {
			time.Sleep(roundTrip)
		}
		if waitTime := time.Since(start); waitTime > 15*time.Second {
			f.Fatalf("the sender waited %v, expected at most 15s", waitTime)
		}
	})
}
