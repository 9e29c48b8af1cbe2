package pki

import (
	"crypto/sha256"
	"encoding/hex"
)

// ComputeDeploymentID identifies a deployment by its sender key, which no rotation or restore changes.
func (k *ServiceKeys) ComputeDeploymentID() string {
	digest := sha256.Sum256(k.List.SenderKey)
	return hex.EncodeToString(digest[:8])
}
