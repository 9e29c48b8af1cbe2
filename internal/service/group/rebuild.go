package group

import (
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A restored group accepts no message until a member has rebuilt it. The service does not trust that member:
// a rebuild adds no user, and ends only when each removed user has lost the leaf (P9) and each other user
// has joined again or is evicted (P7). See journal/restore.md.

// admitDuringRebuild refuses a commit that gives a leaf to a user who is not a member. A removed user's leaf
// that commit takes out of the tree leaves Rebuild.RemovedUsers.
func (t *transaction) admitDuringRebuild(group *groupState, commit *grouppb.Commit) error {
	remaining := slices.Clone(group.Rebuild.RemovedUsers)
	for _, change := range commit.Changes {
		index := slices.Index(remaining, change.User)
		switch hasLeaf := change.State == korvelv1.Membership_MEMBER; {
		case hasLeaf && !t.isEntitled(group, change.User):
			refusal := korvelv1.Errorf(korvelv1.Error_REBUILD_REQUIRED,
				"user %q is not a member, and can be added once the restored group is rebuilt", change.User)
			refusal.User = change.User
			return refusal
		case index < 0:
			continue
		case !t.GetMember(group.id, change.User).GetIsReinstated():
			change.State = korvelv1.Membership_REMOVED
			if t.store.GetCommandVersion() >= shard.Version3 {
				t.repeatedRemovals = append(t.repeatedRemovals, change.User)
			}
		case !hasLeaf: // The user keeps the right to rejoin.
			change.State, change.IsReinstated, change.IsRemovedByMember = korvelv1.Membership_EVICTED, true, false
		}
		remaining = slices.Delete(remaining, index, index+1)
	}
	group.Rebuild.RemovedUsers = remaining
	return nil
}

// HasJoinedAfter reports whether member has a join after sequence. Every device of the user can follow that
// without the secrets of an earlier epoch.
func HasJoinedAfter(member *grouppb.Member, sequence uint64) bool {
	return member.Joins[len(member.Joins)-1].Sequence > sequence
}

// ListSkippedUsers returns the users who have a leaf, but no join after the RESTORE record at restoreSequence.
func (v *View) ListSkippedUsers(id ID, restoreSequence uint64) (users []string) {
	v.visitMembers(id, func(user string, member *grouppb.Member) {
		if !HasJoinedAfter(member, restoreSequence) {
			users = append(users, user)
		}
	})
	return users
}

// GetPendingRebuild returns nil, or the rebuild that must precede a device's messages. A device that reads no key update
// would gain nothing by waiting for one.
func GetPendingRebuild(row *grouppb.Group, canUpdateKeys bool) *grouppb.Rebuild {
	if row.GetRebuild() == nil && canUpdateKeys {
		return row.GetPartialRebuild()
	}
	return row.GetRebuild()
}

// applyFinishRebuild opens the next epoch to messages. The current one may have refused some, and that is final.
func (t *transaction) applyFinishRebuild(id ID, restoreSequence uint64) error {
	group := t.loadGroup(id)
	if group == nil {
		return nil
	}
	rebuild := GetPendingRebuild(&group.Group, true)
	if rebuild == nil || rebuild.RestoreSequence != restoreSequence {
		return nil
	}
	if len(rebuild.RemovedUsers) > 0 || len(t.ListSkippedUsers(id, restoreSequence)) > 0 {
		return NewRebuildError(rebuild)
	}
	if t.store.GetCommandVersion() < shard.Version4 || t.FindKeyUpdate(id) == nil {
		group.PartialRebuild = nil
	} else if group.Rebuild != nil {
		group.PartialRebuild = rebuild
	} else {
		return nil
	}
	group.Rebuild, group.FirstMessageEpoch = nil, max(group.FirstMessageEpoch, group.Epoch)
	if t.rulesVersion > 0 {
		group.FirstMessageEpoch = group.Epoch + 1
	}
	t.saveGroup(group)
	return nil
}

// NewRebuildError refuses a request that must wait for rebuild.
func NewRebuildError(rebuild *grouppb.Rebuild) error {
	return korvelv1.Errorf(korvelv1.Error_REBUILD_REQUIRED,
		"the group was restored to epoch %d and is not rebuilt; %d removed users have a leaf",
		rebuild.Epoch, len(rebuild.RemovedUsers))
}
