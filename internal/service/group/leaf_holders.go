package group

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A thief can give its user's leaf keys that a sibling cannot derive: by a commit, an Update or a KeyPackage. That sibling then
// reads nothing until the refresh. So a message passes a stale leaf only if each surviving device holds its keys (P7).

// resetLeafHolders follows each change of the leaf of member. Every device of an imported user starts with its leaves.
func (t *transaction) resetLeafHolders(member *grouppb.Member) {
	if t.store.GetCommandVersion() >= shard.Version4 && !t.isImport {
		member.LeafHolders = &grouppb.LeafHolders{}
	}
}

// recordCommittingHolder precedes addDeviceCommit.
func (t *transaction) recordCommittingHolder(member *grouppb.Member, commit *grouppb.DeviceCommits) {
	if !commit.LacksPath {
		t.resetLeafHolders(member)
	}
	addLeafHolder(member, commit.KeyDigest)
}

func lacksLeafHolder(member *grouppb.Member, keyDigest uint64) bool {
	holders := member.GetLeafHolders()
	return holders != nil && len(holders.KeyDigests) < korvelv1.MaxDevices && !slices.Contains(holders.KeyDigests, keyDigest)
}

func addLeafHolder(member *grouppb.Member, keyDigest uint64) {
	if lacksLeafHolder(member, keyDigest) {
		member.LeafHolders.KeyDigests = append(member.LeafHolders.KeyDigests, keyDigest)
	}
}

// showsNewLeafHolder reports whether the sender of report has followed the latest change of the leaf of member, which
// may be nil, and is not listed yet.
func showsNewLeafHolder(member *grouppb.Member, report *grouppb.VerifiedEpochs) bool {
	return lacksLeafHolder(member, report.KeyDigest) && len(member.Joins) > 0 &&
		max(getLatestJoin(member).Epoch, member.LastCommitEpoch) <= max(report.LastEpoch, report.SynchronizedEpoch)
}

// isHeldBySurvivors is true for a leaf of release 0.3.0. A group wraps only if each device has connected since that
// release, and one that finds its leaf hijacked replaces it.
func isHeldBySurvivors(member *grouppb.Member, minimum *grouppb.Minimum) bool {
	holders := member.GetLeafHolders()
	return holders == nil || !slices.ContainsFunc(minimum.GetDeviceKeys(), func(key []byte) bool {
		return !slices.Contains(holders.KeyDigests, xxhash.Sum64(key))
	})
}
