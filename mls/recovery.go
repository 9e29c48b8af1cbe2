package mls

import (
	"crypto/subtle"
	"errors"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// A member that cannot follow a commit lacks the next init secret, and keys on that committer's direct path. Once that
// leaf is replaced it obtains each commit secret again, so only the init secret is missing. A recovery entry supplies
// it. This is an extension of RFC 9420. See journal/recovery-entries.md.
//
// An entry is init_secret XOR DeriveSecret(commit_secret, recoveryLabel), encrypted to the external key of an earlier
// epoch, the recovery key. A removed member has that key but no commit secret. The state after the commit yields the
// commit secret, but no earlier external key.

const recoveryLabel = "Korvel recovery entry"

func maskInitSecret(suite *ciphersuite.Suite, secret, commitSecret []byte) []byte {
	masked := suite.DeriveSecret(commitSecret, recoveryLabel)
	subtle.XORBytes(masked, masked, secret)
	return masked
}

// encryptRecoveryEntries follows signCommit.
func (b *commitBuilder) encryptRecoveryEntries() error {
	if len(b.options.RecoveryKeys) == 0 {
		return nil
	} else if !b.summary.HasPath || len(b.psks) > 0 {
		return fmt.Errorf("%w: CommitOptions.RecoveryKeys requires an update path and no pre-shared key", ErrInvalidCommit)
	}
	suite := b.successor.suite()
	masked := maskInitSecret(suite, b.initSecret, b.pathSecrets.commitSecret)
	recipients := make([]ciphersuite.Recipient, len(b.options.RecoveryKeys))
	for index, key := range b.options.RecoveryKeys {
		recipients[index] = ciphersuite.Recipient{PublicKey: key, Plaintext: masked}
	}
	ciphertexts, err := suite.EncryptBatchWithLabel(recoveryLabel, b.successor.Context().Marshal(), recipients)
	if err != nil {
		return fmt.Errorf("%w: CommitOptions.RecoveryKeys: %w", ErrInvalidKey, err)
	}
	for _, ciphertext := range ciphertexts {
		b.result.RecoveryEntries = append(b.result.RecoveryEntries, appendHPKECiphertext(nil, ciphertext))
	}
	return nil
}

// DeriveRecoveryKey returns the key pair of the epoch's external_pub. A member deletes it when it has followed the next
// commit, unless the next epoch's published external_pub is wrong.
func (g *Group) DeriveRecoveryKey() KeyPair { return g.deriveExternalKey() }

// TreeFollower is a member's state without a key schedule: the public state, and those private keys of the tree that
// the member can still obtain. It is immutable.
type TreeFollower struct {
	group *Group
	// commitSecret is that of the latest commit, or nil if it is unknown. It is not serialized.
	commitSecret []byte
}

// NewTreeFollower returns the state of g without its epoch secrets.
func (g *Group) NewTreeFollower() *TreeFollower {
	return &TreeFollower{group: g.copyTreeKeys(g.public)}
}

// copyTreeKeys returns a Group whose epoch secret is a placeholder of zeros.
func (g *Group) copyTreeKeys(public *PublicGroup) *Group {
	return &Group{
		config: g.config, public: public, ownIndex: g.ownIndex, signatureKey: g.signatureKey, privateKeys: g.privateKeys,
		schedule: keySchedule{secrets: make([]byte, g.suite().HashSize())},
	}
}

// Public returns the public state of the epoch.
func (f *TreeFollower) Public() *PublicGroup { return f.group.public }

// ProcessCommit applies the public effect of a commit, which may be abridged. A path secret that is wrong, or encrypted to
// a key that the member lacks, is not an error. Of options it uses Proposals and OwnLeafSecrets.
func (f *TreeFollower) ProcessCommit(message *Message, options ProcessOptions) (*TreeFollower, *CommitSummary, error) {
	g := f.group
	commit, outcome, err := g.public.evaluateCommit(g.config, g.public.unwrapHandshake, message, options.Proposals)
	if err != nil {
		return nil, nil, err
	}
	defer commit.releaseBuffer()
	next, path := &TreeFollower{group: g.copyTreeKeys(outcome.next)}, commit.Commit.Path
	own, err := next.group.adoptOwnLeaf(&outcome.summary, options)
	if err != nil {
		return nil, nil, err
	} else if path == nil {
		return next, &outcome.summary, nil
	}
	if commit.abridgement != nil {
		if path, err = commit.abridgement.expandPath(path, outcome, next.group.ownIndex); err != nil {
			return nil, nil, err
		}
	}
	next.commitSecret, err = next.group.decryptUpdatePath(g.public, path, outcome, own.PathSecret)
	if err != nil && !isPathSecretError(err) {
		return nil, nil, err
	}
	return next, &outcome.summary, nil
}

// RecoverGroup returns the member's state in the epoch of f, given that commit's entry for recoveryKey. It verifies the
// confirmation tag.
func (f *TreeFollower) RecoverGroup(recoveryKey KeyPair, entry []byte) (*Group, error) {
	g, suite := f.group.copyTreeKeys(f.group.public), f.group.suite()
	if f.commitSecret == nil {
		return nil, fmt.Errorf("%w: commit secret of epoch %d", ErrMissingSecret, g.Epoch())
	}
	ciphertext, err := wire.Parse("recovery entry", entry, func(d *wire.Decoder) *ciphersuite.HPKECiphertext {
		return new(readHPKECiphertext(d))
	})
	if err != nil {
		return nil, err
	}
	masked, err := suite.DecryptWithLabel(recoveryKey, recoveryLabel, g.Context().Marshal(), *ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%w: recovery entry of epoch %d: %w", ErrDecrypt, g.Epoch(), err)
	} else if len(masked) != suite.HashSize() {
		return nil, fmt.Errorf("%w: recovery entry has %d bytes, expected %d", ErrMalformed, len(masked), suite.HashSize())
	}
	return g.confirmEpoch(maskInitSecret(suite, masked, f.commitSecret), f.commitSecret, nil, nil)
}

// MarshalState encodes everything but the tree, for trusted and confidential storage.
func (f *TreeFollower) MarshalState() []byte { return f.group.MarshalState() }

// LoadTreeFollower decodes the output of [TreeFollower.MarshalState], as [LoadGroup] does.
func LoadTreeFollower(config *Config, state []byte, tree *Tree) (*TreeFollower, error) {
	g, err := LoadGroup(config, state, tree)
	if err != nil {
		return nil, err
	}
	return g.NewTreeFollower(), nil
}

func isPathSecretError(err error) bool {
	return errors.Is(err, ErrDecrypt) || errors.Is(err, ErrMissingSecret) || errors.Is(err, ErrKeyMismatch)
}
