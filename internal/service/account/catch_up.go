package account

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Any device can expire the log's records or make an inner commit that a sibling cannot follow. So the secrets that a
// returning device needs are also kept by age, and no device can displace them (P7). See journal/catch-up-keys.md.

const (
	// missedSecretRetention applies to a sealed epoch from its commit, and to an upload from its expiry in the log.
	missedSecretRetention = 90 * 24 * time.Hour
	// maxSealedCommits bounds one device's commits with sealed epochs between two revocations, in each period of
	// missedSecretRetention. It bounds the derivation epochs that a thief can make a returning sibling open.
	maxSealedCommits    = 4096
	maxSealedEpochBytes = 512
	// maxMissedSecretRows bounds the rows that one page reads.
	maxMissedSecretRows = 1024
)

// AdmitCatchUpKey verifies that deviceKey has signed the key of request.
func AdmitCatchUpKey(deviceKey []byte, request *korvelv1.AnnounceCatchUpKeyRequest) (*korvelv1.CatchUpKey, error) {
	const publicKeyBytes = 32
	key := request.Key
	if size := len(key.GetPublicKey()); size != publicKeyBytes {
		return nil, newInvalidError("key.public_key has %d bytes, expected %d", size, publicKeyBytes)
	} else if err := virtualclient.VerifyCatchUpKey(deviceKey, key.Index, key.PublicKey, key.Signature); err != nil {
		return nil, newInvalidError("key.signature: %v", err)
	}
	return &korvelv1.CatchUpKey{DeviceKey: deviceKey, Index: key.Index, PublicKey: key.PublicKey, Signature: key.Signature}, nil
}

// attachSealedEpochs adds those of sent to transition, which has a credential and starts innerEpoch.
func attachSealedEpochs(transition *accountpb.InnerTransition, sent []*korvelv1.SealedEpoch, innerEpoch uint64) error {
	if err := checkSize("sealed_epochs", len(sent), korvelv1.MaxDevices); err != nil {
		return err
	}
	for _, sealed := range sent {
		if err := checkSize("sealed_epochs.ciphertext", len(sealed.Ciphertext), maxSealedEpochBytes); err != nil {
			return err
		} else if containsKey(transition.LeafKeys, sealed.DeviceKey) {
			transition.SealedEpochs = append(transition.SealedEpochs, &korvelv1.SealedEpoch{
				DeviceKey: sealed.DeviceKey, KeyIndex: sealed.KeyIndex, Ciphertext: sealed.Ciphertext, InnerEpoch: innerEpoch,
			})
		}
	}
	return nil
}

func getCatchUpRow(reader shard.Reader, user string, deviceKey []byte) *accountpb.CatchUpRow {
	return cmp.Or(getRow[accountpb.CatchUpRow](reader, tableCatchUp.buildUserKey(user, deviceKey)), &accountpb.CatchUpRow{})
}

// listCatchUpKeys returns those of the active devices.
func listCatchUpKeys(reader shard.Reader, user string, account *accountpb.Account) (keys []*korvelv1.CatchUpKey) {
	for _, deviceKey := range account.GetActiveKeys() {
		if key := getCatchUpRow(reader, user, deviceKey).Key; key != nil {
			keys = append(keys, key)
		}
	}
	return keys
}

func (e *editor) announceCatchUpKey(key *korvelv1.CatchUpKey) error {
	if err := e.checkCaller(); err != nil {
		return err
	}
	if row := getCatchUpRow(e.store, e.user, key.DeviceKey); row.Key == nil || key.Index > row.Key.Index {
		row.Key = key
		e.setRow(tableCatchUp, key.DeviceKey, row)
		e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_CATCH_UP_KEY, Body: key.PublicKey})
	}
	return nil
}

// checkSealedKeys refuses a commit whose sender has sealed its epoch, but not to the latest key of every member. A
// member deletes its earlier keys, and may yet be unable to follow the commit.
func (e *editor) checkSealedKeys(transition *accountpb.InnerTransition) error {
	if len(transition.SealedEpochs) == 0 {
		return nil
	}
	for _, key := range listCatchUpKeys(e.store, e.user, e.Account) {
		isCurrent := func(sealed *korvelv1.SealedEpoch) bool {
			return bytes.Equal(sealed.DeviceKey, key.DeviceKey) && sealed.KeyIndex >= key.Index
		}
		if !slices.ContainsFunc(transition.SealedEpochs, isCurrent) {
			e.hasOutdatedSealedEpochs = true
			return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "sealed_epochs lacks key_index %d of device %x", key.Index, key.DeviceKey)
		}
	}
	return nil
}

