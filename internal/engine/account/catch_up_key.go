package account

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Each inner commit of the device has its derivation epoch encrypted to the catch-up key of every sibling and of the
// device itself. See journal/catch-up-keys.md.

// maxCatchUpSteps bounds the distance in the ratchet between the stored secret and the announced key.
const maxCatchUpSteps = 1 << 16

// findCatchUpKey returns nil if the device knows none of deviceKey. The caller holds the mutex, as for all methods in
// this file that take no context.
func (a *Account) findCatchUpKey(deviceKey []byte) *storepb.CatchUpKey {
	for _, key := range a.stored.CatchUpKeys {
		if bytes.Equal(key.DeviceKey, deviceKey) {
			return key
		}
	}
	return nil
}

// adoptCatchUpKeys keeps the highest index that each device has signed, and reports a change.
func (a *Account) adoptCatchUpKeys(listed []*korvelv1.CatchUpKey) (isChanged bool) {
	for _, key := range listed[:min(len(listed), korvelv1.MaxDevices)] {
		known := a.findCatchUpKey(key.DeviceKey)
		if known != nil && known.Index >= key.Index ||
			virtualclient.VerifyCatchUpKey(key.DeviceKey, key.Index, key.PublicKey, key.Signature) != nil {
			continue
		} else if known == nil {
			known = &storepb.CatchUpKey{DeviceKey: key.DeviceKey}
			a.stored.CatchUpKeys = append(a.stored.CatchUpKeys, known)
		}
		known.Index, known.PublicKey, isChanged = key.Index, key.PublicKey, true
	}
	return isChanged
}

// sealEpochForSiblings encrypts the unused epoch of transition, an own commit, to each unrevoked member of that epoch.
func (a *Account) sealEpochForSiblings(transition *virtualclient.Transition) (sealedEpochs []*korvelv1.SealedEpoch) {
	members, _ := transition.Inner.Devices() // The inner tree is wholly in memory.
	for _, member := range members {
		key := a.findCatchUpKey(member)
		if key == nil || slices.ContainsFunc(a.stored.RevokedKeys, func(revoked []byte) bool { return bytes.Equal(revoked, member) }) {
			continue
		}
		// A sibling's unusable key must not stop the commit, and the service requires an element for it.
		ciphertext, _ := transition.Epoch.SealForLeaf(key.PublicKey, nil)
		sealedEpochs = append(sealedEpochs, &korvelv1.SealedEpoch{DeviceKey: member, KeyIndex: key.Index, Ciphertext: ciphertext})
	}
	return sealedEpochs
}

// deriveCatchUpSecret returns nil if the device cannot derive the secret at index.
func (a *Account) deriveCatchUpSecret(index uint32) virtualclient.CatchUpSecret {
	if len(a.stored.CatchUpSecret) == 0 || index < a.stored.CatchUpIndex || index-a.stored.CatchUpIndex > maxCatchUpSteps {
		return nil
	}
	return virtualclient.CatchUpSecret(a.stored.CatchUpSecret).Advance(index - a.stored.CatchUpIndex)
}

// buildCatchUpKeyLookup returns a function that yields the device's key at an index, and that needs no lock.
func (a *Account) buildCatchUpKeyLookup() func(index uint32) (mls.KeyPair, bool) {
	firstIndex, secrets := a.stored.CatchUpIndex, []virtualclient.CatchUpSecret{a.stored.CatchUpSecret}
	return func(index uint32) (mls.KeyPair, bool) {
		if len(secrets[0]) == 0 || index < firstIndex || index-firstIndex > maxCatchUpSteps {
			return mls.KeyPair{}, false
		}
		for uint32(len(secrets)) <= index-firstIndex {
			secrets = append(secrets, secrets[len(secrets)-1].Advance(1))
		}
		return secrets[index-firstIndex].DeriveKey(), true
	}
}

