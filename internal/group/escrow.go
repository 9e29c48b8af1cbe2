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
// again. If the sender cannot deposit, the first member who reads its message does. See journal/eviction-escrow.md.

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
	if member.State != korvelv1.Membership_MEMBER && group.getLastDepositEpoch() >= group.getFirstOpenEpoch() {
		group.FirstMessageEpoch = group.Epoch + 1
	}
}

func (g *groupState) getLastDepositEpoch() uint64 {
	return max(g.LastEscrowEpoch, g.LastPendingDepositEpoch)
}

// needsDeposit reports whether an evicted user lacks the keys of an epoch that accepts messages.
func (v *View) needsDeposit(group *groupState, epoch uint64) bool {
	if group.EscrowUserCount == 0 || epoch == group.LastEscrowEpoch {
		return false
	}
	_, found := v.reader.Get(escrowTable.buildNumberKey(group.id, epoch))
	return !found
}

// buildPendingDepositKey sorts next to the key of the epoch's deposit, so that both expire together.
func buildPendingDepositKey(id ID, epoch uint64) []byte {
	return append(escrowTable.buildNumberKey(id, epoch), 0)
}

func (v *View) hasPendingDeposit(id ID, epoch uint64) bool {
	_, found := v.reader.Get(buildPendingDepositKey(id, epoch))
	return found
}

// GetPendingDeposit returns nil unless epoch may have messages and has no deposit.
func (v *View) GetPendingDeposit(id ID, epoch uint64) *grouppb.PendingDeposit {
	return getRow[grouppb.PendingDeposit](v, buildPendingDepositKey(id, epoch))
}

// ListEscrowUsers returns the users for whom a deposit of epoch must be made.
func (v *View) ListEscrowUsers(id ID, epoch uint64) *grouppb.PendingDeposit {
	if pending := v.GetPendingDeposit(id, epoch); pending != nil {
		return pending
	}
	list := &grouppb.PendingDeposit{Epoch: epoch, RecipientsVersion: v.GetGroup(id).GetRecipientsVersion()}
	prefix := escrowUserTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		list.Users = append(list.Users, &grouppb.PendingDeposit_User{
			Name: string(key[len(prefix):]), DeviceKeys: decodeRow[grouppb.Minimum](v, value).DeviceKeys,
		})
	})
	for _, user := range list.Users {
		if spans := v.GetMember(id, user.Name).GetSpans(); len(spans) > 0 {
			user.EvictionSequence = spans[len(spans)-1].LastSequence
		}
	}
	return list
}

// NewEscrowRefusal returns the ESCROW_REQUIRED error for the result of [View.ListEscrowUsers].
func NewEscrowRefusal(list *grouppb.PendingDeposit, cache *RecipientCache) *korvelv1.Error {
	recipients := &korvelv1.EscrowRecipients{Version: list.RecipientsVersion}
	for _, user := range list.Users {
		keys := cache.listRecipients(user)
		recipients.Keys = append(recipients.Keys, keys...)
		recipients.Users = append(recipients.Users,
			&korvelv1.EvictedUser{User: user.Name, EvictionSequence: user.EvictionSequence, KeyCount: uint32(len(keys))})
	}
	refusal := korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "the epoch's keys are not deposited for the evicted users")
	refusal.EscrowRecipients = recipients
	return refusal
}

// BuildDeposit returns the command for request, without the padding, or nil if request is outdated.
func BuildDeposit(list *grouppb.PendingDeposit, request *korvelv1.DepositEscrowRequest) (*grouppb.DepositEscrow, error) {
	err := checkSize("message_keys", request.MessageKeys, maxMessageKeysBytes)
	if err != nil || request.RecipientsVersion != list.RecipientsVersion {
		return nil, err
	}
	expectedCount := 0
	for _, user := range list.Users {
		expectedCount += escrow.CountRecipients(len(user.DeviceKeys))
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
	for _, user := range list.Users {
		row.DeviceKeys = append(row.DeviceKeys, user.DeviceKeys...)
		row.WrappedKeys = append(row.WrappedKeys, remaining[:len(user.DeviceKeys)]...)
		remaining = remaining[escrow.CountRecipients(len(user.DeviceKeys)):]
	}
	return &grouppb.DepositEscrow{Epoch: request.Epoch, RecipientsVersion: list.RecipientsVersion, Escrow: row}, nil
}

// acceptsDeposit reports whether epoch accepts messages and needs a deposit for recipientsVersion.
func (v *View) acceptsDeposit(group *groupState, epoch, recipientsVersion uint64) bool {
	return group != nil && group.RecipientsVersion == recipientsVersion && epoch <= group.Epoch &&
		group.checkMessageEpoch(epoch) == nil && v.needsDeposit(group, epoch)
}

func (t *transaction) applyDeferDeposit(id ID, pending *grouppb.PendingDeposit) {
	if group := t.loadGroup(id); t.acceptsDeposit(group, pending.Epoch, pending.RecipientsVersion) {
		t.saveRow(buildPendingDepositKey(id, pending.Epoch), pending)
		group.LastPendingDepositEpoch = max(group.LastPendingDepositEpoch, pending.Epoch)
		t.saveGroup(group)
	}
}

func (t *transaction) applyDepositEscrow(id ID, command *grouppb.DepositEscrow) {
	group, pending := t.loadGroup(id), t.GetPendingDeposit(id, command.Epoch)
	if pending != nil && pending.RecipientsVersion == command.RecipientsVersion {
		t.store.Delete(buildPendingDepositKey(id, command.Epoch))
	} else if !t.acceptsDeposit(group, command.Epoch, command.RecipientsVersion) {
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
	if last := group.getLastDepositEpoch(); last > 0 && group.Epoch-last <= korvelv1.MessageEpochWindow+1 {
		key := buildExpiryKey(t.loadCounters().Clock, group.id, escrowTable)
		t.store.Set(key, binary.BigEndian.AppendUint64(nil, group.getFirstOpenEpoch()))
	}
}

// deleteExpiredEscrows takes the value of a row of queueEscrowExpiry.
func (t *transaction) deleteExpiredEscrows(id ID, firstKeptEpoch []byte) {
	t.deleteRange(escrowTable.buildPrefix(id), append(escrowTable.buildPrefix(id), firstKeptEpoch...), nil)
}