func buildSealedEpochSuffix(deviceKey []byte, sequence uint64) []byte {
	return slices.Concat(deviceKey, encodeUint64(sequence))
}

// storeSealedEpochs follows the append of transition at sequence. A resync releases the committer's earlier epochs, so
// a copy of a store cannot get them without a commit that the siblings see.
func (e *editor) storeSealedEpochs(transition *accountpb.InnerTransition, sequence uint64) {
	if !transition.IsResync && len(transition.SealedEpochs) == 0 {
		return
	}
	row, clockMs := getCatchUpRow(e.store, e.user, e.caller.DeviceKey), e.getRetentionClock()
	if transition.IsResync {
		row.ResyncSequence = sequence
	}
	if row.RevocationCount != e.RevocationCount || clockMs >= row.PeriodEndClockMs {
		row.SealedCommitCount, row.RevocationCount = 0, e.RevocationCount
		row.PeriodEndClockMs = clockMs + missedSecretRetention.Milliseconds()
	}
	if len(transition.SealedEpochs) > 0 && row.SealedCommitCount < maxSealedCommits {
		row.SealedCommitCount++
		for _, sealed := range transition.SealedEpochs {
			e.setRow(tableSealedEpoch, buildSealedEpochSuffix(sealed.DeviceKey, sequence), &korvelv1.SealedEpoch{
				KeyIndex: sealed.KeyIndex, Ciphertext: sealed.Ciphertext, Credential: transition.Credential, InnerEpoch: sealed.InnerEpoch,
			})
		}
		e.scheduleSecretExpiry(sequence)
	}
	e.setRow(tableCatchUp, e.caller.DeviceKey, row)
}

func (e *editor) scheduleSecretExpiry(sequence uint64) {
	e.scheduleExpiry(e.unixMs+missedSecretRetention.Milliseconds(), &accountpb.Expiry{SecretSequence: sequence})
}

// deleteMissedSecrets deletes the sealed epochs or the expired upload at sequence.
func (e *editor) deleteMissedSecrets(sequence uint64) {
	for _, deviceKey := range e.ActiveKeys {
		e.deleteRow(tableSealedEpoch, buildSealedEpochSuffix(deviceKey, sequence))
	}
	if sequence <= e.TrimmedSequence {
		e.deleteRow(tableRecord, encodeUint64(sequence))
	}
}

// deleteCatchUpRows follows the revocation of deviceKey.
func (e *editor) deleteCatchUpRows(deviceKey []byte) {
	if e.store.GetCommandVersion() >= shard.Version4 {
		e.deleteRow(tableCatchUp, deviceKey)
		deletePrefix(e.store, tableSealedEpoch.buildUserKey(e.user, deviceKey))
	}
}

// ReadMissedSecrets returns one page for an active device. It stops after the row that reaches maxBytes.
func ReadMissedSecrets(
	reader shard.Reader, user string, deviceKey []byte, request *korvelv1.GetMissedSecretsRequest, maxBytes int,
) (*korvelv1.GetMissedSecretsResponse, error) {
	response := &korvelv1.GetMissedSecretsResponse{}
	scanPage := func(prefix, end []byte, visit func(value []byte)) {
		rowCount, byteCount := 0, 0
		reader.Scan(append(bytes.Clone(prefix), encodeUint64(request.FirstSequence)...), end, func(key, value []byte) bool {
			if rowCount == maxMissedSecretRows || byteCount >= maxBytes {
				response.NextSequence = binary.BigEndian.Uint64(key[len(key)-8:])
				return false
			}
			rowCount, byteCount = rowCount+1, byteCount+len(value)
			visit(value)
			return true
		})
	}
	switch request.Kind {
	case korvelv1.GetMissedSecretsRequest_SEALED_EPOCHS:
		prefix, end := tableSealedEpoch.buildUserKey(user, deviceKey), getCatchUpRow(reader, user, deviceKey).ResyncSequence
		if request.FirstSequence < end {
			scanPage(prefix, slices.Concat(prefix, encodeUint64(end)), func(value []byte) {
				response.SealedEpochs = append(response.SealedEpochs, decodeRow[korvelv1.SealedEpoch](value))
			})
		}
	case korvelv1.GetMissedSecretsRequest_UPLOADS:
		prefix := tableRecord.buildUserKey(user, nil)
		scanPage(prefix, shard.ComputePrefixEnd(prefix), func(value []byte) {
			if record := decodeRow[korvelv1.AccountRecord](value); record.Kind == korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD {
				response.Uploads = append(response.Uploads, record.Body)
			}
		})
	default:
		return nil, newInvalidError("kind is %d, expected SEALED_EPOCHS or UPLOADS", request.Kind)
	}
	return response, nil
}
