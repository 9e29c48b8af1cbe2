package group

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A message command is the format byte, the group ID, the cursor and the stored record.
const (
	messageCursorOffset  = 1 + korvelv1.GroupIDBytes
	messageHeaderBytes   = messageCursorOffset + 8
	maxGenerationIDBytes = 64
)

// EncodeMessage checks the shape of a message and returns the command that appends it.
func EncodeMessage(id ID, user string, deviceKey []byte, request *korvelv1.SendRequest, unixMs int64) ([]byte, error) {
	generationID := request.GenerationId
	if err := cmp.Or(checkSize("message", request.Message, korvelv1.MaxMessageBytes),
		checkSize("generation_id", generationID, maxGenerationIDBytes)); err != nil {
		return nil, err
	}
	message, err := mls.ParseMessage(request.Message)
	switch {
	case err != nil:
		return nil, newInvalidError("message: %v", err)
	case message.Private == nil || message.Private.ContentType != mls.ContentApplication:
		return nil, newInvalidError("message is not a PrivateMessage with application content")
	case !bytes.Equal(message.Private.GroupID, id[:]):
		return nil, newInvalidError("message is for group %.32x, expected %x", message.Private.GroupID, id)
	}
	if len(generationID) == 0 {
		hash := sha256.Sum256(request.Message)
		generationID = hash[:]
	}
	command := make([]byte, 0, messageHeaderBytes+recordOverheadBytes+len(user)+len(generationID)+len(request.Message)+typicalHintBytes)
	command = binary.BigEndian.AppendUint64(append(append(command, messageCommandFormat), id[:]...), request.AfterSequence)
	record := korvelv1.Record{
		Kind: korvelv1.Record_MESSAGE, Epoch: message.Private.Epoch, User: user, Body: request.Message, UnixMs: unixMs,
	}
	sender := messageSender{computeSenderTag(request.SenderTag, deviceKey), computeDeviceDigest(deviceKey)}
	return appendRecord(command, &record, sender, generationID, nil), nil
}

// computeSenderTag is never zero, and no requestedTag gives the tag of a client that sets none.
func computeSenderTag(requestedTag uint32, deviceKey []byte) uint32 {
	if requestedTag != 0 {
		return requestedTag | 1
	}
	return uint32(xxhash.Sum64(deviceKey))<<2 | 2
}

func (v *View) parseMessageCommand(command []byte) (id ID, cursor uint64, message storedRecord) {
	command, _ = splitHint(command)
	return ID(command[1:]), binary.BigEndian.Uint64(command[messageCursorOffset:]), v.parseRecord(command[messageHeaderBytes:])
}

// applyMessage looks for an earlier copy before any other check, so that a retry of an applied
// message is never refused. The sender has processed the log up to its cursor, so neither a copy
// nor a sibling's message of the same generation can be there.
func (t *transaction) applyMessage(command []byte) (err error) {
	id, cursor, message := t.parseMessageCommand(command)
	unhinted, hint := splitHint(command)
	group := t.loadHintedGroup(id, message.user, hint)
	if group == nil {
		return NewNotMemberError(id, string(message.user))
	}
	if korvelv1.GetIncarnation(cursor) < korvelv1.GetIncarnation(group.head) {
		return ErrCursorTooOld
	}
	if cursor <= group.head {
		if group.head-cursor > duplicateWindow || cursor+1 < group.FirstSequence {
			group.reserveFingerprints(group.head - cursor)
			t.machine.cacheGroup(group)
			return ErrCursorTooOld
		}
		if t.result.Sequence, err = t.findRecentCopy(group, cursor, &message); t.result.Sequence != 0 || err != nil {
			return err
		}
	}
	switch {
	case !t.isMember(group, message.user):
		return NewNotMemberError(id, string(message.user))
	case cursor > group.head || message.epoch > group.Epoch:
		return newInvalidError("epoch %d or after_sequence %d is ahead of the group's epoch %d and head %d", message.epoch, cursor, group.Epoch, group.head)
	}
	isWrapped := command[0] == wrappedMessageFormat
	if isWrapped {
		err = t.checkWrappedMessage(group, &message, command)
	} else {
		err = group.checkMessageEpoch(message.epoch)
	}
	if err != nil {
		return err
	}
	encoded := unhinted[messageHeaderBytes:]
	if t.needsDeposit(group, message.epoch) {
		if !t.hasPendingDeposit(id, message.epoch) {
			return ErrDepositRequired
		}
		encoded = bytes.Clone(encoded)
		encoded[recordKindOffset] |= needsDepositFlag
	}
	if isWrapped {
		encoded = t.shareWrapTable(group, encoded, message.body)
	}
	t.result.GroupID, t.result.message = id, encoded
	t.result.Sequence = t.appendEncodedRecord(group, t.result.message, message.computeFingerprint())
	return nil
}

func (t *transaction) isMember(group *groupState, user []byte) bool {
	if group.hasSender(user) {
		return true
	}
	if group.hasAllSenders() || !t.HasLeaf(group.id, string(user)) {
		return false
	}
	group.addSender(user)
	t.machine.cacheGroup(group)
	return true
}

