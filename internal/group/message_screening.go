package group

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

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
		return newRebuildError(g.Rebuild)
	case IsSealed(&g.Group):
		return korvelv1.Errorf(korvelv1.Error_GROUP_SEALED, "the group accepts no message until a commit ends epoch %d", g.Epoch)
	case epoch < g.getFirstOpenEpoch():
		return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "epoch %d accepts no more messages, the group's epoch is %d", epoch, g.Epoch)
	}
	return nil
}

// NeedsScreening is false if the cache shows that the group accepts the epoch of a message command.
// It does not block, and may be called during Apply.
func (m *Machine) NeedsScreening(command []byte) bool {
	id, _, message := new(View).parseMessageCommand(command) // EncodeMessage has built it.
	if !m.cacheMutex.TryLock() {
		return true
	}
	defer m.cacheMutex.Unlock()
	return m.needsScreening(id, message.epoch)
}

// ConfirmScreening is NeedsScreening for a caller that can wait until Apply has finished one command.
func (m *Machine) ConfirmScreening(command []byte) bool {
	id, _, message := new(View).parseMessageCommand(command)
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	return m.needsScreening(id, message.epoch)
}

func (m *Machine) needsScreening(id ID, epoch uint64) bool {
	group, found := m.groups.Peek(id)
	return !found || group.checkMessageEpoch(epoch) != nil || group.EscrowUserCount > 0 && epoch != group.LastEscrowEpoch
}

// Screening is the outcome for a message that is not refused. If it is zero, the leader proposes the message.
type Screening struct {
	// CopySequence is that of an accepted copy of the message.
	CopySequence uint64
	// NeedsEscrow means that evicted users could not read the message.
	NeedsEscrow bool
}

// ScreenMessage returns only final refusals, which are therefore right even on a deposed leader.
func (v *View) ScreenMessage(command []byte) (Screening, error) {
	id, cursor, message := v.parseMessageCommand(command)
	group := v.readGroupRow(id)
	if group == nil || message.epoch > group.Epoch {
		return Screening{}, nil
	}
	refusal := group.checkMessageEpoch(message.epoch)
	if refusal == nil && (group.EscrowUserCount == 0 || v.hasEscrow(group, message.epoch)) || cursor > v.GetPosition(id).Head {
		return Screening{}, nil
	}
	// A retry whose first reply was lost must get its sequence, or the sender would encrypt it again.
	if copySequence, _, err := v.AdvanceMessageCursor(command); copySequence != 0 || err != nil {
		return Screening{CopySequence: copySequence}, err
	}
	if user := string(message.user); v.GetMember(id, user).GetState() != korvelv1.Membership_MEMBER {
		if refusal == nil {
			return Screening{}, nil
		}
		return Screening{}, NewNotMemberError(id, user)
	}
	return Screening{NeedsEscrow: refusal == nil}, refusal
}