// deleteUsedCatchUpKeys runs when the device has applied the whole log. If it has missed nothing, it deletes its keys
// before the announced one: the service accepts no further commit that is sealed to them. It reports a change.
func (a *Account) deleteUsedCatchUpKeys() (isChanged bool) {
	if a.stored.InnerIsLost || a.stored.MissedEpochSequence != 0 {
		return false
	}
	announced := a.findCatchUpKey(a.session.PublicKey())
	if announced.GetIndex() <= a.stored.CatchUpIndex {
		return false
	}
	secret := a.deriveCatchUpSecret(announced.Index)
	if secret == nil || !bytes.Equal(secret.DeriveKey().Public, announced.PublicKey) {
		return false // A copy of the store has started another ratchet.
	}
	a.stored.CatchUpSecret, a.stored.CatchUpIndex = secret, announced.Index
	return true
}

// deleteCatchUpKey follows the revocation of deviceKey.
func (a *Account) deleteCatchUpKey(deviceKey []byte) {
	isRevoked := func(key *storepb.CatchUpKey) bool { return bytes.Equal(key.DeviceKey, deviceKey) }
	a.stored.CatchUpKeys = slices.DeleteFunc(a.stored.CatchUpKeys, isRevoked)
}

// AnnounceFirstCatchUpKey precedes the device's first sibling, or follows its link.
func (a *Account) AnnounceFirstCatchUpKey(ctx context.Context) error {
	if readLocked(a, func() bool { return a.findCatchUpKey(a.session.PublicKey()) != nil }) {
		return nil
	}
	return a.announceCatchUpKey(ctx)
}

// rotateCatchUpKey announces the next key if an inner commit has used the current one.
func (a *Account) rotateCatchUpKey(ctx context.Context) error {
	isDue := func() bool {
		return a.stored.CatchUpKeyEndEpoch != a.inner.Group().Epoch()+1 && !a.stored.InnerIsLost && a.stored.MissedEpochSequence == 0
	}
	if !readLocked(a, isDue) {
		return nil
	}
	return a.announceCatchUpKey(ctx)
}

func (a *Account) announceCatchUpKey(ctx context.Context) (err error) {
	key := &korvelv1.CatchUpKey{}
	a.mutex.Lock()
	endEpoch := a.inner.Group().Epoch() + 1
	key.Index = max(a.findCatchUpKey(a.session.PublicKey()).GetIndex()+1, a.stored.CatchUpIndex)
	secret := a.deriveCatchUpSecret(key.Index)
	isNewRatchet := secret == nil
	if isNewRatchet {
		secret = virtualclient.GenerateCatchUpSecret()
		a.stored.CatchUpSecret, a.stored.CatchUpIndex = secret, key.Index
		a.save(nil)
	}
	a.mutex.Unlock()
	key.PublicKey = secret.DeriveKey().Public
	key.Signature, err = virtualclient.SignCatchUpKey(a.session.Key(), key.Index, key.PublicKey)
	if err == nil && isNewRatchet {
		err = a.writer.Flush(ctx)
	}
	if err != nil {
		return err
	}
	request := &korvelv1.AnnounceCatchUpKeyRequest{Key: key}
	response, err := a.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_AnnounceCatchUpKey{AnnounceCatchUpKey: request}})
	if err != nil {
		return err
	}
	update := response.GetAccount()
	if update == nil {
		return fmt.Errorf("%w: no AccountUpdate", failure.ErrInvalidResponse)
	}
	isComplete, err := a.applyUpdate(update, nil)
	if err == nil && !isComplete { // The earlier keys are deleted only at the head of the log.
		err = a.Sync(ctx)
	}
	return cmp.Or(err, a.update(func() error {
		// Otherwise the service has a later key, which the device has now learnt.
		if bytes.Equal(a.findCatchUpKey(a.session.PublicKey()).GetPublicKey(), key.PublicKey) {
			a.stored.CatchUpKeyEndEpoch = endEpoch
		}
		return nil
	}))
}
