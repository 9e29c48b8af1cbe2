package account

import (
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetInnerGroup returns the public state of the inner group of user, or nil.
func GetInnerGroup(reader shard.Reader, user string) *accountpb.InnerGroup {
	return getRow[accountpb.InnerGroup](reader, tableInnerGroup.buildUserKey(user, nil))
}

func (e *editor) commitInner(transition *accountpb.InnerTransition) error {
	if err := e.checkCaller(); err != nil || e.findReceipt(korvelv1.AccountRecord_INNER_COMMIT, transition.Body) {
		return err
	}
	deviceKeys := e.ActiveKeys
	if containsKey(e.LinkingKeys, transition.AddedKey) {
		deviceKeys = append(slices.Clone(deviceKeys), transition.AddedKey)
	}
	if err := e.checkTransition(transition, e.RevocationCount, deviceKeys); err != nil {
		return err
	}
	if err := e.checkSealedKeys(transition); err != nil {
		return err
	}
	record := e.applyTransition(korvelv1.AccountRecord_INNER_COMMIT, transition)
	e.storeSealedEpochs(transition, record.Sequence)
	if row := getDevice(e.store, e.user, transition.AddedKey); row != nil {
		link := transition.Link.CloneVT()
		link.Record = record
		e.activateDevice(row.Device, e.caller.DeviceKey)
		if signIn := row.PendingSignIn; signIn != nil && awaitsBinding(buildDirectoryEntry(e.user, e.Account), signIn) {
			e.recordSignIn(signIn)
		}
		if row.AcceptsEscrowKey {
			e.recordEscrowKey(transition.AddedKey, transition.EscrowKey, nil)
		}
		e.setRow(tableLink, transition.AddedKey, link)
		e.scheduleExpiry(e.unixMs+linkWelcomeLifetime.Milliseconds(), &accountpb.Expiry{WelcomedKey: transition.AddedKey})
		e.appendAuditEntry(korvelv1.AuditEntry_LINKED, transition.AddedKey)
	}
	return nil
}

// checkTransition enforces I1. The leader signed the credential against possibly stale state, but
// releases it only through the record that this check guards.
func (e *editor) checkTransition(transition *accountpb.InnerTransition, revocationCount uint64, deviceKeys [][]byte) error {
	if transition.CredentialEpoch <= e.CredentialEpoch {
		return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH,
			"a concurrent commit advanced the inner group to credential epoch %d", e.CredentialEpoch)
	}
	if len(transition.Credential) == 0 {
		return nil
	}
	isUnknown := func(key []byte) bool { return !containsKey(deviceKeys, key) }
	if len(transition.LeafKeys) != len(deviceKeys) || slices.ContainsFunc(transition.LeafKeys, isUnknown) {
		return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL,
			"the %d inner leaves differ from the %d unrevoked devices: remove every revoked device",
			len(transition.LeafKeys), len(deviceKeys))
	}
	// I7: certifying an epoch ID twice would restart its generation counters.
	if e.hasRow(tableEpochID, transition.EpochId) {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "epoch_id %x already has a credential", transition.EpochId)
	}
	return checkCredentialCount(transition.RevocationCount, revocationCount)
}

// checkCredentialCount enforces I2.
func checkCredentialCount(credentialCount, accountCount uint64) error {
	if credentialCount != accountCount {
		return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "credential has revocation count %d, expected %d",
			credentialCount, accountCount)
	}
	return nil
}

func (e *editor) applyTransition(kind korvelv1.AccountRecord_Kind, transition *accountpb.InnerTransition) *korvelv1.AccountRecord {
	e.CredentialEpoch = transition.CredentialEpoch
	e.setRow(tableInnerGroup, nil, transition.Group)
	if len(transition.Credential) > 0 {
		e.EpochId, e.CredentialRevocationCount = transition.EpochId, transition.RevocationCount
		if !e.recordCredential(transition.Credential) {
			e.store.Set(tableEpochID.buildUserKey(e.user, e.EpochId), nil)
		}
		e.reserveInitialGenerations()
		e.recordEscrowKey(e.caller.DeviceKey, transition.EscrowKey, transition.EscrowKeyEndorsement)
	}
	return e.appendRecord(&korvelv1.AccountRecord{Kind: kind, Body: transition.Body, Credential: transition.Credential})
}

func (e *editor) appendInnerMessage(message []byte) error {
	if err := e.checkCaller(); err != nil || e.findReceipt(korvelv1.AccountRecord_INNER_MESSAGE, message) {
		return err
	}
	e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_INNER_MESSAGE, Body: message})
	return nil
}
