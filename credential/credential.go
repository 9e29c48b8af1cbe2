// Package credential defines the identities that Korvel puts into MLS basic
// credentials, and the checks that the service and the devices share.
//
// A leaf of an outer group carries a Credential, which the service signs. A leaf
// of an inner group carries a DeviceID.
package credential

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// MaxUserLength is the largest size of Credential.User in bytes.
	MaxUserLength  = maxFieldLength
	maxFieldLength = 255
	formatVersion  = 1
	// escrowedEpochIDLength is the size of an EpochID that EscrowKey follows.
	escrowedEpochIDLength = 32
)

// Errors that this package returns, possibly wrapped.
var (
	ErrMalformed          = errors.New("credential: malformed")
	ErrUnsupportedVersion = errors.New("credential: unsupported version")
	ErrUnknownIssuer      = errors.New("credential: unknown issuer key")
	ErrInvalidSignature   = errors.New("credential: invalid issuer signature")
	ErrKeyMismatch        = errors.New("credential: leaf signature key differs from the certified key")
	ErrInvalidSuccessor   = errors.New("credential: invalid successor")
)

// Credential certifies the signing key of a user's virtual client. Every member
// of a group that the user is in can read all of its fields.
type Credential struct {
	User string
	// Epoch is the credential epoch: a counter in the account's log that keeps
	// rising when the inner group is replaced.
	Epoch uint64
	// RevocationCount is the account's revocation count at issuance.
	RevocationCount uint64
	// EpochID identifies the derivation epoch that SigningKey is derived from.
	EpochID    []byte
	SigningKey []byte
	// EscrowKey is empty, or the SigningKey of an earlier credential, whose private key all the user's devices have.
	EscrowKey   []byte
	IssuerKeyID KeyID
	Signature   []byte
}

// GetEscrowKey returns the key to which members encrypt message keys while a leaf with c is evicted.
func (c *Credential) GetEscrowKey() []byte {
	if len(c.EscrowKey) > 0 {
		return c.EscrowKey
	}
	return c.SigningKey
}

// Marshal returns the identity of the MLS basic credential:
//
//	uint8   version = 1
//	uint32  issuer_key_id
//	uvarint credential_epoch
//	uvarint revocation_count
//	opaque  user<1..255>, epoch_id<1..255>, signing_key<1..255>
//	opaque  signature[64]
//
// An epoch_id of 64 bytes is EpochID followed by EscrowKey, a form that release 0.2.0 accepts from other users.
// The encoding is canonical: Parse accepts no other encoding of c.
func (c *Credential) Marshal() []byte {
	const maxHeaderSize = 1 + 4 + 2*binary.MaxVarintLen64 + 3
	out := make([]byte, 0, maxHeaderSize+len(c.User)+len(c.EpochID)+len(c.EscrowKey)+len(c.SigningKey)+len(c.Signature))
	return append(c.appendSignedFields(out), c.Signature...)
}

func (c *Credential) appendSignedFields(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, formatVersion), uint32(c.IssuerKeyID))
	dst = binary.AppendUvarint(dst, c.Epoch)
	dst = binary.AppendUvarint(dst, c.RevocationCount)
	dst = append(append(dst, byte(len(c.User))), c.User...)
	dst = append(append(append(dst, byte(len(c.EpochID)+len(c.EscrowKey))), c.EpochID...), c.EscrowKey...)
	return append(append(dst, byte(len(c.SigningKey))), c.SigningKey...)
}

