package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
)

// ComputeDeploymentID identifies a deployment by its sender key, which no rotation or restore changes.
func (k *ServiceKeys) ComputeDeploymentID() string {
	digest := sha256.Sum256(k.Sender.Public().(ed25519.PublicKey))
	return hex.EncodeToString(digest[:8])
}
