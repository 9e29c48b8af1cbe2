package pki

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"slices"
)

// The PEM types of ServiceKeysFile. Each block holds a 32-byte Ed25519 seed or public key.
const (
	blockSenderKey        = "KORVEL V1 SENDER PRIVATE KEY"
	blockIssuerKey        = "KORVEL V1 ISSUER PRIVATE KEY"
	blockNextIssuerKey    = "KORVEL V1 NEXT ISSUER PRIVATE KEY"
	blockRetiredIssuerKey = "KORVEL V1 RETIRED ISSUER PUBLIC KEY"
)

// ServiceKeys are the keys that all nodes of a cluster share.
type ServiceKeys struct {
	// Sender signs the service's Remove proposals. Every group's context names it, so it never changes.
	Sender ed25519.PrivateKey
	// Issuer signs credentials.
	Issuer ed25519.PrivateKey
	// NextIssuer is trusted already, so that nodes may start signing with it in any order.
	NextIssuer ed25519.PrivateKey
	// RetiredIssuers signed credentials that may still be in leaves.
	RetiredIssuers []ed25519.PublicKey
}

// GenerateServiceKeys returns the keys of a new cluster.
func GenerateServiceKeys() *ServiceKeys {
	return &ServiceKeys{Sender: generateSigningKey(), Issuer: generateSigningKey(), NextIssuer: generateSigningKey()}
}

func generateSigningKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails
	return key
}

// RotateIssuer starts signing with NextIssuer and generates its successor. Nodes with the keys from
// before and after one rotation accept each other's credentials.
func (k *ServiceKeys) RotateIssuer() {
	k.RetiredIssuers = append(k.RetiredIssuers, k.Issuer.Public().(ed25519.PublicKey))
	k.Issuer, k.NextIssuer = k.NextIssuer, generateSigningKey()
}

// ListTrustedIssuers returns the public keys whose credentials are valid.
func (k *ServiceKeys) ListTrustedIssuers() []ed25519.PublicKey {
	return append(slices.Clone(k.RetiredIssuers), k.Issuer.Public().(ed25519.PublicKey), k.NextIssuer.Public().(ed25519.PublicKey))
}

// Save writes the keys to path.
func (k *ServiceKeys) Save(path string) error {
	encodeBlock := func(blockType string, key []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: key})
	}
	var data []byte
	// The required blocks are last, so that a truncated file does not load.
	for _, key := range k.RetiredIssuers {
		data = append(data, encodeBlock(blockRetiredIssuerKey, key)...)
	}
	return WriteSecretFile(path, slices.Concat(data, encodeBlock(blockIssuerKey, k.Issuer.Seed()),
		encodeBlock(blockNextIssuerKey, k.NextIssuer.Seed()), encodeBlock(blockSenderKey, k.Sender.Seed())))
}

// LoadServiceKeys reads the file that Save wrote.
func LoadServiceKeys(path string) (*ServiceKeys, error) {
	data, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	k := &ServiceKeys{}
	privateKeys := map[string]*ed25519.PrivateKey{
		blockSenderKey: &k.Sender, blockIssuerKey: &k.Issuer, blockNextIssuerKey: &k.NextIssuer,
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		switch {
		case len(block.Bytes) != ed25519.SeedSize:
			return nil, fmt.Errorf("%s: block %q has %d bytes, expected %d", path, block.Type, len(block.Bytes), ed25519.SeedSize)
		case block.Type == blockRetiredIssuerKey:
			k.RetiredIssuers = append(k.RetiredIssuers, block.Bytes)
		case privateKeys[block.Type] != nil:
			*privateKeys[block.Type] = ed25519.NewKeyFromSeed(block.Bytes)
			delete(privateKeys, block.Type)
		default:
			return nil, fmt.Errorf("%s: block %q is unknown or repeated", path, block.Type)
		}
	}
	for blockType := range privateKeys {
		return nil, fmt.Errorf("%s: block %q is missing", path, blockType)
	}
	return k, nil
}
