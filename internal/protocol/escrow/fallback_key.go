package escrow

import (
	"bytes"
	"crypto/ed25519"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
)

// A surviving device can lack the escrow key of its evicted leaf, so the inner layer has a second recipient (P7).

const (
	// RebuildLabel is the authenticated data of a commit whose author has just offered to replace each evicted leaf by
	// whichever KeyPackage the service hands out. A key that the service names there gives it no further access.
	RebuildLabel = "korvel rebuild"
	// escrowKeyComponent is the private-use SafeAAD item of a Remove proposal that has the account's current escrow key.
	escrowKeyComponent mls.ComponentID = 0x8003
)

// BuildProposalItems returns the SafeAAD of a Remove proposal that names escrowKey, which may be empty.
func BuildProposalItems(escrowKey []byte) mls.Components {
	if len(escrowKey) == 0 {
		return nil
	}
	return mls.Components{{ID: escrowKeyComponent, Data: escrowKey}}
}

// selectFallbackKey returns the signing key of evicted, which a device has even if release 0.2.0 has linked it. A rebuild
// takes the key in proposal instead if that is new, because the restored leaf may precede the account's recovery.
func selectFallbackKey(evicted *credential.Credential, proposal *mls.VerifiedProposal, commit *mls.CommitSummary) []byte {
	if string(commit.AuthenticatedData) == RebuildLabel {
		items, _ := mls.ParseComponents(proposal.AuthenticatedData) // A malformed list has no key.
		if key, _ := items.Find(escrowKeyComponent); len(key) == ed25519.PublicKeySize && !bytes.Equal(key, evicted.GetEscrowKey()) {
			return bytes.Clone(key)
		}
	}
	return evicted.SigningKey
}

// EncryptForEvictions is EncryptForUsers with both keys of each of evictions, which is nil for an unverified user.
func EncryptForEvictions(groupID []byte, epoch uint64, messageKeys []byte, evictions []*escrowpb.Eviction) (
	ciphertext []byte, userKeys [][]byte, err error,
) {
	var signingKeys [][]byte
	var userIndexes []int
	for index, eviction := range evictions {
		signingKeys, userIndexes = append(signingKeys, eviction.GetSigningKey()), append(userIndexes, index)
		if key := eviction.GetFallbackKey(); len(key) > 0 && !bytes.Equal(key, eviction.SigningKey) {
			signingKeys, userIndexes = append(signingKeys, key), append(userIndexes, index)
		}
	}
	ciphertext, wrappedKeys, err := EncryptForUsers(groupID, epoch, messageKeys, signingKeys)
	userKeys = make([][]byte, len(evictions))
	for position, index := range userIndexes {
		userKeys[index] = append(userKeys[index], wrappedKeys[position]...)
	}
	return ciphertext, userKeys, err
}
