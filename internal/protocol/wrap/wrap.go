// Package wrap defines the outer layer with which a sealed group stores a message that no revoked device can decrypt
// (P8). The group's leader adds it. See docs/seals.md.
//
//	struct {
//	    uint16 prefix = 0xff01;
//	    opaque inner_digest[32];  // SHA-256 of the MLSMessage
//	    uint64 table_sequence;    // of the record that has the table, or 0
//	    Entry table<V>;           // empty unless table_sequence is 0
//	    opaque ciphertext[];
//	} WrappedMessage;
//
//	struct {
//	    uint32 recipient;         // a node index, or a device's tag
//	    opaque kem_output[32];
//	    opaque encrypted_key[32];
//	} Entry;
//
// The ciphertext's key derives from a random table key and inner_digest. The table has that key, encrypted with HPKE to
// the nodes of the ratchet tree that cover every member once the stale leaves' direct paths are blank, and to the
// device keys of the stale and evicted users' surviving devices, padded to a multiple of 8.
//
// The table key exists only in the leader's memory. One table serves an epoch and a set of revocations: the first
// record has it, and later ones name that record. Each replica checks that set when it applies the message, and the
// leader wraps again if another seal came first. A revoked device can receive a wrapped message before its lockout, so
// a device without an entry syncs its account before it reports a gap.
//
// The thief may have given a leaf keys that a surviving device cannot derive, so the leader wraps only once each such
// device has reported the leaf, by a commit or a ReportVerifiedEpochsRequest. The SDK reports a leaf when it gets it, a
// transferred one at the next commit, and a refreshed one at the next wrapped message. The accounts' answers about
// their devices' versions last 10 s, so ApproveLink waits 15 s before it links a device that cannot unwrap.
package wrap

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

const (
	label = "korvel wrapped message"
	// prefix is no MLS protocol version, so the service refuses a message that a client has wrapped.
	prefix                         = "\xff\x01"
	recipientBytes, kemOutputBytes = 4, 32
	entryBytes                     = recipientBytes + escrow.WrappedKeyBytes
	// deviceFlag distinguishes a device's tag from a node index.
	deviceFlag = 1 << 31
)

// MaxRecipients bounds a table, which every connected device gets, to 68 KiB.
const MaxRecipients = 1024

var (
	// ErrNoEntry reports that none of the given keys opens an entry of the table.
	ErrNoEntry = errors.New("wrap: no entry of the table decrypts with the given keys")
	// ErrTooManyRecipients reports a table that would exceed MaxRecipients.
	ErrTooManyRecipients = errors.New("wrap: too many recipients")
)

var suite = ciphersuite.Default()

// Table is a random key, and its encryption to each recipient.
type Table struct{ key, entries []byte }

func buildContext(groupID []byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(groupID), epoch)
}

// computeDeviceTag differs in each group and epoch. It need not be unique.
func computeDeviceTag(context, publicKey []byte) uint32 {
	return binary.BigEndian.Uint32(suite.Hash(slices.Concat(context, publicKey))) | deviceFlag
}

// NewTable returns a table for the members of public without excludedLeaves, and for the Ed25519 keys deviceKeys.
func NewTable(public *mls.PublicGroup, excludedLeaves []mls.LeafIndex, deviceKeys [][]byte) (*Table, error) {
	table := &Table{key: suite.RandomSecret()[:suite.KeySize()]}
	context := buildContext(public.Context().GroupID, public.Epoch())
	var ids []uint32
	var recipients []ciphersuite.Recipient
	addRecipient := func(id uint32, publicKey []byte) {
		ids, recipients = append(ids, id), append(recipients, ciphersuite.Recipient{PublicKey: publicKey, Plaintext: table.key})
	}
	err := public.Tree().VisitCover(excludedLeaves, func(node mls.NodeIndex, publicKey []byte) { addRecipient(uint32(node), publicKey) })
	if err != nil {
		return nil, err
	} else if len(ids)+escrow.CountRecipients(len(deviceKeys)) > MaxRecipients {
		return nil, ErrTooManyRecipients
	}
	for _, publicKey := range escrow.ListRecipients(suite.RandomSecret(), "", deviceKeys) {
		addRecipient(computeDeviceTag(context, publicKey), publicKey)
	}
	encryptedKeys, err := suite.EncryptBatchWithLabel(label, context, recipients)
	for index, encrypted := range encryptedKeys {
		table.entries = binary.BigEndian.AppendUint32(table.entries, ids[index])
		table.entries = append(append(table.entries, encrypted.KEMOutput...), encrypted.Ciphertext...)
	}
	return table, err
}

