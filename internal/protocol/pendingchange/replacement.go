package pendingchange

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A LeafReplacement names no group and no epoch, so one signature for each signing key serves all of a user's groups.
// It must raise the leaf's revocation count, which rules out a replay. See journal/replacement.md.

func encodeReplacement(keyPackage *mls.KeyPackage) []byte {
	kind := &korvelv1.ChangeContent_Replacement{Replacement: &korvelv1.LeafReplacement{KeyPackageRef: keyPackage.Ref()}}
	encoded, _ := (&korvelv1.ChangeContent{Author: ReadUser(keyPackage.Leaf), Kind: kind}).MarshalVT() // It cannot fail.
	return encoded
}

// EndorseReplacement returns the Replacement of keyPackage, endorsed by each of signingKeys.
func EndorseReplacement(keyPackage *mls.KeyPackage, signingKeys []mls.KeyPair) (*korvelv1.Replacement, error) {
	replacement, content := &korvelv1.Replacement{KeyPackage: keyPackage.Marshal()}, encodeReplacement(keyPackage)
	for _, key := range signingKeys {
		signature, err := mls.SignData(keyPackage.Suite, key, content)
		if err != nil {
			return nil, err
		}
		replacement.Endorsements = append(replacement.Endorsements, &korvelv1.Endorsement{SignatureKey: key.Public, Signature: signature})
	}
	return replacement, nil
}

// Replacement is a korvelv1.Replacement that applies to one epoch.
type Replacement struct {
	// Removed is the user's stale leaf.
	Removed    mls.LeafIndex
	KeyPackage *mls.KeyPackage
	Change     *korvelv1.PendingChange
}

// ResolveReplacement returns what a commit of the epoch public needs to carry offered. The commit verifies the
// KeyPackage, and its receivers the endorsement.
func ResolveReplacement(public *mls.PublicGroup, offered *korvelv1.Replacement) (Replacement, error) {
	keyPackage, err := mls.ParseKeyPackage(offered.GetKeyPackage())
	if err != nil {
		return Replacement{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	index, leaf, err := public.Tree().FindLeaf([]byte(ReadUser(keyPackage.Leaf)))
	if err != nil {
		return Replacement{}, err
	} else if err := checkReplacement(leaf, keyPackage); err != nil {
		return Replacement{}, err
	}
	change := &korvelv1.PendingChange{Content: encodeReplacement(keyPackage)}
	for _, endorsement := range offered.Endorsements {
		if bytes.Equal(endorsement.SignatureKey, leaf.SignatureKey) {
			change.Signature = endorsement.Signature
		}
	}
	return Replacement{index, keyPackage, change}, nil
}

// checkReplacement takes a nil leaf too.
func checkReplacement(leaf *mls.LeafNode, keyPackage *mls.KeyPackage) error {
	next, err := credential.Parse(keyPackage.Leaf.Credential.Identity)
	if err != nil || leaf == nil || !virtualclient.IsReplacement(keyPackage) {
		return fmt.Errorf("%w: KeyPackage %x is not the replacement of a leaf", ErrInvalid, keyPackage.Ref())
	}
	if previous, err := credential.Parse(leaf.Credential.Identity); err != nil || !next.Refreshes(previous) {
		return fmt.Errorf("%w: the leaf of user %q has at least revocation count %d", ErrInvalid, next.User, next.RevocationCount)
	}
	return nil
}

// verifyReplacement completes result, a LeafReplacement. previous is the epoch that the commit ended.
func (e *commitEffects) verifyReplacement(previous *mls.PublicGroup, result *Carried) error {
	user := result.Author
	if e.removed[user] == nil || e.addedUsers[string(result.GetReplacement().GetKeyPackageRef())] != user {
		return fmt.Errorf("%w: the commit does not replace the leaf of user %q with that KeyPackage", ErrInvalid, user)
	}
	leaf := e.removed[user].Old
	if err := checkReplacement(leaf, e.added[user].KeyPackage); err != nil {
		return err
	}
	result.Users, result.IsUnendorsed = []string{user}, previous.VerifyData(leaf, result.Signed.Content, result.Signed.Signature) != nil
	return nil
}
