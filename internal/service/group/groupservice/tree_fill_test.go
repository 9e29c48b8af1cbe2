package groupservice

import (
	"crypto/ed25519"
	"flag"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
)

var fillMemberCount = flag.Int("fill-members", 128, "size of the group whose tree is filled")

// measureMeanCommit samples every seventh member.
func (f *fixture) measureMeanCommit() int {
	byteCount, sampleCount := 0, 0
	for index := 0; index < len(f.members); index += 7 {
		f.syncMembers(f.members[index])
		byteCount += len(f.members[index].BuildCommit(nil).Commit)
		sampleCount++
	}
	return byteCount / sampleCount
}

// acceptFillInvitations returns the number of filling commits and the time until the last.
func (f *fixture) acceptFillInvitations() (commitCount int, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration+time.Minute; time.Sleep(fillInterval) {
		for _, invited := range f.gateway.takeInvitations() {
			request := f.buildInvitedCommit(invited)
			request.AbridgedSignature = make([]byte, ed25519.SignatureSize) // Only receivers verify it.
			f.requireSuccess(invited.member, request)
			commitCount, duration = commitCount+1, time.Since(start)
		}
	}
	return commitCount, duration
}

// recallMembers replaces the leaves of owners in two commits.
func (f *fixture) recallMembers(owners []*grouptest.Member) {
	for _, owner := range owners {
		f.startReplacement(owner)
	}
	for range 2 {
		invited := f.gateway.takeInvitations()[0]
		f.requireSuccess(invited.member, f.buildInvitedCommit(invited))
	}
}

func TestInvitedCommitsFillABlankTreeAndRefillItAfterARecall(t *testing.T) {
	runWithGroup(t, *fillMemberCount, func(f *fixture) {
		f.gateway.connectMembers(f.members...)
		requireFill := func() {
			f.Helper()
			blankBytes := f.measureMeanCommit()
			commitCount, duration := f.acceptFillInvitations()
			filledBytes := f.measureMeanCommit()
			f.Logf("%d commits in %v cut the mean commit from %d to %d bytes", commitCount, duration, blankBytes, filledBytes)
			if commitCount > len(f.members)/8 || filledBytes > blankBytes/3 {
				f.Fatal("expected an eighth of the members to cut it at least threefold")
			}
		}
		requireFill()
		var owners []*grouptest.Member
		for index := 0; index < len(f.members); index += 5 {
			owners = append(owners, f.members[index])
		}
		f.recallMembers(owners)
		requireFill()
	})
}

func TestTreeFillYieldsToARevocation(t *testing.T) {
	runWithGroup(t, 32, func(f *fixture) {
		f.gateway.connectMembers(f.members...)
		f.sealMember(f.authority.NewMember("user of other groups"), 1)
		time.Sleep(fillPauseAfterSeal - time.Millisecond)
		if count := len(f.gateway.takeInvitations()); count > 0 {
			f.Fatalf("got %d invitations during the revocation, expected 0", count)
		}
		time.Sleep(time.Minute)
		if count := len(f.gateway.takeInvitations()); count != 1 {
			f.Fatalf("got %d invitations for a member who ignores them, expected 1", count)
		}
	})
}

func TestReplacementsDoNotBlankTheTree(t *testing.T) {
	const memberCount = 128
	runWithGroup(t, memberCount, func(f *fixture) {
		for index := 3; index < memberCount; index += 16 {
			f.syncMembers(f.members[index])
			f.requireSuccess(f.members[index], f.members[index].BuildCommit(nil))
		}
		initialBytes := f.measureMeanCommit()
		f.gateway.connectMembers(f.members...)
		for index := 20; index < memberCount; index += 30 {
			f.syncMembers(f.members[index])
			f.startReplacement(f.members[index])
			for _, invited := range f.gateway.takeInvitations() {
				f.requireSuccess(invited.member, f.buildInvitedCommit(invited))
			}
		}
		finalBytes := f.measureMeanCommit()
		f.Logf("4 Replacements changed the mean commit from %d to %d bytes", initialBytes, finalBytes)
		if finalBytes > initialBytes {
			f.Fatal("expected no growth")
		}
	})
}