// findRecentCopy is findCopy over (cursor, head]. It reads only the records whose fingerprint
// matches or is not cached yet.
func (t *transaction) findRecentCopy(group *groupState, cursor uint64, message *storedRecord) (uint64, error) {
	count := int(group.head - cursor)
	if count > len(group.fingerprints) {
		group.reserveFingerprints(uint64(count))
		group.fingerprints = slices.Insert(group.fingerprints, 0, t.readFingerprints(group.id, cursor+1, count-len(group.fingerprints))...)
		t.machine.cacheGroup(group)
	}
	searched := message.computeFingerprint()
	for remaining := group.fingerprints[len(group.fingerprints)-count:]; ; {
		index := slices.IndexFunc(remaining, searched.mayConflict)
		if index < 0 {
			return 0, nil
		}
		remaining = remaining[index+1:]
		candidate := group.head - uint64(len(remaining))
		if sequence, err := t.findCopy(group.id, candidate, candidate, *message); sequence != 0 || err != nil {
			return sequence, err
		}
	}
}

func (v *View) readFingerprints(id ID, first uint64, count int) []fingerprint {
	fingerprints := make([]fingerprint, count)
	v.scanRecords(id, first, first+uint64(count)-1, func(sequence uint64, encoded []byte) bool {
		record := v.parseRecord(encoded)
		fingerprints[sequence-first] = record.computeFingerprint()
		return true
	})
	return fingerprints
}

// findCopy returns the sequence of a copy of message in [first, last], zero if there is none, or
// an error if another message may have invalidated its key. The service cannot verify a generation ID,
// so that applies to every message from another holder of the leaf. See journal/duplicate-messages.md.
func (v *View) findCopy(id ID, first, last uint64, message storedRecord) (copySequence uint64, err error) {
	v.scanRecords(id, first, last, func(sequence uint64, encoded []byte) bool {
		record := v.parseRecord(encoded)
		isSameGeneration := bytes.Equal(record.generationID, message.generationID)
		if record.epoch != message.epoch || !bytes.Equal(record.user, message.user) ||
			!isSameGeneration && !isOtherSender(record.senderTag, message.senderTag) {
			return true
		}
		if bytes.Equal(wrap.ComputeDigest(record.body), wrap.ComputeDigest(message.body)) {
			copySequence = sequence
		} else {
			err = korvelv1.Errorf(korvelv1.Error_DUPLICATE_GENERATION,
				"record %d follows after_sequence, and has generation_id %x or is a sibling's", sequence, message.generationID)
		}
		return false
	})
	return copySequence, err
}

// AdvanceMessageCursor performs the search that Apply declined with ErrCursorTooOld. It returns
// either the sequence of an earlier copy, or the command with its cursor moved to the head.
// It can take long, so v should read a snapshot.
func (v *View) AdvanceMessageCursor(command []byte) (copySequence uint64, advanced []byte, err error) {
	id, cursor, message := v.parseMessageCommand(command)
	group := v.readGroup(id)
	if group == nil || v.GetMember(id, string(message.user)) == nil {
		return 0, nil, NewNotMemberError(id, string(message.user))
	}
	isRestored := korvelv1.GetIncarnation(cursor) < korvelv1.GetIncarnation(group.head)
	// No message of an epoch precedes the start of that epoch.
	cursor = max(cursor, v.getEpochRow(id, message.epoch).GetSequence())
	if copySequence, err = v.findCopy(id, cursor+1, group.head, message); copySequence != 0 || err != nil {
		return copySequence, nil, err
	}
	if isRestored { // The message's epoch may be a lost one whose number is in use again.
		return 0, nil, korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "the group was restored after the message was encrypted")
	}
	if first := v.findRetainedSequence(id, cursor+1, group.FirstSequence); cursor+1 < first {
		return 0, nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "after_sequence %d precedes the oldest retained record, %d",
			cursor, first)
	}
	return 0, replaceCursor(command, group.head), nil
}

// AdvanceCachedCursor is [View.AdvanceMessageCursor] without the store. It returns nil unless the
// cached fingerprints exclude a copy. The caller must exclude Apply.
func (m *Machine) AdvanceCachedCursor(command []byte) (advanced []byte) {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	id, cursor, message := new(View).parseMessageCommand(command) // Apply has parsed it.
	group := m.groups.peekGroup(id)
	if group == nil || cursor+1 < group.FirstSequence || group.head-cursor > uint64(len(group.fingerprints)) ||
		slices.ContainsFunc(group.fingerprints[len(group.fingerprints)-int(group.head-cursor):],
			message.computeFingerprint().mayConflict) {
		return nil
	}
	return replaceCursor(command, group.head)
}

func replaceCursor(command []byte, cursor uint64) []byte {
	replaced := bytes.Clone(command)
	binary.BigEndian.PutUint64(replaced[messageCursorOffset:], cursor)
	return replaced
}
