package virtualclient

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

// JoinRequest is the state of a device that waits to be added to an inner group.
type JoinRequest struct {
	// KeyPackage is public. A sibling passes it as InnerChange.Add.
	KeyPackage *mls.KeyPackage
	secrets    *mls.KeyPackageSecrets
}

// CreateJoinRequest creates a KeyPackage that is signed by deviceKey.
func CreateJoinRequest(deviceKey ed25519.PrivateKey) (*JoinRequest, error) {
	return CreateJoinRequestAt(deviceKey, time.Now())
}

// CreateJoinRequestAt is CreateJoinRequest with a lifetime that starts from now.
func CreateJoinRequestAt(deviceKey ed25519.PrivateKey, now time.Time) (*JoinRequest, error) {
	leaf, err := buildInnerLeaf(deviceKey)
	if err != nil {
		return nil, err
	}
	leaf.Lifetime = mls.NewLifetime(now, mls.DefaultLifetime)
	keyPackage, secrets, err := mls.NewKeyPackage(innerSuite, mls.KeyPackageOptions{Leaf: leaf})
	if err != nil {
		return nil, err
	}
	return &JoinRequest{keyPackage, secrets}, nil
}

// Join enters the inner group. The Transfer is nil if the Welcome carries none.
func (r *JoinRequest) Join(welcome *mls.Welcome) (*Transition, *Transfer, error) {
	if err := checkInnerSuite(welcome.Suite); err != nil {
		return nil, nil, err
	}
	opened, err := mls.OpenWelcome(welcome, r.KeyPackage.Ref(), mls.KeyPair{Private: r.secrets.InitKey}, nil)
	if err != nil {
		return nil, nil, err
	}
	encryptionKey := mls.KeyPair{Private: r.secrets.EncryptionKey, Public: r.KeyPackage.Leaf.EncryptionKey}
	group, err := opened.Join(innerConfig, nil, encryptionKey, mls.KeyPair{Private: r.secrets.SignatureKey})
	if err != nil {
		return nil, nil, err
	}
	var transfer *Transfer
	if data, found := opened.GroupInfo.Extensions.FindComponent(ComponentID); found {
		// The joiner derives the Welcome's own epoch, so the transfer must end before it.
		if transfer, err = parseReceivedTransfer(data, max(group.Epoch(), 1)-1); err != nil {
			return nil, nil, err
		}
	}
	transition, err := newTransition(&mls.CommitResult{Group: group})
	return transition, transfer, err
}

func checkInnerSuite(suite *ciphersuite.Suite) error {
	if suite != innerSuite {
		return fmt.Errorf("%w: inner group has cipher suite %d, expected %d", ErrMalformed, suite.ID(), innerSuite.ID())
	}
	return nil
}
