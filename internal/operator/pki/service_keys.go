package pki

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/credential"
)

// The PEM types of ServiceKeysFile. Each key has 32 bytes.
const (
	blockIssuerList    = "KORVEL V1 ISSUER LIST"
	blockRootKey       = "KORVEL V1 ROOT PRIVATE KEY"
	blockSenderKey     = "KORVEL V1 SENDER PRIVATE KEY"
	blockIssuerKey     = "KORVEL V1 ISSUER PRIVATE KEY"
	blockStorageKey    = "KORVEL V1 STORAGE KEY"
	blockReceiptKey    = "KORVEL V1 RECEIPT KEY"
	blockRotationTimes = "KORVEL V1 ROTATION TIMES"
	// Only releases before 0.4.0 wrote these.
	blockNextIssuerKey    = "KORVEL V1 NEXT ISSUER PRIVATE KEY"
	blockRetiredIssuerKey = "KORVEL V1 RETIRED ISSUER PUBLIC KEY"

	secretKeyBytes = 32
)

// ErrNeedsUpgrade means that a release before 0.4.0 wrote a file.
var ErrNeedsUpgrade = errors.New(`it is from a release before 0.4.0: run "korvel cluster upgrade" on the cluster's directory, ` +
	"and install the files that it writes")

// ServiceKeys are a deployment's keys. The cluster's Directory has all of them, and SelectForRole chooses those of a node.
type ServiceKeys struct {
	// List holds the public keys, and SignedList is its encoding. Every role has them.
	List       *credential.IssuerList
	SignedList []byte
	// Sender signs the service's Remove proposals. Every group's context names it, so it never changes.
	Sender ed25519.PrivateKey
	// Issuer signs credentials.
	Issuer ed25519.PrivateKey

	storageKey []byte
	// receiptKey is nil unless an issuer key is distrusted.
	receiptKey []byte
	// root signs List, and the upcoming issuer keys are derived from it. No node has it.
	root ed25519.PrivateKey
	// rotationTimes are those of the latest upcomingKeyCount rotations, oldest first.
	rotationTimes []time.Time
}

// GenerateServiceKeys returns the keys of a new cluster.
func GenerateServiceKeys() (*ServiceKeys, error) {
	return createServiceKeys(ed25519.NewKeyFromSeed(generateSecret()), ed25519.NewKeyFromSeed(generateSecret()), nil)
}

func createServiceKeys(sender, issuer ed25519.PrivateKey, retiredKeys []ed25519.PublicKey) (*ServiceKeys, error) {
	k := &ServiceKeys{Sender: sender, Issuer: issuer, storageKey: generateSecret(), root: ed25519.NewKeyFromSeed(generateSecret())}
	return k, k.signList(1, retiredKeys, 0)
}

func generateSecret() []byte {
	secret := make([]byte, secretKeyBytes)
	_, _ = rand.Read(secret) // It never fails.
	return secret
}

func deriveSecret(secret []byte, label string) []byte {
	derived, _ := hkdf.Key(sha256.New, secret, nil, label, secretKeyBytes) // It fails only for a greater length.
	return derived
}

// SelectForRole returns the keys that role needs: no secret for a gateway, and no signing key for an operator.
func (k *ServiceKeys) SelectForRole(role Role) *ServiceKeys {
	selected := &ServiceKeys{List: k.List, SignedList: k.SignedList}
	if role == RoleDataNode {
		selected.Sender, selected.Issuer, selected.receiptKey = k.Sender, k.Issuer, k.receiptKey
	}
	if role == RoleDataNode || role == RoleOperator {
		selected.storageKey = k.storageKey
	}
	return selected
}

// CheckRole returns an error unless k has exactly the secrets of role.
func (k *ServiceKeys) CheckRole(role Role) error {
	blocks, allowed := k.listSecretBlocks(), k.SelectForRole(role).listSecretBlocks()
	for index, block := range blocks {
		if block.Bytes != nil && allowed[index].Bytes == nil {
			return fmt.Errorf("%s has the block %q, which the role %q must not hold", ServiceKeysFile, block.Type, role)
		}
		if block.Bytes == nil && block.Type != blockRootKey && role == RoleDataNode {
			return fmt.Errorf("%s lacks the block %q, which the role %q needs", ServiceKeysFile, block.Type, role)
		}
	}
	return nil
}

// DeriveStorageKey returns the 32-byte key that encrypts the data named by label outside the nodes, such as backups.
// No rotation changes it. It returns nil for the keys of a gateway.
func (k *ServiceKeys) DeriveStorageKey(label string) []byte {
	if k.storageKey == nil {
		return nil
	}
	return deriveSecret(k.storageKey, "Korvel storage key: "+label)
}

// listSecretBlocks returns a block without bytes for an absent key.
func (k *ServiceKeys) listSecretBlocks() []*pem.Block {
	buildBlock := func(blockType string, key []byte) *pem.Block {
		return &pem.Block{Type: blockType, Bytes: key[:min(len(key), secretKeyBytes)]} // A private key starts with its seed.
	}
	blocks := []*pem.Block{
		buildBlock(blockRootKey, k.root), buildBlock(blockIssuerKey, k.Issuer), buildBlock(blockSenderKey, k.Sender),
		buildBlock(blockStorageKey, k.storageKey),
	}
	if len(k.List.ListKeys(credential.KeyDistrusted)) > 0 {
		blocks = append(blocks, buildBlock(blockReceiptKey, k.receiptKey))
	}
	return blocks
}

