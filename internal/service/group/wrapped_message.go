package group

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// In a sealed group, the leader encrypts a message that has already waited for one commit again: to the members without
// the stale leaves, and to the surviving devices of stale and evicted users (P8). See journal/wrapped-messages.md.

// wrapStateTable has one grouppb.WrapState, with no key.
const wrapStateTable table = 0x61

// maxWrappedUsers bounds the rows that Apply reads for one wrapped message.
const maxWrappedUsers = 512

// ErrWrapOutdated reports that the group has changed since the leader wrapped a message. It never reaches a device.
var ErrWrapOutdated = errors.New("group: the recipients of the wrapped message are outdated")

// WrapPlan says whom a wrapped message excludes, and whom it must reach besides the other leaves.
type WrapPlan struct {
	Epoch uint64
	// Digest is equal for two plans of a group only if one table serves both.
	Digest [sha256.Size]byte
	// IsPossible is false if no table may be made now, for a reason that can cease.
	IsPossible bool
	// EvictedUsers have no leaf.
	EvictedUsers []string

	staleUsers []string
	deviceKeys [][]byte
}

// isCurrentEpochOpen reports that nothing but stale leaves keeps the current epoch from accepting messages.
func (g *groupState) isCurrentEpochOpen() bool {
	return g.Rebuild == nil && g.FirstMessageEpoch <= g.Epoch
}

// acceptsWraps reports whether the group is sealed, and its current epoch may accept a wrapped message of sender. Once it
// is false for a sealed group, it stays so until the epoch ends.
func (v *View) acceptsWraps(group *groupState, sender string) bool {
	return group.StaleLeafCount > 0 && group.isCurrentEpochOpen() && !v.HasStaleLeaf(group.id, &group.Group, sender) &&
		v.getWrapState(group.id).FirstOpenEpoch <= group.Epoch
}

func (v *View) getWrapState(id ID) *grouppb.WrapState {
	encoded, _ := v.reader.Get(wrapStateTable.buildPrefix(id))
	return decodeRow[grouppb.WrapState](v, encoded)
}

// PlanWrap returns nil unless the group may accept a wrapped message of sender, now or after a repair.
func (v *View) PlanWrap(id ID, sender string) *WrapPlan {
	if group := v.readGroup(id); group != nil && v.acceptsWraps(group, sender) {
		return v.planWrap(group)
	}
	return nil
}

func (v *View) planWrap(group *groupState) *WrapPlan {
	plan := &WrapPlan{Epoch: group.Epoch}
	if group.StaleLeafCount+group.EscrowUserCount > maxWrappedUsers {
		return plan
	}
	// The sequence tells this epoch from one that a restore has lost.
	encoded := binary.BigEndian.AppendUint64(nil, v.getEpochRow(group.id, group.Epoch).GetSequence())
	plan.staleUsers = v.ListStaleUsers(group.id)
	for _, user := range plan.staleUsers {
		var removal *grouppb.Removal
		if group.HasRemovals {
			removal = v.GetRemoval(group.id, user)
		}
		// A leave ends the user's access, unless it came from the revoked device. Only its commit decides that.
		if len(removal.GetLeavingDevices()) > 0 {
			return plan
		}
		minimum := v.GetMinimum(user)
		encoded = binary.BigEndian.AppendUint64(wire.AppendVector(encoded, []byte(user)), minimum.GetRevocationCount())
		if removal.GetIsDeactivated() {
			continue
		} else if !isHeldBySurvivors(v.GetMember(group.id, user), minimum) {
			return plan
		}
		plan.deviceKeys = append(plan.deviceKeys, minimum.GetDeviceKeys()...)
	}
	if group.EscrowUserCount > 0 {
		prefix := escrowUserTable.buildPrefix(group.id)
		v.scanPrefix(prefix, func(key, value []byte) {
			plan.EvictedUsers = append(plan.EvictedUsers, string(key[len(prefix):]))
			plan.deviceKeys = append(plan.deviceKeys, decodeRow[grouppb.Minimum](v, value).DeviceKeys...)
		})
	}
	encoded = wire.AppendVector(encoded, nil) // No user has an empty name.
	plan.Digest, plan.IsPossible = sha256.Sum256(append(encoded, bytes.Join(plan.deviceKeys, nil)...)), true
	return plan
}

