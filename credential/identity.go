package credential

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/mls/ciphersuite"
)

// A user's identity key is the escrow key: the signing key of the account's first or recovering credential, which every
// sibling keeps. The issuer can put any key into a credential, so a leaf also proves that the identity key has signed
// its signing key. See journal/safety-numbers.md.

const (
	// identityProofLabel is the SignWithLabel label of that proof.
	identityProofLabel = "Korvel identity proof"
	safetyNumberLabel  = "Korvel safety number v1"
)

// NeedsIdentityProof reports whether the identity key differs from the signing key.
func (c *Credential) NeedsIdentityProof() bool { return !bytes.Equal(c.GetEscrowKey(), c.SigningKey) }

func (c *Credential) encodeIdentityProof() []byte {
	return slices.Concat([]byte{byte(len(c.SigningKey))}, c.SigningKey, []byte(c.User))
}

// SignIdentityProof takes the key pair of c.EscrowKey.
func (c *Credential) SignIdentityProof(identityKey ciphersuite.KeyPair) ([]byte, error) {
	return ciphersuite.Default().SignWithLabel(identityKey, identityProofLabel, c.encodeIdentityProof())
}

// HasProvenIdentity reports whether the holder of c.GetEscrowKey has chosen c.SigningKey. proof may be nil.
func (c *Credential) HasProvenIdentity(proof []byte) bool {
	return !c.NeedsIdentityProof() ||
		ciphersuite.Default().VerifyWithLabel(c.EscrowKey, identityProofLabel, c.encodeIdentityProof(), proof) == nil
}

// FormatSafetyNumber returns eight blocks of five digits, which is 132 bits.
func FormatSafetyNumber(user string, identityKey []byte) string {
	digest := sha256.Sum256(slices.Concat([]byte(safetyNumberLabel), []byte{byte(len(identityKey))}, identityKey, []byte(user)))
	var blocks []string
	for part := range slices.Chunk(digest[:], 4) {
		blocks = append(blocks, fmt.Sprintf("%05d", binary.BigEndian.Uint32(part)%100_000))
	}
	return strings.Join(blocks, " ")
}
