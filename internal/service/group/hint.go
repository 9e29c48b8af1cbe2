package group

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
)

// A hint is what the leader has read to admit a command, so that no replica reads the store to apply it.
// It may state that the sender was a member at or after a head. For a group that replicas are unlikely to have
// cached, it adds a log index and the group's row at that head, which dates from that index or later.
// A replica uses a statement only if it can prove it current, so a hint never affects a result.
// See journal/message-hints.md.

const (
	typicalHintBytes = 48
	hintLengthBytes  = 2
)

// encodeHint requires that g includes every entry up to appliedIndex.
func (g *groupState) encodeHint(buffer []byte, appliedIndex uint64) []byte {
	buffer = binary.AppendUvarint(buffer, g.head)
	if len(g.fingerprints) > 0 { // Every replica has cached g for a recent record.
		return buffer
	}
	row, _ := g.MarshalVT() // The row has no field that can fail.
	return append(binary.AppendUvarint(buffer, appliedIndex), row...)
}

// attachHint takes ownership of a message command that has no hint. Its sender must have been verified.
func attachHint(command, hint []byte) []byte {
	command[0] = hintedMessageFormat
	return binary.BigEndian.AppendUint16(append(command, hint...), uint16(len(hint)))
}

// CopyWithoutHint returns a proposed message command in the form in which it can be screened again.
func CopyWithoutHint(command []byte) []byte {
	message, _ := splitHint(command)
	return append([]byte{messageCommandFormat}, message[1:]...)
}

func splitHint(command []byte) (message, hint []byte) {
	if command[0] == wrappedMessageFormat {
		return slices.Clip(command[:len(command)-sha256.Size]), nil
	} else if command[0] != hintedMessageFormat {
		return command, nil
	}
	end := len(command) - hintLengthBytes
	start := end - int(binary.BigEndian.Uint16(command[end:]))
	return slices.Clip(command[:start]), command[start:end]
}

// loadHintedGroup is loadGroup for a command of sender, which may be empty.
func (t *transaction) loadHintedGroup(id ID, sender, hint []byte) *groupState {
	head, headBytes := binary.Uvarint(hint)
	appliedIndex, indexBytes := binary.Uvarint(hint[headBytes:])
	group := t.machine.groups.getGroup(id)
	found := group != nil
	if !found && appliedIndex > t.machine.groups.evictedIndex {
		group = newGroupState(id)
		group.head = head
		t.unmarshalRow(&group.Group, hint[headBytes+indexBytes:])
	} else if !found {
		if group = t.readGroup(id); group == nil {
			return nil
		}
	}
	// A removal may append no record, so one at head may have followed the hint.
	needsSender := len(sender) > 0 && group.LastRemovalSequence < head && !group.hasSender(sender)
	if needsSender {
		group.addSender(sender)
	}
	if needsSender || !found {
		t.machine.cacheGroup(group)
	}
	return group
}

func (t *transaction) loadHints(hints []*grouppb.Hint) {
	for _, hint := range hints {
		t.loadHintedGroup(ID(hint.GroupId), []byte(hint.Member), hint.State)
	}
}

// FindHints returns a hint for each of the groups that is cached. It may be called during Apply.
func (m *Machine) FindHints(groupIDs ...[]byte) (hints []*grouppb.Hint) {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	for _, id := range groupIDs {
		if group := m.groups.peekGroup(ID(id)); group != nil {
			hints = append(hints, &grouppb.Hint{GroupId: id, State: group.encodeHint(nil, m.groups.appliedIndex)})
		}
	}
	return hints
}

// CompleteHints takes the result of FindHints for the group id, from before the snapshot of v, or its own earlier
// result. It returns the hints for a command of user.
func (v *View) CompleteHints(hints []*grouppb.Hint, id ID, user string) []*grouppb.Hint {
	if len(hints) == 0 {
		group := v.readGroup(id)
		if group == nil {
			return nil
		}
		hints = append(hints, &grouppb.Hint{GroupId: id[:], State: group.encodeHint(nil, v.reader.GetAppliedIndex())})
	}
	if hints[0].Member == "" && v.HasLeaf(id, user) {
		hints[0].Member = user
	}
	return hints
}
