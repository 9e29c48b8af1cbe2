package group

import (
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The leader screens each message against applied state, so that a ciphertext which a revoked device
// can decrypt reaches no Raft log. Apply repeats the checks for a message that races a seal or a commit.

// getFirstOpenEpoch returns the oldest epoch whose messages the group may still accept (I4).
func (g *groupState) getFirstOpenEpoch() uint64 {
	return max(g.FirstMessageEpoch, g.Epoch-min(g.Epoch, korvelv1.MessageEpochWindow))
}

// checkMessageEpoch enforces I4 and P8 for an epoch that has started. A refused epoch is never accepted later.
func (g *groupState) checkMessageEpoch(epoch uint64) error {
	switch {
	case g.Rebuild != nil:
		return NewRebuildError(g.Rebuild)
	case IsSealed(&g.Group):
		return korvelv1.Errorf(korvelv1.Error_GROUP_SEALED, "the group accepts no message until a commit ends epoch %d", g.Epoch)
	case epoch < g.getFirstOpenEpoch():
		return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "epoch %d accepts no more messages, the group's epoch is %d",
			epoch, g.Epoch)
	}
	return nil
}

// TryScreenInCache returns the command to propose, which replaces command, if the cache shows that the group
// accepts a message's sender and epoch. Otherwise it returns nil. It does not block, and may be called during Apply.
func (m *Machine) TryScreenInCache(command []byte) []byte {
	if !m.cacheMutex.TryLock() {
		return nil
	}
	return m.screenAndUnlock(command, func() bool { return false })
}

// ScreenInCache is TryScreenInCache for a caller that can wait until Apply has finished one command. If the
// cache lacks only the sender, it calls isMember, which reads the applied state.
func (m *Machine) ScreenInCache(command []byte, isMember func() bool) []byte {
	m.cacheMutex.Lock()
	return m.screenAndUnlock(command, isMember)
}

func (m *Machine) screenAndUnlock(command []byte, isMember func() bool) []byte {
	id, _, message := new(View).parseMessageCommand(command) // EncodeMessage has built it.
	group := m.groups.peekGroup(id)
	if group == nil || message.epoch > group.Epoch || group.RevokedCommits != nil ||
		group.checkMessageEpoch(message.epoch) != nil || group.EscrowUserCount > 0 || group.PartialRebuild != nil {
		m.cacheMutex.Unlock()
		return nil
	}
	hint, hasSender := group.encodeHint(make([]byte, 0, typicalHintBytes), m.groups.appliedIndex), group.hasSender(message.user)
	m.cacheMutex.Unlock()
	if !hasSender && !isMember() {
		return nil
	}
	return attachHint(command, hint)
}

// Screening is the outcome for a message that is not refused.
type Screening struct {
	// Command replaces the screened command. The leader proposes it unless another field is set.
	Command []byte
	// CopySequence is that of an accepted copy of the message.
	CopySequence uint64
	// EscrowUsers, if not nil, could not read the message.
	EscrowUsers *grouppb.PendingDeposit
	// IsAhead means that the view lacks the message's epoch or cursor, so nothing was checked.
	IsAhead bool
	// Wrap, if not nil, must be applied to Command.
	Wrap *WrapPlan
}

// SenderAbilities are the refusals that a sender handles, and whether it accepts a wrap, which needs the first two.
type SenderAbilities struct{ CanDeposit, CanRepair, CanUpdateKeys, CanWrap bool }

// ScreenMessage returns only refusals that are final, and therefore right even on a deposed leader, or REPAIR_REQUIRED.
func (v *View) ScreenMessage(command []byte, sender SenderAbilities) (Screening, error) {
	id, cursor, message := v.parseMessageCommand(command)
	group := v.readGroup(id)
	if group == nil || message.epoch > group.Epoch {
		return Screening{Command: command, IsAhead: true}, nil
	}
	refusal, needsWrap := group.checkMessageEpoch(message.epoch), false
	isMember, canDeposit := v.HasLeaf(id, string(message.user)), sender.CanDeposit
	if sender.CanWrap && isMember && refusal != nil {
		if cursor > group.head { // Apply would refuse it unwrapped.
			return Screening{Command: command, IsAhead: true}, nil
		}
		needsWrap, refusal = v.checkWrappableEpoch(group, &message)
	}
	if rebuild := GetPendingRebuild(&group.Group, sender.CanUpdateKeys); refusal == nil && rebuild != nil {
		if cursor > group.head { // Apply does not repeat this check.
			return Screening{Command: command, IsAhead: true}, nil
		}
		refusal = NewRebuildError(rebuild)
	}
	if refusal == nil && isMember && sender.CanRepair && group.RevokedCommits != nil {
		refusal = newRepairError(group.RevokedCommits)
	}
	needsDeposit := v.needsDeposit(group, message.epoch) && (canDeposit || !v.hasPendingDeposit(id, message.epoch))
	if canDeposit && group.EscrowUserCount > 0 && !needsDeposit {
		needsDeposit = v.needsSenderDeposit(group, message.epoch, Depositor{string(message.user), message.deviceDigest}.Encode())
		if needsDeposit && cursor > group.head { // Apply does not repeat this check.
			return Screening{Command: command, IsAhead: true}, nil
		}
	}
	if refusal == nil && !needsDeposit && needsWrap {
		return Screening{Command: command, Wrap: v.planWrap(group)}, nil
	} else if refusal == nil && !needsDeposit || cursor > group.head {
		if refusal == nil && isMember {
			command = attachHint(command, group.encodeHint(nil, v.reader.GetAppliedIndex()))
		}
		return Screening{Command: command}, nil
	}
	// A retry whose first reply was lost must get its sequence, or the sender would encrypt it again.
	if copySequence, _, err := v.AdvanceMessageCursor(command); copySequence != 0 || err != nil {
		return Screening{CopySequence: copySequence}, err
	}
	if !isMember {
		if refusal == nil {
			return Screening{Command: command}, nil
		}
		return Screening{}, NewNotMemberError(id, string(message.user))
	}
	if refusal != nil {
		return Screening{}, refusal
	}
	return Screening{Command: command, EscrowUsers: v.ListEscrowUsers(id, message.epoch)}, nil
}
