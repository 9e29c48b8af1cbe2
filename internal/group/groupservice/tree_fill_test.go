package groupservice

import (
	"testing"
	"time"
)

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

func TestInvitedCommitsFillABlankTree(t *testing.T) {
	const memberCount = 128
	runWithGroup(t, memberCount, func(f *fixture) {
		blankBytes, commitCount := f.measureMeanCommit(), 0
		f.gateway.connectMembers(f.members...)
		for range memberCount {
			time.Sleep(time.Second)
			for _, invited := range f.gateway.takeInvitations() {
				f.requireSuccess(invited.member, f.buildInvitedCommit(invited))
				commitCount++
			}
		}
		filledBytes := f.measureMeanCommit()
		f.Logf("%d commits cut the mean commit from %d to %d bytes", commitCount, blankBytes, filledBytes)
		if commitCount > memberCount/8 || filledBytes > blankBytes/3 {
			f.Fatal("expected an eighth of the members to cut it at least threefold")
		}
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

func TestDelegatedRefreshesDoNotBlankTheTree(t *testing.T) {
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
			f.startDelegation(f.members[index])
			for _, invited := range f.gateway.takeInvitations() {
				f.requireSuccess(invited.member, f.buildInvitedCommit(invited))
			}
		}
		finalBytes := f.measureMeanCommit()
		f.Logf("4 delegated refreshes changed the mean commit from %d to %d bytes", initialBytes, finalBytes)
		if finalBytes > initialBytes {
			f.Fatal("expected no growth")
		}
	})
}