// Parse decodes identity without verifying its signature. The byte slices of
// the result alias identity.
func Parse(identity []byte) (*Credential, error) {
	input := cryptobyte.String(identity)
	var version uint8
	if !input.ReadUint8(&version) {
		return nil, fmt.Errorf("%w: identity is empty", ErrMalformed)
	}
	if version != formatVersion {
		return nil, fmt.Errorf("%w: got %d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	var c Credential
	var user []byte
	if !input.ReadUint32((*uint32)(&c.IssuerKeyID)) ||
		!readUvarint(&input, &c.Epoch) || !readUvarint(&input, &c.RevocationCount) ||
		!readField(&input, &user) || !readField(&input, &c.EpochID) || !readField(&input, &c.SigningKey) ||
		len(input) != ed25519.SignatureSize {
		return nil, fmt.Errorf("%w: identity of %d bytes does not decode", ErrMalformed, len(identity))
	}
	c.User, c.Signature = string(user), slices.Clip(input)
	if len(c.EpochID) == escrowedEpochIDLength+ed25519.PublicKeySize {
		c.EpochID, c.EscrowKey = slices.Clip(c.EpochID[:escrowedEpochIDLength]), c.EpochID[escrowedEpochIDLength:]
	}
	if err := c.validateFields(); err != nil {
		return nil, err
	}
	return &c, nil
}

// readUvarint reads the shortest base-128 encoding of an integer.
func readUvarint(input *cryptobyte.String, out *uint64) bool {
	value, size := binary.Uvarint(*input)
	*out = value
	return (size == 1 || size > 1 && (*input)[size-1] != 0) && input.Skip(size)
}

func readField(input *cryptobyte.String, out *[]byte) bool {
	ok := input.ReadUint8LengthPrefixed((*cryptobyte.String)(out))
	*out = slices.Clip(*out)
	return ok
}

func (c *Credential) validateFields() error {
	for _, field := range [...]struct {
		name   string
		length int
	}{{"user", len(c.User)}, {"epoch_id", len(c.EpochID)}, {"signing_key", len(c.SigningKey)}} {
		if field.length == 0 || field.length > maxFieldLength {
			return fmt.Errorf("%w: %s has %d bytes, expected 1 to %d", ErrMalformed, field.name, field.length, maxFieldLength)
		}
	}
	isAmbiguous := len(c.EpochID) == escrowedEpochIDLength+ed25519.PublicKeySize
	if isAmbiguous ||
		len(c.EscrowKey) > 0 && (len(c.EpochID) != escrowedEpochIDLength || len(c.EscrowKey) != ed25519.PublicKeySize) {
		return fmt.Errorf("%w: epoch_id has %d bytes and escrow_key %d, expected 32 each, or no escrow_key and not 64",
			ErrMalformed, len(c.EpochID), len(c.EscrowKey))
	}
	if !utf8.ValidString(c.User) {
		return fmt.Errorf("%w: user %q is not UTF-8", ErrMalformed, c.User)
	}
	return nil
}

// IsStale reports whether a device was revoked after c was issued (I2).
func (c *Credential) IsStale(accountRevocationCount uint64) bool {
	return c.RevocationCount < accountRevocationCount
}

// Refreshes reports whether replacing previous with c is a refresh (I2).
func (c *Credential) Refreshes(previous *Credential) bool {
	return previous.IsStale(c.RevocationCount)
}

// CheckSuccessor returns ErrInvalidSuccessor unless next may replace previous
// in a group (I3). The caller verifies the signature of next.
func CheckSuccessor(previous, next *Credential) error {
	switch {
	case next.User != previous.User:
		return fmt.Errorf("%w: user changes from %q to %q", ErrInvalidSuccessor, previous.User, next.User)
	case next.Epoch < previous.Epoch:
		return fmt.Errorf("%w: credential epoch decreases from %d to %d", ErrInvalidSuccessor, previous.Epoch, next.Epoch)
	case next.RevocationCount < previous.RevocationCount:
		return fmt.Errorf("%w: revocation count decreases from %d to %d",
			ErrInvalidSuccessor, previous.RevocationCount, next.RevocationCount)
	case next.Epoch == previous.Epoch && (next.RevocationCount != previous.RevocationCount ||
		!bytes.Equal(next.EpochID, previous.EpochID) || !bytes.Equal(next.SigningKey, previous.SigningKey) ||
		!bytes.Equal(next.EscrowKey, previous.EscrowKey)):
		return fmt.Errorf("%w: two different credentials have credential epoch %d", ErrInvalidSuccessor, next.Epoch)
	}
	return nil
}
