package node

import (
	"fmt"

	"korvel.example/korvel/credential"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// credentialVerifier checks each leaf that enters a group or an account.
type credentialVerifier struct {
	*secretStore
	isClone func() bool
}

// VerifyLeaf checks a leaf's credential against the currently trusted issuer keys. A clone signs with the same keys, and
// its counters can be above production's, so only a clone accepts its credentials.
func (v credentialVerifier) VerifyLeaf(identity, signatureKey []byte) (*credential.Credential, error) {
	verified, err := v.Load().keySet.VerifyLeaf(identity, signatureKey)
	if err == nil && verified.Epoch&korvelv1.CloneEpochFlag != 0 && !v.isClone() {
		return nil, fmt.Errorf("a clone of this cluster has issued the credential of user %q with epoch %d", verified.User, verified.Epoch)
	}
	return verified, err
}
