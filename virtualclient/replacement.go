package virtualclient

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"korvel.example/korvel/mls"
)

// ReplacementComponent marks a KeyPackage of CreateReplacement. The value is from the range for private use.
const ReplacementComponent mls.ComponentID = 0x8002

// IsReplacement reports whether keyPackage is a result of [Keyring.CreateReplacement].
func IsReplacement(keyPackage *mls.KeyPackage) bool {
	_, found := keyPackage.Extensions.FindComponent(ReplacementComponent)
	return found
}

func (m *keyPackageMaterial) isReplacement() bool {
	return IsReplacement(&mls.KeyPackage{Extensions: m.extensions})
}

// CreateReplacement derives a batch of one KeyPackage, by which other members replace the virtual client's leaf in
// any number of groups. Its seed is retained until [Keyring.DropReplacements].
func (k *Keyring) CreateReplacement(generation Generation, lifetime mls.Lifetime) (*KeyPackageBatch, error) {
	extensions := mls.Extensions{}.WithComponent(ReplacementComponent, nil)
	return k.CreateKeyPackages(generation, KeyPackageOptions{LastResort: true, Lifetime: lifetime, extensions: extensions})
}

// HasReplacement reports whether e retains the seed of a replacement.
func (e *Epoch) HasReplacement() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, material := range e.keyPackages {
		if material.isReplacement() {
			return true
		}
	}
	return false
}

// DropReplacements deletes the seeds of an epoch's replacements. Each opens a Welcome in every group that has used it.
func (k *Keyring) DropReplacements(epochID []byte) {
	if epoch := k.FindEpoch(epochID); epoch != nil {
		epoch.modify(func() {
			maps.DeleteFunc(epoch.keyPackages, func(_ string, m *keyPackageMaterial) bool { return m.isReplacement() })
		})
	}
}

// ProcessCommitWithWelcome is [Keyring.ProcessCommit], but also follows a commit that removes the virtual client's
// leaf and adds one of its KeyPackages. welcome is the commit's, an MLSMessage, and is parsed only in that case.
func (k *Keyring) ProcessCommitWithWelcome(
	group *mls.Group, commit *mls.Message, proposals []*mls.Message, welcome []byte,
) (Processed, error) {
	resolver := leafResolver{keyring: k, context: group.Context(), group: group}
	options := mls.ProcessOptions{Proposals: proposals, OwnLeafSecrets: resolver.deriveSecrets}
	if len(welcome) > 0 {
		options.Readmit = func(summary *mls.CommitSummary) (*mls.Readmission, error) { return resolver.readmit(summary, welcome) }
	}
	return resolver.buildResult(group.ProcessCommit(commit, options))
}

// readmit returns nil if the commit adds no leaf with the identity of the removed own one.
func (r *leafResolver) readmit(summary *mls.CommitSummary, encodedWelcome []byte) (*mls.Readmission, error) {
	config := r.keyring.config
	removed, err := r.group.OwnLeaf()
	if err != nil || config == nil || config.Identity == nil {
		return nil, err
	}
	identity := config.Identity(removed.Credential)
	index := slices.IndexFunc(summary.Added, func(added mls.LeafChange) bool {
		return added.KeyPackage != nil && bytes.Equal(config.Identity(added.New.Credential), identity)
	})
	if index < 0 {
		return nil, nil
	}
	added := summary.Added[index]
	message, err := mls.ParseMessage(encodedWelcome)
	if err != nil || message.Welcome == nil {
		return nil, fmt.Errorf("%w: the MLSMessage of %d bytes is not a Welcome", mls.ErrInvalidWelcome, len(encodedWelcome))
	}
	welcome, found := message.Welcome.SelectRecipient(added.KeyPackage.Ref())
	if !found {
		return nil, fmt.Errorf("%w: it has no secrets for leaf %d", mls.ErrInvalidWelcome, added.Index)
	}
	opened, err := r.keyring.OpenWelcome(welcome)
	if errors.Is(err, ErrUnknownKeyPackage) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", mls.ErrInvalidWelcome, err)
	}
	if err := opened.verifyLeaf(added.New); err != nil {
		return nil, fmt.Errorf("%w: %w", mls.ErrInvalidWelcome, err)
	}
	r.operation = opened.buildOperation()
	return &mls.Readmission{
		Welcome: opened.opened, Added: added, EncryptionKey: opened.encryptionKey, SignatureKey: opened.epoch.signingKey,
	}, nil
}
