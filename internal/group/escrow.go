package group

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/escrow"
	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// While a user with a surviving device is evicted, the first sender of each epoch deposits that epoch's
// message keys, encrypted to those devices (P7). They can read the deposit once the user has a leaf
// again. See journal/eviction-escrow.md.

// maxMessageKeysBytes allows for a ratchet of every member of the largest group.
const maxMessageKeysBytes = 2 << 20

// updateEscrowUser keeps a copy of minimum, which lists the user's devices, while the user is evicted.
func (t *transaction) updateEscrowUser(group *groupState, user string, member *grouppb.Member, minimum *grouppb.Minimum) {
	var stored, expected []byte
	if member.State == korvelv1.Membership_EVICTED && len(minimum.GetDeviceKeys()) > 0 {
		expected, _ = minimum.MarshalVT() // Its fields cannot fail to encode.
	}
	if group.EscrowUserCount > 0 {
		stored, _ = t.store.Get(escrowUserTable.buildNameKey(group.id, user))
	}
	if bytes.Equal(stored, expected) {
		return
	}
	key := escrowUserTable.buildNameKey(group.id, user)
	if len(stored) > 0 {
		t.store.Delete(key)
		group.EscrowUserCount--
	}
	if len(expected) > 0 {
		t.store.Set(key, expected)
		group.EscrowUserCount++
	}
	group.RecipientsVersion++
	// P8: an epoch whose keys were deposited for a revoked device, or a removed user, gets no more messages.
	if member.State != korvelv1.Membership_MEMBER && group.LastEscrowEpoch >= group.getFirstOpenEpoch() {
		group.FirstMessageEpoch = group.Epoch + 1
	}
}

func (v *View) hasEscrow(group *groupState, epoch uint64) (found bool) {
	if epoch < group.LastEscrowEpoch {
		_, found = v.reader.Get(escrowTable.buildNumberKey(group.id, epoch))
	}
	return found || epoch == group.LastEscrowEpoch
}

// EscrowUsers is the evicted users of a group who have a surviving device.
type EscrowUsers struct {
	version uint64
	users   []escrowUser
}

type escrowUser struct {
	name             string
	deviceKeys       [][]byte
	evictionSequence uint64
}

// ListEscrowUsers returns those for whom a deposit must be made now.
func (v *View) ListEscrowUsers(id ID) *EscrowUsers {
	list, prefix := &EscrowUsers{version: v.GetGroup(id).GetRecipientsVersion()}, escrowUserTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		user := escrowUser{name: string(key[len(prefix):]), deviceKeys: decodeRow[grouppb.Minimum](v, value).DeviceKeys}
		list.users = append(list.users, user)
	})
	for index, user := range list.users {
		if spans := v.GetMember(id, user.name).GetSpans(); len(spans) > 0 {
			list.users[index].evictionSequence = spans[len(spans)-1].LastSequence
		}
	}
	return list
}

// NewRefusal returns the ESCROW_REQUIRED error.
func (l *EscrowUsers) NewRefusal(cache *RecipientCache) *korvelv1.Error {
	recipients := &korvelv1.EscrowRecipients{Version: l.version}
	for _, user := range l.users {
		keys := cache.listRecipients(user)
		recipients.Keys = append(recipients.Keys, keys...)
		recipients.Users = append(recipients.Users,
			&korvelv1.EvictedUser{User: user.name, EvictionSequence: user.evictionSequence, KeyCount: uint32(len(keys))})
	}
	refusal := korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "the epoch's keys are not deposited for the evicted users")
	refusal.EscrowRecipients = recipients
	return refusal
}

// BuildDeposit returns the command for request, without the padding, or nil if request is outdated.
func (l *EscrowUsers) BuildDeposit(request *korvelv1.DepositEscrowRequest) (*grouppb.DepositEscrow, error) {
	err := checkSize("message_keys", request.MessageKeys, maxMessageKeysBytes)
	if err != nil || request.RecipientsVersion != l.version {
		return nil, err
	}
	expectedCount := 0
	for _, user := range l.users {
		expectedCount += escrow.CountRecipients(len(user.deviceKeys))
	}
	if len(request.WrappedKeys) != expectedCount {
		return nil, newInvalidError("wrapped_keys has %d elements, expected %d", len(request.WrappedKeys), expectedCount)
	}
	for index, key := range request.WrappedKeys {
		if len(key) != escrow.WrappedKeyBytes {
			return nil, newInvalidError("wrapped_keys[%d] has %d bytes, expected %d", index, len(key), escrow.WrappedKeyBytes)
		}
	}
	row, remaining := &grouppb.Escrow{MessageKeys: request.MessageKeys}, request.WrappedKeys
	for _, user := range l.users {
		row.DeviceKeys = append(row.DeviceKeys, user.deviceKeys...)
		row.WrappedKeys = append(row.WrappedKeys, remaining[:len(user.deviceKeys)]...)
		remaining = remaining[escrow.CountRecipients(len(user.deviceKeys)):]
	}
	return &grouppb.DepositEscrow{Epoch: request.Epoch, RecipientsVersion: l.version, Escrow: row}, nil
}

func (t *transaction) applyDepositEscrow(id ID, command *grouppb.DepositEscrow) {
	group := t.loadGroup(id)
	if group == nil || group.EscrowUserCount == 0 || group.RecipientsVersion != command.RecipientsVersion ||
		command.Epoch > group.Epoch || group.checkMessageEpoch(command.Epoch) != nil || t.hasEscrow(group, command.Epoch) {
		return
	}
	t.saveRow(escrowTable.buildNumberKey(id, command.Epoch), command.Escrow)
	group.LastEscrowEpoch = max(group.LastEscrowEpoch, command.Epoch)
	t.saveGroup(group)
}

// GetEscrow releases a deposit to one device. Its user may read an epoch of an eviction only if the
// eviction ended with a join.
func (v *View) GetEscrow(id ID, user string, deviceKey []byte, epoch uint64) (*korvelv1.GetEscrowResponse, error) {
	if err := v.CheckEpochAccess(id, user, epoch); err != nil {
		return nil, err
	}
	row := cmp.Or(getRow[grouppb.Escrow](v, escrowTable.buildNumberKey(id, epoch)), &grouppb.Escrow{})
	index := slices.IndexFunc(row.DeviceKeys, func(key []byte) bool { return bytes.Equal(key, deviceKey) })
	if index < 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "epoch %d has no deposit for device %x", epoch, deviceKey)
	}
	return &korvelv1.GetEscrowResponse{MessageKeys: row.MessageKeys, WrappedKey: row.WrappedKeys[index]}, nil
}

// queueEscrowExpiry follows each commit. A deposit expires with the last message that its epoch could accept.
func (t *transaction) queueEscrowExpiry(group *groupState) {
	if group.LastEscrowEpoch > 0 && group.Epoch-group.LastEscrowEpoch <= korvelv1.MessageEpochWindow+1 {
		key := buildExpiryKey(t.loadCounters().Clock, group.id, escrowTable)
		t.store.Set(key, binary.BigEndian.AppendUint64(nil, group.getFirstOpenEpoch()))
	}
}

// deleteExpiredEscrows takes the value of a row of queueEscrowExpiry.
func (t *transaction) deleteExpiredEscrows(id ID, firstKeptEpoch []byte) {
	t.deleteRange(escrowTable.buildPrefix(id), append(escrowTable.buildPrefix(id), firstKeptEpoch...), nil)
}