// Save writes the keys to path.
func (k *ServiceKeys) Save(path string) error { return WriteSecretFile(path, k.encode()) }

func (k *ServiceKeys) encode() (data []byte) {
	// The list is last, so that a truncated file does not load.
	for _, block := range append(k.listSecretBlocks(),
		&pem.Block{Type: blockRotationTimes, Bytes: []byte(formatTimes(k.rotationTimes))},
		&pem.Block{Type: blockIssuerList, Bytes: k.SignedList},
	) {
		if len(block.Bytes) > 0 {
			data = append(data, pem.EncodeToMemory(block)...)
		}
	}
	return data
}

// LoadServiceKeys reads the file that Save wrote, and verifies its list.
func LoadServiceKeys(path string) (*ServiceKeys, error) {
	blocks, err := readKeyBlocks(path)
	if err != nil {
		return nil, err
	}
	k, err := decodeServiceKeys(blocks)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

// keyBlocks maps a PEM type to its blocks.
type keyBlocks map[string][]*pem.Block

func readKeyBlocks(path string) (keyBlocks, error) {
	data, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	return decodeKeyBlocks(path, data)
}

// decodeKeyBlocks names path in its errors.
func decodeKeyBlocks(path string, data []byte) (keyBlocks, error) {
	knownTypes := []string{
		blockIssuerList, blockRotationTimes, blockRootKey, blockSenderKey, blockIssuerKey, blockStorageKey,
		blockReceiptKey, blockNextIssuerKey, blockRetiredIssuerKey,
	}
	blocks := keyBlocks{}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		switch {
		case !slices.Contains(knownTypes, block.Type), blocks[block.Type] != nil && block.Type != blockRetiredIssuerKey:
			return nil, fmt.Errorf("%s: block %q is unknown or repeated", path, block.Type)
		case len(block.Bytes) != secretKeyBytes && strings.HasSuffix(block.Type, " KEY"):
			return nil, fmt.Errorf("%s: block %q has %d bytes, expected %d", path, block.Type, len(block.Bytes), secretKeyBytes)
		}
		blocks[block.Type] = append(blocks[block.Type], block)
	}
	return blocks, nil
}

func (b keyBlocks) getBytes(blockType string) []byte {
	if b[blockType] == nil {
		return nil
	}
	return b[blockType][0].Bytes
}

func (b keyBlocks) getPrivateKey(blockType string) ed25519.PrivateKey {
	if b[blockType] == nil {
		return nil
	}
	return ed25519.NewKeyFromSeed(b.getBytes(blockType))
}

func decodeServiceKeys(blocks keyBlocks) (k *ServiceKeys, err error) {
	k = &ServiceKeys{
		SignedList: blocks.getBytes(blockIssuerList), storageKey: blocks.getBytes(blockStorageKey), receiptKey: blocks.getBytes(blockReceiptKey),
		Sender: blocks.getPrivateKey(blockSenderKey), Issuer: blocks.getPrivateKey(blockIssuerKey), root: blocks.getPrivateKey(blockRootKey),
	}
	if blocks[blockNextIssuerKey] != nil || blocks[blockRetiredIssuerKey] != nil {
		return nil, ErrNeedsUpgrade
	} else if k.SignedList == nil {
		return nil, fmt.Errorf("block %q is missing", blockIssuerList)
	}
	if k.List, err = credential.VerifyIssuerList(k.SignedList, nil); err != nil {
		return nil, err
	}
	for blockType, listedKeys := range map[string][]ed25519.PublicKey{
		blockRootKey: {k.List.RootKey}, blockSenderKey: {k.List.SenderKey}, blockIssuerKey: k.List.ListKeys(credential.KeyActive),
	} {
		if key := blocks.getPrivateKey(blockType); key != nil && (len(listedKeys) != 1 || !listedKeys[0].Equal(key.Public())) {
			return nil, fmt.Errorf("block %q is not the key that block %q names", blockType, blockIssuerList)
		}
	}
	k.rotationTimes, err = parseTimes(string(blocks.getBytes(blockRotationTimes)))
	return k, err
}

// convertLegacyKeys adds a root key and a storage key to a file of a release before 0.4.0. It drops that file's next
// issuer key, which every gateway held.
func convertLegacyKeys(path string) (*ServiceKeys, error) {
	blocks, err := readKeyBlocks(path)
	if err != nil {
		return nil, err
	}
	if blocks[blockSenderKey] == nil || blocks[blockIssuerKey] == nil || blocks[blockIssuerList] != nil {
		return nil, fmt.Errorf("%s needs the blocks %q and %q, and no block %q", path, blockSenderKey, blockIssuerKey, blockIssuerList)
	}
	var retiredKeys []ed25519.PublicKey
	for _, block := range blocks[blockRetiredIssuerKey] {
		retiredKeys = append(retiredKeys, block.Bytes)
	}
	return createServiceKeys(blocks.getPrivateKey(blockSenderKey), blocks.getPrivateKey(blockIssuerKey), retiredKeys)
}
