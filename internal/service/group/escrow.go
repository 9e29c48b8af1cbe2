package group

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// While a user with a surviving device is evicted, each sender of an epoch deposits that epoch's
// message keys, encrypted to those devices (P7). They can read the deposit once the user has a leaf
// again. If the sender cannot deposit, the first member who reads its message does. See journal/eviction-escrow.md.

const (
	// maxMessageKeysBytes allows for a ratchet of every member of the largest group.
	maxMessageKeysBytes = 2 << 20
	// maxRecipientsPerEviction lets an evicted user replace every device. Every change of the recipients
	// costs the senders a deposit or a commit, so devices beyond that get none.
	maxRecipientsPerEviction = 2 * korvelv1.MaxDevices
)

// selectRecipients returns the devices in minimum that get deposits, and counts the new ones in member.
func (t *transaction) selectRecipients(member *grouppb.Member, minimum *grouppb.Minimum, storedKeys [][]byte) (keys [][]byte) {
	if member.State != korvelv1.Membership_EVICTED {
		member.RecipientCount = 0
		return nil
	} else if t.rulesVersion == 0 {
		return minimum.GetDeviceKeys()
	}
	for _, key := range slices.Concat(minimum.GetDeviceKeys(), minimum.GetApprovedKeys()) {
		if findKey(storedKeys, key) >= 0 {
			keys = append(keys, key)
		} else if member.RecipientCount < maxRecipientsPerEviction {
			keys = append(keys, key)
			member.RecipientCount++
		}
	}
	return keys
}

// updateEscrowUser keeps a copy of minimum, which lists the user's devices, while the user is evicted.
func (t *transaction) updateEscrowUser(group *groupState, user string, member *grouppb.Member, minimum *grouppb.Minimum) {
	var stored, expected []byte
	var storedKeys [][]byte
	if group.EscrowUserCount > 0 {
		stored, _ = t.store.Get(escrowUserTable.buildNameKey(group.id, user))
		storedKeys = decodeRow[grouppb.Minimum](&t.View, stored).DeviceKeys
	}
	deviceKeys := t.selectRecipients(member, minimum, storedKeys)
	if len(deviceKeys) > 0 {
		row := &grouppb.Minimum{RevocationCount: minimum.RevocationCount, DeviceKeys: deviceKeys}
		expected, _ = row.MarshalVT() // Its fields cannot fail to encode.
	}
	if bytes.Equal(stored, expected) || t.rulesVersion > 0 && slices.EqualFunc(storedKeys, deviceKeys, bytes.Equal) {
		return
	}
	key := escrowUserTable.buildNameKey(group.id, user)
	if len(stored) > 0 {
		t.store.Delete(key)
		group.EscrowUserCount--
	}
	if len(expected) > 0 {
		t.store.Set(key, expected)
		t.saveRow(memberTable.buildNameKey(group.id, user), member)
		group.EscrowUserCount++
	}
	group.RecipientsVersion++
	if group.EscrowUserCount == 0 {
		t.store.Delete(attestationTable.buildPrefix(group.id))
	}
	// P8: an epoch whose keys may be encrypted to a revoked device, or a removed user, gets no more messages. Such a
	// deposit may still be in flight. P7: a stored deposit lacks a device that is added.
	removesRecipient := !t.hasStartedEpoch &&
		slices.ContainsFunc(storedKeys, func(key []byte) bool { return findKey(deviceKeys, key) < 0 })
	hasDeposit := group.getLastDepositEpoch() >= group.getFirstOpenEpoch()
	if member.State != korvelv1.Membership_MEMBER && (hasDeposit || removesRecipient && t.rulesVersion > 0) {
		group.FirstMessageEpoch = group.Epoch + 1
	}
}

func findKey(keys [][]byte, searched []byte) (index int) {
	return slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, searched) })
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

// FindRequiredDeposit is ListEscrowUsers if a message of sender in the current epoch would get ESCROW_REQUIRED.
// Otherwise it returns nil.
func (v *View) FindRequiredDeposit(id ID, sender Depositor, canWrap bool) *grouppb.PendingDeposit {
	group := v.readGroup(id)
	if group == nil || !v.needsSenderDeposit(group, group.Epoch, sender.Encode()) || !group.isOpenForDeposits(group.Epoch, canWrap) ||
		!v.HasLeaf(id, sender.user) || group.RevokedCommits != nil {
		return nil
	}
	return v.ListEscrowUsers(id, group.Epoch)
}

// BuildRecipients returns the padded form of the result of [View.ListEscrowUsers].
func BuildRecipients(list *grouppb.PendingDeposit, cache *RecipientCache) *korvelv1.EscrowRecipients {
	recipients := &korvelv1.EscrowRecipients{Version: list.RecipientsVersion, Epoch: list.Epoch}
	for _, user := range list.Users {
		keys := cache.listRecipients(user)
		recipients.Keys = append(recipients.Keys, keys...)
		recipients.Users = append(recipients.Users,
			&korvelv1.EvictedUser{User: user.Name, EvictionSequence: user.EvictionSequence, KeyCount: uint32(len(keys))})
	}
	return recipients
}

