package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A shard stores one minimum revocation count for each user, which never falls. A group is sealed
// while one of its leaves is below its user's minimum (P8). Only a commit that replaces or removes
// the leaf ends that, and such a commit also closes all earlier epochs to messages (I4). So a message
// that a seal has refused is never accepted later. See journal/seal.md.

// IsSealed reports whether the group whose row is given accepts no message until its next commit.
func IsSealed(row *grouppb.Group) bool {
	return row.GetStaleLeafCount() > 0 || row.GetFirstMessageEpoch() > row.GetEpoch()
}

// GetMinimum returns nil if the shard knows no revocation of user.
func (v *View) GetMinimum(user string) *grouppb.Minimum {
	return getRow[grouppb.Minimum](v, buildMinimumKey(user))
}

// ListStaleUsers returns the users whose leaves seal a group.
func (v *View) ListStaleUsers(id ID) (users []string) {
	prefix := staleLeafTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, _ []byte) { users = append(users, string(key[len(prefix):])) })
	return users
}

// HasStaleLeaf reports whether the leaf of user seals the group whose row is given.
func (v *View) HasStaleLeaf(id ID, row *grouppb.Group, user string) (found bool) {
	if row.GetStaleLeafCount() > 0 {
		_, found = v.reader.Get(staleLeafTable.buildNameKey(id, user))
	}
	return found
}

// RaisesMinimum reports whether seal is newer than minimum, which may be nil. While the revocation count stays, an
// account only gains devices.
func RaisesMinimum(seal *servicepb.SealRequest, minimum *grouppb.Minimum) bool {
	return minimum == nil || minimum.RevocationCount < seal.RevocationCount ||
		minimum.RevocationCount == seal.RevocationCount &&
			(len(minimum.DeviceKeys) < len(seal.DeviceKeys) || len(seal.ApprovedKeys) > 0 || len(minimum.EscrowKey) < len(seal.EscrowKey))
}

// mergeSeal returns the minimum that follows a seal for which RaisesMinimum holds. An approved key stays until the next
// revocation, because a seal that lacks it may be the older one.
func mergeSeal(seal *servicepb.SealRequest, minimum *grouppb.Minimum) *grouppb.Minimum {
	merged := &grouppb.Minimum{RevocationCount: seal.RevocationCount, DeviceKeys: seal.DeviceKeys, EscrowKey: seal.EscrowKey}
	if minimum != nil && minimum.RevocationCount == seal.RevocationCount {
		merged.ApprovedKeys = excludeKeys(minimum.ApprovedKeys, seal.ApprovedKeys)
		if len(minimum.DeviceKeys) >= len(seal.DeviceKeys) {
			merged.DeviceKeys = minimum.DeviceKeys
		}
		if len(seal.EscrowKey) == 0 {
			merged.EscrowKey = minimum.EscrowKey
		}
	}
	approvedKeys := excludeKeys(slices.Concat(merged.ApprovedKeys, seal.ApprovedKeys), merged.DeviceKeys)
	excessCount := min(len(approvedKeys), len(approvedKeys)+len(merged.DeviceKeys)-korvelv1.MaxDevices)
	merged.ApprovedKeys = approvedKeys[max(0, excessCount):]
	return merged
}

func excludeKeys(keys, excludedKeys [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return findKey(excludedKeys, key) >= 0 })
}

// applySeal is idempotent, and the result does not depend on the order of one user's seals. It skips
// a group in which the user has no row yet, because changeMember consults the minimum too.
func (t *transaction) applySeal(command *servicepb.SealRequest) {
	minimum := t.GetMinimum(command.User)
	mayBeListed := minimum != nil
	if RaisesMinimum(command, minimum) {
		minimum = mergeSeal(command, minimum)
		t.saveRow(buildMinimumKey(command.User), minimum)
	}
	for _, groupID := range command.GroupIds {
		id, _ := ParseID(groupID) // The leader has checked the length.
		if member, group := t.GetMember(id, command.User), t.loadGroup(id); member != nil && group != nil {
			if markUnlistedDevices(group, member, minimum) {
				t.saveRow(memberTable.buildNameKey(id, command.User), member)
			}
			t.enforceMinimum(group, command.User, member, minimum, mayBeListed)
			t.saveGroup(group)
		}
	}
}

// enforceMinimum updates what depends on both member and minimum, which may be nil. The caller saves group.
// mayBeListed is false if the user had no minimum before this command, which saves a read of the stale leaves.
func (t *transaction) enforceMinimum(
	group *groupState, user string, member *grouppb.Member, minimum *grouppb.Minimum, mayBeListed bool,
) {
	isStale := member.State == korvelv1.Membership_MEMBER && member.RevocationCount < minimum.GetRevocationCount()
	switch wasStale := mayBeListed && t.HasStaleLeaf(group.id, &group.Group, user); {
	case isStale && !wasStale:
		t.store.Set(staleLeafTable.buildNameKey(group.id, user), nil)
		group.StaleLeafCount++
	case wasStale && !isStale:
		t.store.Delete(staleLeafTable.buildNameKey(group.id, user))
		group.StaleLeafCount--
	}
	if !member.IsReinstated {
		t.updateEscrowUser(group, user, member, minimum)
	}
}

func (t *transaction) applySealBudget(id ID, command *grouppb.SealBudget) {
	if member := t.GetMember(id, command.User); member != nil {
		member.SealBudgetFullUnixMs = command.FullUnixMs
		t.saveRow(memberTable.buildNameKey(id, command.User), member)
	}
}
