package group

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouppb"
)

// revokeCommits returns Group.revoked_commits after a device's commits that started epochs. Those up to lastUnchainedEpoch
// are of release 0.3.0.
func revokeCommits(group *groupState, lastUnchainedEpoch uint64, epochs ...uint64) *grouppb.DeviceCommits {
	member := &grouppb.Member{}
	for _, group.Epoch = range epochs {
		commit := &grouppb.DeviceCommits{KeyDigest: 1, FirstPathEpoch: group.Epoch, PathEpoch: group.Epoch}
		if group.Epoch > lastUnchainedEpoch {
			commit.UserDigest = hashChainUser("user")
		}
		addDeviceCommit(group, member, commit)
	}
	markRevokedCommits(group, member, func(uint64) bool { return true })
	return group.RevokedCommits
}

func TestCommitsFromBeforeTheUpgradeNeedNewLeaves(t *testing.T) {
	group := &groupState{}
	if revoked := revokeCommits(group, 5, 2, 3); getUnchainedEpoch(revoked) != 3 || len(revoked.Chains) != 0 {
		t.Fatalf("revoked commits are %v, expected epoch 3 unchained and no chain", revoked)
	}
	if revoked := revokeCommits(group, 5, 6); getUnchainedEpoch(revoked) != 3 || len(revoked.Chains) != 1 {
		t.Fatalf("revoked commits are %v, expected epoch 3 unchained and one chain", revoked)
	}
	if revoked := revokeCommits(group, 5, 4, 7, 9); getUnchainedEpoch(revoked) != 4 || revoked.Chains[1].FirstEpoch != 5 {
		t.Fatalf("revoked commits are %v, expected epoch 4 unchained and a second chain from epoch 5", revoked)
	}
}

func TestRevokedCommitsFitInAHint(t *testing.T) {
	const firstEpoch = 1 << 40
	group := &groupState{}
	for index := range uint64(maxRevokedChains + 1) {
		revokeCommits(group, 0, firstEpoch+index)
	}
	if size := len(group.encodeHint(nil, 1)); size >= 1<<(8*hintLengthBytes) {
		t.Errorf("the hint has %d bytes, more than its length field holds", size)
	}
	if epoch := getUnchainedEpoch(group.RevokedCommits); epoch != firstEpoch+maxRevokedChains {
		t.Errorf("the unchained epoch is %d, expected that of the commit without a chain", epoch)
	}
}

func TestWelcomesOfAnActiveDeviceStayListed(t *testing.T) {
	var commits *grouppb.DeviceCommits
	for epoch := uint64(1); epoch <= maxWelcomeEpochs+2; epoch++ {
		commits = mergeDeviceCommits(commits, &grouppb.DeviceCommits{UserDigest: 1, WelcomeEpochs: []uint64{epoch}})
	}
	if len(commits.WelcomeEpochs) != maxWelcomeEpochs || commits.OverflowWelcomeEpoch != 2 {
		t.Errorf("%d Welcomes are listed after epoch %d, expected %d after 2", len(commits.WelcomeEpochs), commits.OverflowWelcomeEpoch, maxWelcomeEpochs)
	}
}
