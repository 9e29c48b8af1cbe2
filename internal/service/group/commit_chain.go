package group

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/service/group/grouppb"
)

// Each epoch's row links to an earlier commit of the same user. So the recovery keys of a device's commits are found
// without a list that grows, and expire with those rows. A commit of release 0.3.0 has no link: it is unchained.

// maxRevokedChains keeps the group's row within the size of a hint.
const maxRevokedChains = 1024

// hashChainUser is never zero.
func hashChainUser(user string) uint64 { return xxhash.Sum64String(user) | 1 }

// getChainHead returns the epoch from which the links reach every commit of member.DeviceCommits.
func getChainHead(member *grouppb.Member) (headEpoch uint64) {
	for _, commits := range member.GetDeviceCommits() {
		headEpoch = max(headEpoch, commits.PathEpoch)
	}
	return headEpoch
}

func isChained(commits *grouppb.DeviceCommits) bool {
	return commits.GetUserDigest() != 0 || len(commits.GetChains()) > 0
}

// getUnchainedEpoch returns the latest of commits for which members need new leaves, or zero.
func getUnchainedEpoch(commits *grouppb.DeviceCommits) uint64 {
	if isChained(commits) {
		return commits.UnchainedEpoch
	}
	return commits.GetPathEpoch()
}

// addRevokedCommits takes the unverified commits of one device, whose latest commit of any kind started headEpoch.
func addRevokedCommits(group *groupState, unverified *grouppb.DeviceCommits, headEpoch uint64) {
	revoked := mergeDeviceCommits(group.RevokedCommits, unverified)
	group.RevokedCommits, revoked.UserDigest, revoked.EntryEpoch = revoked, 0, 0
	if unverified.PathEpoch > getUnchainedEpoch(unverified) {
		appendChain(group, unverified, headEpoch)
	}
}

// addUnverifiedExternalKeys takes the commits of a revoked device that a sibling of 0.3.0 has verified. After a wrong
// external_pub, members keep the key before that commit, and need an entry for it if a second thief desynchronizes them.
func addUnverifiedExternalKeys(group *groupState, commits *grouppb.DeviceCommits) {
	if commits.PathEpoch <= getUnchainedEpoch(commits) {
		return
	}
	revoked := mergeDeviceCommits(group.RevokedCommits, &grouppb.DeviceCommits{UserDigest: commits.UserDigest})
	group.RevokedCommits, revoked.UserDigest = revoked, 0
	revoked.FirstPathEpoch = min(cmp.Or(revoked.FirstPathEpoch, commits.FirstPathEpoch), commits.FirstPathEpoch)
	revoked.ExternalKeyEpoch = max(revoked.ExternalKeyEpoch, commits.PathEpoch)
	appendChain(group, commits, commits.PathEpoch)
}

// appendChain modifies group.RevokedCommits, of which the caller has made a copy.
func appendChain(group *groupState, commits *grouppb.DeviceCommits, headEpoch uint64) {
	revoked := group.RevokedCommits
	if len(revoked.Chains) == maxRevokedChains {
		revoked.UnchainedEpoch = max(revoked.UnchainedEpoch, commits.PathEpoch)
		return
	}
	revoked.Chains = append(revoked.Chains, &grouppb.CommitChain{
		UserDigest: commits.UserDigest, HeadEpoch: headEpoch,
		FirstEpoch: max(commits.FirstPathEpoch, commits.UnchainedEpoch+1), LastEpoch: commits.PathEpoch,
	})
	revoked.HasEntries = false
	group.RecoveryVersion++
}

// visitChain calls visit with the epoch that each commit of chain started, latest first. Each row that it reads takes one
// of rowBudget. If that does not suffice, it returns the latest epoch that it may have omitted.
func (v *View) visitChain(id ID, chain *grouppb.CommitChain, rowBudget *int, visit func(epoch uint64)) (omittedEpoch uint64) {
	for epoch := chain.HeadEpoch; epoch >= max(chain.FirstEpoch, 1); *rowBudget-- {
		if *rowBudget <= 0 {
			return min(epoch, chain.LastEpoch)
		}
		row := v.getEpochRow(id, epoch)
		if row == nil { // No member can replay an expired commit.
			return 0
		} else if epoch <= chain.LastEpoch {
			visit(epoch)
		}
		epoch = row.PreviousCommitEpoch
	}
	return 0
}