// deriveMessageKey returns a key that encrypts no other message, so its nonce is constant.
func deriveMessageKey(tableKey, innerDigest []byte) (key, nonce []byte) {
	return suite.ExpandWithLabel(suite.Extract(nil, tableKey), label, innerDigest, suite.KeySize()), make([]byte, suite.NonceSize())
}

// Encrypt wraps inner, which is an MLSMessage. The result has the table.
func (t *Table) Encrypt(inner []byte) (*Message, error) {
	digest := suite.Hash(inner)
	key, nonce := deriveMessageKey(t.key, digest)
	ciphertext, err := suite.Seal(key, nonce, nil, inner)
	return &Message{innerDigest: digest, Table: t.entries, ciphertext: ciphertext}, err
}

// Message is a wrapped message. The slices of a parsed one alias its encoding.
type Message struct {
	// TableSequence is that of an earlier record of the same epoch, whose Table applies. With zero the message has its own.
	TableSequence uint64
	Table         []byte

	innerDigest, ciphertext []byte
}

// Marshal returns the body of the message's record.
func (m *Message) Marshal() []byte {
	header := binary.BigEndian.AppendUint64(append([]byte(prefix), m.innerDigest...), m.TableSequence)
	return append(wire.AppendVector(header, m.Table), m.ciphertext...)
}

// Parse returns nil unless body is a wrapped message.
func Parse(body []byte) *Message {
	if len(body) < len(prefix) || string(body[:len(prefix)]) != prefix {
		return nil
	}
	m, input := &Message{}, cryptobyte.String(body[len(prefix):])
	if !input.ReadBytes(&m.innerDigest, sha256.Size) || !input.ReadUint64(&m.TableSequence) || !wire.ReadVector(&input, &m.Table) ||
		len(m.Table)%entryBytes != 0 || len(m.Table) > MaxRecipients*entryBytes {
		return nil
	}
	m.ciphertext = input
	return m
}

// maxOpenAttempts allows for colliding tags, and bounds the work that a forged table causes.
const maxOpenAttempts = 4

// OpenTable returns the key in table, which is a Message.Table of epoch.
func OpenTable(table, groupID []byte, epoch uint64, nodeKeys []mls.NodeSecret, deviceKey ed25519.PrivateKey) ([]byte, error) {
	context, privateKeys := buildContext(groupID, epoch), map[uint32][]byte{}
	for _, key := range nodeKeys {
		privateKeys[uint32(key.Node)] = key.Secret
	}
	deviceKeyPair := escrow.ConvertDeviceKey(deviceKey)
	privateKeys[computeDeviceTag(context, deviceKeyPair.Public)] = deviceKeyPair.Private
	attemptCount := 0
	for entry := range slices.Chunk(table, entryBytes) {
		privateKey, encrypted := privateKeys[binary.BigEndian.Uint32(entry)], entry[recipientBytes:]
		if privateKey == nil || attemptCount == maxOpenAttempts {
			continue
		}
		attemptCount++
		ciphertext := ciphersuite.HPKECiphertext{KEMOutput: encrypted[:kemOutputBytes], Ciphertext: encrypted[kemOutputBytes:]}
		if key, err := suite.DecryptWithLabel(ciphersuite.KeyPair{Private: privateKey}, label, context, ciphertext); err == nil {
			return key, nil
		}
	}
	return nil, ErrNoEntry
}

// Decrypt returns the inner message. tableKey is a result of OpenTable.
func (m *Message) Decrypt(tableKey []byte) ([]byte, error) {
	key, nonce := deriveMessageKey(tableKey, m.innerDigest)
	inner, err := suite.Open(key, nonce, nil, m.ciphertext)
	if err == nil && !bytes.Equal(suite.Hash(inner), m.innerDigest) {
		return nil, errors.New("wrap: the message does not match inner_digest")
	}
	return inner, err
}

// ComputeDigest returns the SHA-256 of the MLSMessage in body, which need not be wrapped.
func ComputeDigest(body []byte) []byte {
	if m := Parse(body); m != nil {
		return m.innerDigest
	}
	return new(sha256.Sum256(body))[:]
}
