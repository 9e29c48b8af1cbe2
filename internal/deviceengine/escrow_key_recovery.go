package deviceengine

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A store can lack the escrow key if the account got it after the store's backup, or if release 0.2.0 linked the device.

// firstEscrowKeyFormatVersion is the first store format whose links keep the escrow key.
const firstEscrowKeyFormatVersion = 3

func encodeEscrowKeyClaim(escrowKey []byte) []byte {
	return append([]byte("korvel escrow key of this device "), escrowKey...)
}

// endorseEscrowKey returns escrowKey and its signature by the device key.
func (d *Device) endorseEscrowKey(escrowKey []byte) []byte {
	return slices.Concat(escrowKey, ed25519.Sign(d.key, encodeEscrowKeyClaim(escrowKey)))
}

// adoptEscrowKeyEndorsement accepts the escrow key that a later copy of this store has named. The service cannot have
// chosen it. The caller holds the mutex.
func (a *account) adoptEscrowKeyEndorsement(listed *korvelv1.Device) {
	endorsement := listed.EscrowKeyEndorsement
	if len(endorsement) != korvelv1.EscrowKeyEndorsementBytes {
		return
	}
	key, signature := endorsement[:ed25519.PublicKeySize], endorsement[ed25519.PublicKeySize:]
	if ed25519.Verify(a.device.getPublicKey(), encodeEscrowKeyClaim(key), signature) {
		a.stored.EndorsedEscrowKey = key
	}
}

// lacksEscrowKey reports that a leaf of the user may have an escrow key that the device does not hold.
func (a *account) lacksEscrowKey() bool {
	return slices.ContainsFunc(a.device.keyring.Epochs(), func(epoch *virtualclient.Epoch) bool {
		issued, err := credential.Parse(epoch.Credential())
		return err == nil && !a.holdsEscrowKey(issued)
	})
}

// holdsOmittedEscrowKey reports that the sender of transfer lacks an escrow key which a leaf of the user may have and
// this device holds. The caller holds the mutex.
func (a *account) holdsOmittedEscrowKey(transfer *virtualclient.Transfer) bool {
	sent := &storepb.EpochTransfer{}
	_ = sent.UnmarshalVT(transfer.ApplicationData) // Invalid data has no seeds.
	keys := a.listSigningKeys()
	return slices.ContainsFunc(a.device.keyring.Epochs(), func(epoch *virtualclient.Epoch) bool {
		issued, err := credential.Parse(epoch.Credential())
		return err == nil && !isOwnEscrowKey(issued) && slices.ContainsFunc(keys, func(key mls.KeyPair) bool {
			return bytes.Equal(key.Public, issued.EscrowKey) && !transfer.HasSigningKey(key.Public) &&
				!bytes.Contains(sent.RetiredSigningSeeds, key.Private[:ed25519.SeedSize])
		})
	})
}
