package escrow

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
)

// A restored eviction can precede its user's recovery, so that no device has a key of the evicted leaf. A key update
// gives such evictions the account's current escrow key (P7). It needs two parties: the service signs it, and the
// member who rebuilds the group makes it the authenticated data of a commit. See journal/restored-evictions.md.

const keyUpdateLabel = "korvel escrow keys"

// SignKeyUpdate returns the authenticated data for update. senderSeed is that of the group's external sender.
func SignKeyUpdate(update *escrowpb.KeyUpdate, senderSeed []byte) ([]byte, error) {
	encoded, _ := update.MarshalVT() // Its fields cannot fail to encode.
	signature, err := suite.SignWithLabel(suite.DeriveSigningKey(senderSeed), keyUpdateLabel, encoded)
	return slices.Concat([]byte(keyUpdateLabel), signature, encoded), err
}

// VerifyKeyUpdate returns the keys in authenticatedData, or nil unless that is a key update which the external sender
// of group has signed for it.
func VerifyKeyUpdate(authenticatedData []byte, group *mls.GroupContext) []*escrowpb.UserKey {
	signed, found := bytes.CutPrefix(authenticatedData, []byte(keyUpdateLabel))
	if !found || len(signed) < ed25519.SignatureSize {
		return nil
	}
	signature, encoded, update := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:], &escrowpb.KeyUpdate{}
	senders, _ := group.Extensions.ExternalSenders() // A malformed list has no sender.
	if len(senders) == 0 || suite.VerifyWithLabel(senders[0].SignatureKey, keyUpdateLabel, encoded, signature) != nil ||
		update.UnmarshalVT(encoded) != nil || !bytes.Equal(update.GroupId, group.GroupID) {
		return nil
	}
	return update.Keys
}
