package group

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sibling can verify all ciphertexts of an update path, and reports the epochs for which it has. Such a path needs no
// repair when its device is revoked. The sibling may be stolen too, so from then on the path counts as the sibling's.
//
// An honest commit stays unverified, and costs a repair, if:
//
//   - no surviving sibling has followed and reported it before the seal, for example because all were offline;
//   - the sibling was linked, resynced after losing its state, or failed to verify another commit of the user, after
//     that commit;
//   - it refreshed a stale leaf, which matters only if another revocation follows before the members' next updates;
//   - it or a later commit of the device had recovery entries;
//   - another implementation made it.
//
// A sibling with the SDK of 0.3.0 does not check external_pub. The commits that it has verified still get an entry, but
// cost no member of that release a new leaf.
//
// The service keeps one range for each device. It ignores a report that has neither a synchronized epoch nor a
// sibling's latest commit, names a future epoch, or precedes a restore.

// DescribeVerifiedEpochs returns the command for a request of the device deviceKey of user.
func DescribeVerifiedEpochs(user string, deviceKey []byte, request *korvelv1.ReportVerifiedEpochsRequest) *grouppb.VerifiedEpochs {
	return &grouppb.VerifiedEpochs{
		User: user, KeyDigest: xxhash.Sum64(deviceKey),
		FirstEpoch: request.FirstEpoch, LastEpoch: request.LastEpoch, Incarnation: korvelv1.GetIncarnation(request.AfterSequence),
		SynchronizedEpoch: request.SynchronizedEpoch,
	}
}

// coversNewPath reports whether report covers the latest path of another device of member, which may be nil, and the
// sender's stored report does not. So each device causes at most one write for each commit of its siblings.
func coversNewPath(member *grouppb.Member, report *grouppb.VerifiedEpochs) bool {
	storedEpoch := findDeviceCommits(member, report.KeyDigest).GetLastVerifiedEpoch()
	return slices.ContainsFunc(member.GetDeviceCommits(), func(commits *grouppb.DeviceCommits) bool {
		return commits.KeyDigest != report.KeyDigest && commits.PathEpoch > storedEpoch &&
			report.FirstEpoch <= commits.PathEpoch && commits.PathEpoch <= report.LastEpoch
	})
}

// hasUnverifiedWelcome reports that member has joined by a Welcome, and has not shown that it was right.
func hasUnverifiedWelcome(member *grouppb.Member) bool {
	join := getLatestJoin(member)
	return join.Kind == korvelv1.GetJoinResponse_WELCOME && member.LastCommitEpoch <= join.Epoch && member.VerifiedWelcomeEpoch != join.Epoch
}

// IsReportUseful reports whether report would change member, which may be nil.
func IsReportUseful(member *grouppb.Member, report *grouppb.VerifiedEpochs) bool {
	return coversNewPath(member, report) || showsNewLeafHolder(member, report)
}

// isReplacementVerified reports that no device of member depends on the Welcome of its Replacement any more. minimum
// lists them all, because a link waits for the refresh.
func isReplacementVerified(member *grouppb.Member, minimum *grouppb.Minimum, report *grouppb.VerifiedEpochs) bool {
	join := getLatestJoin(member)
	return join.IsReplacement && join.Epoch <= report.SynchronizedEpoch && len(minimum.GetDeviceKeys()) > 0 &&
		minimum.RevocationCount == member.RevocationCount && isHeldBySurvivors(member, minimum)
}

func findDeviceCommits(member *grouppb.Member, keyDigest uint64) *grouppb.DeviceCommits {
	for _, commits := range member.GetDeviceCommits() {
		if commits.KeyDigest == keyDigest {
			return commits
		}
	}
	return nil
}

// IsInHistory reports whether the epochs of report are those of a group that has reached epoch and head.
func IsInHistory(report *grouppb.VerifiedEpochs, epoch, head uint64) bool {
	return max(report.LastEpoch, report.SynchronizedEpoch) <= epoch && report.Incarnation == korvelv1.GetIncarnation(head)
}

func (t *transaction) applyVerifiedEpochs(id ID, report *grouppb.VerifiedEpochs) {
	group, member := t.loadGroup(id), t.GetMember(id, report.User)
	if group == nil || !IsInHistory(report, group.Epoch, group.head) {
		return
	}
	isChanged := addVerifiedEpochs(member, report)
	if showsNewLeafHolder(member, report) {
		addLeafHolder(member, report.KeyDigest)
		if isReplacementVerified(member, t.GetMinimum(report.User), report) {
			member.VerifiedWelcomeEpoch = getLatestJoin(member).Epoch
		}
		isChanged = true
	}
	if isChanged {
		t.saveRow(memberTable.buildNameKey(id, report.User), member)
	}
}

func addVerifiedEpochs(member *grouppb.Member, report *grouppb.VerifiedEpochs) (isChanged bool) {
	if !coversNewPath(member, report) {
		return false
	}
	commits := findDeviceCommits(member, report.KeyDigest)
	if commits == nil {
		commits = &grouppb.DeviceCommits{KeyDigest: report.KeyDigest}
		member.DeviceCommits = append(member.DeviceCommits, commits)
	}
	commits.FirstVerifiedEpoch, commits.LastVerifiedEpoch = report.FirstEpoch, report.LastEpoch
	commits.OmitsExternalKey = report.OmitsExternalKey
	return true
}

// findVerifier returns the index of the element of survivors that has verified the most paths of revoked, or -1.
func findVerifier(revoked *grouppb.DeviceCommits, survivors []*grouppb.DeviceCommits) (verifierIndex int) {
	verifierIndex = -1
	for index, survivor := range survivors {
		if survivor.FirstVerifiedEpoch <= revoked.PathEpoch && revoked.PathEpoch <= survivor.LastVerifiedEpoch &&
			(verifierIndex < 0 || survivor.FirstVerifiedEpoch < survivors[verifierIndex].FirstVerifiedEpoch) {
			verifierIndex = index
		}
	}
	return verifierIndex
}

// transferVerifiedPaths moves the paths of revoked to their verifier in survivors, and returns the other commits.
func transferVerifiedPaths(revoked *grouppb.DeviceCommits, survivors []*grouppb.DeviceCommits) (unverified *grouppb.DeviceCommits) {
	verifierIndex := findVerifier(revoked, survivors)
	if revoked.PathEpoch == 0 || verifierIndex < 0 {
		return revoked
	}
	verifier := survivors[verifierIndex]
	verified := &grouppb.DeviceCommits{FirstPathEpoch: max(revoked.FirstPathEpoch, verifier.FirstVerifiedEpoch), PathEpoch: revoked.PathEpoch}
	if verified.UserDigest = revoked.UserDigest; revoked.UnchainedEpoch >= verified.FirstPathEpoch {
		verified.UnchainedEpoch = revoked.UnchainedEpoch
	}
	survivors[verifierIndex] = mergeDeviceCommits(verifier, verified)
	unverified = revoked.CloneVT()
	unverified.PathEpoch = 0
	if verified.FirstPathEpoch > revoked.FirstPathEpoch {
		unverified.PathEpoch = verified.FirstPathEpoch - 1
	}
	unverified.PathEpoch = max(unverified.PathEpoch, revoked.EntryEpoch)
	unverified.UnchainedEpoch = min(unverified.UnchainedEpoch, unverified.PathEpoch)
	return unverified
}
