package mls

import (
	"cmp"
	"fmt"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
)

// Config is the application's policy. One value can serve any number of groups
// and must not be modified after its first use. A nil *Config is the zero Config.
type Config struct {
	// Identity extracts the application's identifier of a member. Identities are
	// unique in a tree, a leaf can be replaced only by one of the same identity, and
	// Tree.FindLeaf searches by it. A nil function or empty result disables all three.
	Identity func(Credential) []byte
	// ValidateCredential is called for each leaf that enters a tree, possibly from
	// several goroutines. previous is the leaf that an Update proposal, an update
	// path or an external commit replaces, or nil. If a commit removes and adds one
	// identity, there is a further call with the removed leaf as previous. If the
	// function is nil, the application must validate credentials by other means.
	ValidateCredential func(leaf, previous *LeafNode) error
	// SkipsKeyPackageSignatures omits the verification of the two signatures of a
	// KeyPackage. It is for a delivery service that has verified each KeyPackage on
	// upload, and checks that it knows the KeyPackageRef of each Add.
	SkipsKeyPackageSignatures bool
	// SkipsProposalSignatures omits, for a commit, the verification of the signatures of
	// the proposals that it references and of their Update leaves. It is for a delivery
	// service that supplies only proposals which VerifyProposal has accepted in that epoch.
	SkipsProposalSignatures bool
	// SkipsTreeSignatures omits the verification of the leaves' signatures in a parsed tree. It is
	// for an external commit whose sender discards the resulting Group. Cache must be nil.
	SkipsTreeSignatures bool
	// MinAbridgedRecipients, unless zero, enables abridged commits. An own commit with at least
	// that many encrypted path secrets is then abridgeable. The abridged form has no membership
	// tag, so for all members to accept the same commits, those who verify the confirmation tag
	// of an abridgeable commit ignore its membership tag.
	MinAbridgedRecipients int
	// Cache optionally shares public results between the groups of one process.
	Cache *Cache
	// SignatureCache replaces a nil Cache for the signatures that can recur in many groups: those of KeyPackages and
	// of SignData. It then holds nothing else.
	SignatureCache *Cache
	// MaxPastEpochs is the number of previous epochs whose application messages can
	// still be decrypted.
	MaxPastEpochs int
	// Now is the clock for KeyPackage lifetimes; the default is time.Now. Only
	// VerifyKeyPackage and the sender of an Add check them, so that receivers agree
	// on the validity of a commit whenever they process it.
	Now func() time.Time
	// MaxLifetime bounds the total lifetime of a KeyPackage in the same checks (RFC 9420, section 7.2). Zero means no bound.
	MaxLifetime time.Duration
}

var defaultConfig Config

func (c *Config) orDefault() *Config {
	if c == nil {
		return &defaultConfig
	}
	return c
}

func (c *Config) readClock() time.Time {
	if c.Now == nil {
		return time.Now()
	}
	return c.Now()
}

// getRecurringCache returns the cache, or nil, for a signature that names no group.
func (c *Config) getRecurringCache() *Cache { return cmp.Or(c.Cache, c.SignatureCache) }

func (c *Config) verifySignature(suite *ciphersuite.Suite, publicKey []byte, label string, content, signature []byte) error {
	if err := c.Cache.verifySignature(suite, publicKey, label, content, signature); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrSignature, label, err)
	}
	return nil
}
