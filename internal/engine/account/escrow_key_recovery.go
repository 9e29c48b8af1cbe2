package account

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A store can lack the escrow key if the account got it after the store's backup, or if release 0.2.0 linked the device.

// firstEscrowKeyFormatVersion is the first store format whose links keep the escrow key.
const firstEscrowKeyFormatVersion = 3

// endorseEscrowKey returns escrowKey and its signature by the device key.
func (a *Account) endorseEscrowKey(escrowKey []byte) []byte {
	return korvelv1.EndorseKey(a.session.Key(), escrowKey)
}

// adoptEscrowKeyEndorsement accepts the escrow key that a later copy of this store has named. The service cannot have
// chosen it. The caller holds the mutex.
func (a *Account) adoptEscrowKeyEndorsement(listed *korvelv1.Device) {
	if key := korvelv1.VerifyKeyEndorsement(a.session.PublicKey(), listed.EscrowKeyEndorsement); key != nil {
		a.stored.EndorsedEscrowKey = key
	}
}

// lacksEscrowKey reports that a leaf of the user may have an escrow key that the device does not hold.
func (a *Account) lacksEscrowKey() bool { return len(a.listEpochsWithoutEscrowKey()) > 0 }

func (a *Account) listEpochsWithoutEscrowKey() (credentialEpochs []uint64) {
	held := a.buildHeldKeySet()
	for _, epoch := range a.keyring.Epochs() {
		issued, err := credential.Parse(epoch.Credential())
		if err == nil && !held.holdsEscrowKey(issued) {
			credentialEpochs = append(credentialEpochs, issued.Epoch)
		}
	}
	return credentialEpochs
}

// updateLeavesWithoutEscrowKey makes the update of each leaf due whose escrow key the device lacks, since the key's
// holders may never connect again (P7). That helps only if the device holds the key of the current credential.
func (a *Account) updateLeavesWithoutEscrowKey(ctx context.Context) error {
	a.mutex.Lock()
	if a.hasCheckedEscrowKey = true; a.buildHeldKeySet().holdsEscrowKey(a.credential) {
		a.epochsWithoutEscrowKey.Store(new(a.listEpochsWithoutEscrowKey()))
	}
	a.mutex.Unlock()
	err := a.groups.ScheduleEscrowKeyUpdates(ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasCheckedEscrowKey = a.hasCheckedEscrowKey && err == nil
	return err
}

// NeedsEscrowKeyUpdate reports that a leaf of CredentialEpoch must be replaced, because the device lacks its escrow key.
// It takes no lock.
func (a *Account) NeedsEscrowKeyUpdate(credentialEpoch uint64) bool {
	epochs := a.epochsWithoutEscrowKey.Load()
	return epochs != nil && slices.Contains(*epochs, credentialEpoch)
}

// SyncEscrowKeys waits for a sibling's transfer if the device lacks an escrow key.
func (a *Account) SyncEscrowKeys(ctx context.Context) error {
	if !readLocked(a, a.lacksEscrowKey) {
		return nil
	}
	return a.SyncEpochs(ctx)
}

// holdsOmittedEscrowKey reports that the sender of transfer lacks an escrow key which a leaf of the user may have and
// this device holds. The caller holds the mutex.
func (a *Account) holdsOmittedEscrowKey(transfer *virtualclient.Transfer) bool {
	sent := &storepb.EpochTransfer{}
	_ = sent.UnmarshalVT(transfer.ApplicationData) // Invalid data has no seeds.
	used := keySet{}
	for _, epoch := range a.keyring.Epochs() {
		if issued, err := credential.Parse(epoch.Credential()); err == nil && !isOwnEscrowKey(issued) {
			used[string(issued.EscrowKey)] = true
		}
	}
	return slices.ContainsFunc(a.listSigningKeys(), func(key mls.KeyPair) bool {
		return used[string(key.Public)] && !transfer.HasSigningKey(key.Public) &&
			!bytes.Contains(sent.RetiredSigningSeeds, key.Private[:ed25519.SeedSize])
	})
}

// updateEscrowKeyRequest precedes the application of record. A device that resyncs only to obtain the escrow key still
// follows its siblings' commits until its own is accepted. The caller holds the mutex.
func (a *Account) updateEscrowKeyRequest(record *korvelv1.AccountRecord) {
	if !a.stored.NeedsEscrowKey || !a.stored.InnerIsLost || record.Kind != korvelv1.AccountRecord_INNER_COMMIT {
		return
	}
	if a.pending[formatPendingKey(record.Body)] != nil {
		a.stored.NeedsEscrowKey = false
	} else if !a.mayRollBackInnerGroup() {
		a.stored.InnerIsLost = false
	}
}