// BuildTable takes the epoch of p.
func (p *WrapPlan) BuildTable(epoch *Epoch) (*wrap.Table, error) {
	excludedLeaves := make([]mls.LeafIndex, len(p.staleUsers))
	for index, user := range p.staleUsers {
		var err error
		if excludedLeaves[index], _, err = epoch.Public.Tree().FindLeaf([]byte(user)); err != nil {
			return nil, err
		}
	}
	return wrap.NewTable(epoch.Public, excludedLeaves, p.deviceKeys)
}

// WrapCommand returns the command that appends the wrapped form of a message command. table was built for p.
func (p *WrapPlan) WrapCommand(command []byte, table *wrap.Table) ([]byte, error) {
	_, _, message := new(View).parseMessageCommand(command) // EncodeMessage has built it.
	wrapped, err := table.Encrypt(message.body)
	if err != nil {
		return nil, err
	}
	command, _ = splitHint(command)
	return slices.Concat([]byte{wrappedMessageFormat}, command[1:len(command)-len(message.body)], wrapped.Marshal(), p.Digest[:]), nil
}

// checkWrappedMessage enforces P8 for a command of wrappedMessageFormat, and P7 for the members whom a revoked device's
// commit may have desynchronized.
func (t *transaction) checkWrappedMessage(group *groupState, message *storedRecord, command []byte) error {
	if message.epoch == group.Epoch && group.RevokedCommits == nil && t.acceptsWraps(group, string(message.user)) {
		if plan := t.planWrap(group); plan.IsPossible && bytes.HasSuffix(command, plan.Digest[:]) {
			return nil
		}
	}
	return ErrWrapOutdated
}

// shareWrapTable takes the group's next record, which ends with the wrapped message body. If an earlier record has the
// same table, it returns one that refers to that instead.
func (t *transaction) shareWrapTable(group *groupState, encoded, body []byte) []byte {
	wrapped, state := wrap.Parse(body), t.getWrapState(group.id)
	digest := sha256.Sum256(wrapped.Table)
	if !bytes.Equal(state.TableDigest, digest[:]) {
		state.TableDigest, state.TableSequence = digest[:], group.head+1
		t.saveRow(wrapStateTable.buildPrefix(group.id), state)
		return encoded
	}
	wrapped.Table, wrapped.TableSequence = nil, state.TableSequence
	return slices.Concat(encoded[:len(encoded)-len(body)], wrapped.Marshal())
}

func (t *transaction) applyFenceWraps(id ID, epoch uint64) {
	if state := t.getWrapState(id); t.loadGroup(id) != nil && state.FirstOpenEpoch <= epoch {
		state.FirstOpenEpoch = epoch + 1
		t.saveRow(wrapStateTable.buildPrefix(id), state)
	}
}

// checkWrappableEpoch is checkMessageEpoch for a message that may be wrapped, which it must be if needsWrap is set.
func (v *View) checkWrappableEpoch(group *groupState, message *storedRecord) (needsWrap bool, _ error) {
	if !v.acceptsWraps(group, string(message.user)) {
		return false, group.checkMessageEpoch(message.epoch)
	} else if message.epoch < group.Epoch {
		return false, korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH,
			"a sealed group accepts no message of epoch %d, its epoch is %d", message.epoch, group.Epoch)
	}
	return true, nil
}

// ListRevokedCommitters returns the users whose stale leaves must be replaced before a repair of the group.
func (v *View) ListRevokedCommitters(id ID, row *grouppb.Group) []string {
	isRevoked := map[uint64]bool{}
	for _, chain := range row.GetRevokedCommits().GetChains() {
		isRevoked[chain.UserDigest] = true
	}
	return slices.DeleteFunc(v.ListStaleUsers(id), func(user string) bool { return !isRevoked[hashChainUser(user)] })
}
