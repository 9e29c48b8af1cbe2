package group

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A commit's path secrets or Welcome can be wrong for some members only, and no other member can tell. So once its
// device is revoked, the SDK sends no message until every member who has not shown that it followed has a recovery entry,
// has joined again or is evicted (P7). verified_epochs.go exempts most paths. See journal/group-repair.md.

// maxWelcomeEpochs bounds DeviceCommits.welcome_epochs. Beyond it, every member with an unused Welcome may need a new
// leaf. A merge of commits of release 0.3.0 alone keeps that release's bound.
const maxWelcomeEpochs, maxUnchainedWelcomeEpochs = 128, 16

// partialSealRulesVersion is the first rules version in which a refresh marks the devices that the minimum lacks.
const partialSealRulesVersion = 5

// newRepairError returns a refusal that is not final: the same message may be accepted after the repair.
func newRepairError(revoked *grouppb.DeviceCommits) error {
	return korvelv1.Errorf(korvelv1.Error_REPAIR_REQUIRED, "a revoked device started epoch %d, which members may be unable to follow",
		slices.Max(append([]uint64{revoked.PathEpoch, revoked.ExternalKeyEpoch}, revoked.WelcomeEpochs...)))
}

// SetCommitter records that deviceKey has submitted h. member is the row of its user in the epoch of h.
func (a *Admission) SetCommitter(h *Handshake, deviceKey []byte, member *grouppb.Member) {
	commit := &grouppb.DeviceCommits{
		KeyDigest: xxhash.Sum64(deviceKey), FirstPathEpoch: h.Epoch + 1, PathEpoch: h.Epoch + 1, LacksPath: h.newLeaf == nil,
		UserDigest: hashChainUser(h.User),
	}
	if h.request.KeyTable != nil {
		commit.EntryEpoch = h.Epoch + 1
	}
	if len(h.request.Welcome) > 0 {
		commit.WelcomeEpochs = []uint64{h.Epoch + 1}
	}
	next := a.Command.Next
	next.Committer, next.CommitterKeyDigest, next.PreviousCommitEpoch = h.User, commit.KeyDigest, getChainHead(member)
	a.Command.DeviceCommit = commit
}

// mergeDeviceCommits returns a copy of stored, which may be nil, with the commits of added.
func mergeDeviceCommits(stored, added *grouppb.DeviceCommits) *grouppb.DeviceCommits {
	merged := cmp.Or(stored.CloneVT(), &grouppb.DeviceCommits{})
	maxWelcomeCount := maxUnchainedWelcomeEpochs
	if isChained(merged) || isChained(added) || len(merged.WelcomeEpochs) > maxWelcomeCount {
		maxWelcomeCount = maxWelcomeEpochs
	}
	if isChained(merged) || isChained(added) {
		merged.UnchainedEpoch = max(getUnchainedEpoch(merged), getUnchainedEpoch(added))
		merged.UserDigest, merged.EntryEpoch = cmp.Or(merged.UserDigest, added.UserDigest), max(merged.EntryEpoch, added.EntryEpoch)
	}
	if added.PathEpoch != 0 {
		merged.FirstPathEpoch = min(cmp.Or(merged.FirstPathEpoch, added.FirstPathEpoch), added.FirstPathEpoch)
		merged.PathEpoch = max(merged.PathEpoch, added.PathEpoch)
	}
	epochs := append(merged.WelcomeEpochs, added.WelcomeEpochs...)
	slices.Sort(epochs)
	merged.OverflowWelcomeEpoch = max(merged.OverflowWelcomeEpoch, added.OverflowWelcomeEpoch)
	for ; len(epochs) > maxWelcomeCount; epochs = epochs[1:] {
		merged.OverflowWelcomeEpoch = max(merged.OverflowWelcomeEpoch, epochs[0])
	}
	merged.WelcomeEpochs = epochs
	return merged
}