// NewEscrowRefusal returns the ESCROW_REQUIRED error for the result of [View.ListEscrowUsers].
func NewEscrowRefusal(list *grouppb.PendingDeposit, cache *RecipientCache) *korvelv1.Error {
	refusal := korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "the epoch's keys are not deposited for the evicted users")
	refusal.EscrowRecipients = BuildRecipients(list, cache)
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
	err = checkKeyList("wrapped_keys", request.WrappedKeys, expectedCount, escrow.WrappedKeyBytes)
	if len(request.UserKeys) > 0 { // The SDK of release 0.2.0 sends none.
		err = cmp.Or(err, checkKeyList("user_keys", request.UserKeys, len(list.Users), escrow.UserKeyBytes, escrow.MaxUserKeyBytes))
	}
	if err != nil {
		return nil, err
	}
	row, remaining := &grouppb.Escrow{MessageKeys: request.MessageKeys, UserKeys: request.UserKeys}, request.WrappedKeys
	for index, user := range list.Users {
		row.UserIndexes = append(row.UserIndexes, slices.Repeat([]uint32{uint32(index)}, len(user.DeviceKeys))...)
		row.DeviceKeys = append(row.DeviceKeys, user.DeviceKeys...)
		row.WrappedKeys = append(row.WrappedKeys, remaining[:len(user.DeviceKeys)]...)
		remaining = remaining[escrow.CountRecipients(len(user.DeviceKeys)):]
	}
	return &grouppb.DepositEscrow{Epoch: request.Epoch, RecipientsVersion: list.RecipientsVersion, Escrow: row}, nil
}

func checkKeyList(field string, keys [][]byte, expectedCount int, validSizes ...int) error {
	if len(keys) != expectedCount {
		return newInvalidError("%s has %d elements, expected %d", field, len(keys), expectedCount)
	}
	for index, key := range keys {
		if !slices.Contains(validSizes, len(key)) {
			return newInvalidError("%s[%d] has %d bytes, expected one of %d", field, index, len(key), validSizes)
		}
	}
	return nil
}

func (g *groupState) isOpenForDeposits(epoch uint64, mayBeSealed bool) bool {
	return g.checkMessageEpoch(epoch) == nil || mayBeSealed && epoch == g.Epoch && g.isCurrentEpochOpen()
}

// acceptsDeposit reports whether epoch accepts messages and needs a deposit for recipientsVersion. depositor may be nil.
func (v *View) acceptsDeposit(group *groupState, epoch, recipientsVersion uint64, depositor []byte, mayBeSealed bool) bool {
	return group != nil && group.RecipientsVersion == recipientsVersion && epoch <= group.Epoch &&
		group.isOpenForDeposits(epoch, mayBeSealed) &&
		(v.needsDeposit(group, epoch) || len(depositor) > 0 && v.needsSenderDeposit(group, epoch, depositor))
}

func (t *transaction) applyDeferDeposit(id ID, pending *grouppb.PendingDeposit) {
	if group := t.loadGroup(id); t.acceptsDeposit(group, pending.Epoch, pending.RecipientsVersion, nil, false) {
		t.saveRow(buildPendingDepositKey(id, pending.Epoch), pending)
		group.LastPendingDepositEpoch = max(group.LastPendingDepositEpoch, pending.Epoch)
		t.saveGroup(group)
	}
}

func (t *transaction) applyDepositEscrow(id ID, command *grouppb.DepositEscrow) {
	group, pending := t.loadGroup(id), t.GetPendingDeposit(id, command.Epoch)
	if pending != nil && pending.RecipientsVersion == command.RecipientsVersion {
		t.store.Delete(buildPendingDepositKey(id, command.Epoch))
	} else if !t.acceptsDeposit(group, command.Epoch, command.RecipientsVersion, command.Depositor, command.MayBeSealed) {
		return
	} else if !t.needsDeposit(group, command.Epoch) {
		t.saveRow(buildSenderDepositKey(id, command.Epoch, command.Depositor), command.Escrow)
		return
	}
	if len(command.Depositor) > 0 {
		t.store.Set(buildSenderDepositKey(id, command.Epoch, command.Depositor), nil)
	}
	t.saveRow(escrowTable.buildNumberKey(id, command.Epoch), command.Escrow)
	group.LastEscrowEpoch = max(group.LastEscrowEpoch, command.Epoch)
	t.saveGroup(group)
}

// GetEscrow releases a deposit to one device. Its user may read an epoch of an eviction only if the
// eviction ended with a join.
func (v *View) GetEscrow(id ID, user string, deviceKey []byte, request *korvelv1.GetEscrowRequest) (*korvelv1.GetEscrowResponse, error) {
	epoch := request.Epoch
	if err := v.CheckEpochAccess(id, user, epoch); err != nil {
		return nil, err
	}
	var row *grouppb.Escrow
	if request.Sender == "" {
		row = getRow[grouppb.Escrow](v, escrowTable.buildNumberKey(id, epoch))
	} else {
		row = v.findSenderDeposit(id, epoch, request.Sender, request.SenderDepositIndex)
	}
	index := findKey(row.GetDeviceKeys(), deviceKey)
	if index < 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "epoch %d has no deposit for device %x", epoch, deviceKey)
	}
	response := &korvelv1.GetEscrowResponse{MessageKeys: row.MessageKeys, WrappedKey: row.WrappedKeys[index]}
	if len(row.UserKeys) > 0 {
		response.UserKey = row.UserKeys[row.UserIndexes[index]]
	}
	return response, nil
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
