package group

import (
	"encoding/binary"
	"slices"
)

// A hint is what the leader has read to screen a message, so that no replica reads the store to apply it.
// It states that the sender was a member at or after a head. For a group that replicas are unlikely to have
// cached, it adds a log index and the group's row at that head, which dates from that index or later.
// A replica uses a statement only if it can prove it current, so a hint never affects a result.
// See journal/message-hints.md.

const (
	typicalHintBytes = 48
	hintLengthBytes  = 2
)

// cacheCoverage tells since when the cache has held every group that Apply has changed.
type cacheCoverage struct {
	// appliedIndex and generation are those of the store and the cache at the start of the latest command.
	appliedIndex, generation uint64
	// No command that started after olderIndex has changed a group of the cache's older generation, and none
	// that started after evictedIndex has changed a group that is not cached.
	olderIndex, evictedIndex uint64
}

func (c *cacheCoverage) startCommand(appliedIndex, generation uint64) {
	if generation == c.generation+1 {
		c.evictedIndex, c.olderIndex = c.olderIndex, appliedIndex
	} else if generation != c.generation {
		c.evictedIndex, c.olderIndex = appliedIndex, appliedIndex
	}
	c.appliedIndex, c.generation = appliedIndex, generation
}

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
	if command[0] != hintedMessageFormat {
		return command, nil
	}
	end := len(command) - hintLengthBytes
	start := end - int(binary.BigEndian.Uint16(command[end:]))
	return slices.Clip(command[:start]), command[start:end]
}

// loadHintedGroup is loadGroup for a message of sender.
func (t *transaction) loadHintedGroup(id ID, sender, hint []byte) *groupState {
	head, headBytes := binary.Uvarint(hint)
	appliedIndex, indexBytes := binary.Uvarint(hint[headBytes:])
	group, found := t.machine.groups.Get(id)
	if !found && appliedIndex > t.machine.coverage.evictedIndex {
		group = newGroupState(id)
		group.head = head
		t.unmarshalRow(&group.Group, hint[headBytes+indexBytes:])
	} else if !found {
		if group = t.readGroup(id); group == nil {
			return nil
		}
	}
	// A removal may append no record, so one at head may have followed the hint.
	needsSender := group.LastRemovalSequence < head && !group.hasSender(sender)
	if needsSender {
		group.addSender(sender)
	}
	if needsSender || !found {
		t.machine.cacheGroup(group)
	}
	return group
}