// addDeviceCommit records commit, which has started group.Epoch, in the row of its sender.
func addDeviceCommit(group *groupState, member *grouppb.Member, commit *grouppb.DeviceCommits) {
	// A Welcome can omit the keys of the leaf's ancestors, and only a path replaces them.
	if commit.PathEpoch != 0 && !commit.LacksPath {
		member.LastCommitEpoch = group.Epoch
	}
	commit.LacksPath = false
	for index, stored := range member.DeviceCommits {
		if stored.KeyDigest == commit.KeyDigest {
			member.DeviceCommits[index] = mergeDeviceCommits(stored, commit)
			return
		}
	}
	member.DeviceCommits = append(member.DeviceCommits, commit)
}

// recordUnchangedCommitter is addDeviceCommit for a commit that has no MemberChange for its sender.
func (t *transaction) recordUnchangedCommitter(group *groupState, user string, commit *grouppb.DeviceCommits) {
	member := t.GetMember(group.id, user)
	t.recordCommittingHolder(member, commit)
	addDeviceCommit(group, member, commit)
	if t.HasStaleLeaf(group.id, &group.Group, user) { // The commit was admitted before the seal.
		markUnlistedDevices(group, member, t.GetMinimum(user))
	}
	t.saveRow(memberTable.buildNameKey(group.id, user), member)
}

// recordProposers takes the users whose Updates a commit has covered. Like its sender, they have followed each earlier one.
func (t *transaction) recordProposers(group *groupState, users []string) {
	for _, user := range users {
		member := t.GetMember(group.id, user)
		member.LastCommitEpoch = group.Epoch
		t.resetLeafHolders(member)
		t.saveRow(memberTable.buildNameKey(group.id, user), member)
	}
}

// markUnlistedDevices takes the devices of member that minimum lacks as revoked. The caller saves group, and
// member if it has changed.
func markUnlistedDevices(group *groupState, member *grouppb.Member, minimum *grouppb.Minimum) (isChanged bool) {
	return markRevokedCommits(group, member, func(keyDigest uint64) bool {
		return !slices.ContainsFunc(minimum.GetDeviceKeys(), func(key []byte) bool { return xxhash.Sum64(key) == keyDigest })
	})
}

func markRevokedCommits(group *groupState, member *grouppb.Member, isRevoked func(keyDigest uint64) bool) (isChanged bool) {
	var revoked []*grouppb.DeviceCommits
	member.DeviceCommits = slices.DeleteFunc(member.DeviceCommits, func(commits *grouppb.DeviceCommits) bool {
		if !isRevoked(commits.KeyDigest) {
			return false
		}
		revoked = append(revoked, commits)
		return true
	})
	for _, commits := range revoked {
		if index := findVerifier(commits, member.DeviceCommits); index >= 0 && member.DeviceCommits[index].OmitsExternalKey {
			addUnverifiedExternalKeys(group, commits)
		}
		unverified := transferVerifiedPaths(commits, member.DeviceCommits)
		if unverified.PathEpoch != 0 || len(unverified.WelcomeEpochs) > 0 {
			addRevokedCommits(group, unverified, commits.PathEpoch)
		}
	}
	return len(revoked) > 0
}

// mayBeDesynchronized reports whether member, who has a leaf, depends on one of revoked, which may be nil.
func mayBeDesynchronized(member *grouppb.Member, revoked *grouppb.DeviceCommits) bool {
	join := member.Joins[len(member.Joins)-1]
	return revoked.GetPathEpoch() > 0 && max(join.Epoch, member.LastCommitEpoch) <= revoked.PathEpoch ||
		hasUnverifiedWelcome(member) && (join.Epoch <= revoked.GetOverflowWelcomeEpoch() || slices.Contains(revoked.GetWelcomeEpochs(), join.Epoch))
}

func (t *transaction) applyFinishRepair(id ID, repaired *grouppb.DeviceCommits) {
	group := t.loadGroup(id)
	if group == nil || group.RevokedCommits == nil {
		return
	}
	if proto.Equal(group.RevokedCommits, repaired) {
		group.RevokedCommits = nil
		t.saveGroup(group)
	}
}
