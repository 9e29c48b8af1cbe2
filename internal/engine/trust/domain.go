package trust

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// signatureCacheEntries holds the three signatures of each Replacement that one commit can carry.
const signatureCacheEntries = 4096

// Domain is a set of issuer keys, and the results that were validated against them. The devices
// of a Shared are in one domain if their Config.RootKey and Config.IssuerKeys are equal.
type Domain struct {
	cache *mls.Cache

	mutex      sync.Mutex
	issuerKeys []ed25519.PublicKey
	// list is the highest version that a device of the domain has accepted.
	list   *IssuerList
	keySet atomic.Pointer[credential.KeySet]
}

// Domains holds the domains of one process. The zero value is ready for use.
type Domains struct {
	mutex  sync.Mutex
	byName map[string]*Domain
}

// GetDomain returns the domain of rootKey and pinnedKeys, each of which may be nil. A new one caches cacheEntries results.
func (d *Domains) GetDomain(rootKey ed25519.PublicKey, pinnedKeys []ed25519.PublicKey, cacheEntries int) *Domain {
	name := string(rootKey)
	if pinnedKeys != nil {
		name += fmt.Sprintf("%x", pinnedKeys)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byName == nil {
		d.byName = map[string]*Domain{}
	}
	if d.byName[name] == nil {
		d.byName[name] = &Domain{}
		if cacheEntries > 0 {
			d.byName[name].cache = mls.NewCache(cacheEntries)
		}
	}
	return d.byName[name]
}

// GetKeySet returns the current issuer keys, or nil before the first.
func (t *Domain) GetKeySet() *credential.KeySet { return t.keySet.Load() }

// BuildMLSConfig returns the configuration of a device's outer groups.
func (t *Domain) BuildMLSConfig(readTime func() time.Time, hasStore bool) *mls.Config {
	config := &mls.Config{
		MinAbridgedRecipients: minAbridgedRecipientCount,
		Identity:              ReadIdentity, ValidateCredential: t.validateLeaf,
		MaxPastEpochs: korvelv1.MessageEpochWindow, Now: readTime, MaxLifetime: korvelv1.MaxKeyPackageLifetime,
	}
	// The tree of a device with a store loads from that store, so it cannot be shared.
	if !hasStore {
		config.Cache = t.cache
	}
	if config.Cache == nil {
		config.SignatureCache = mls.NewCache(signatureCacheEntries)
	}
	return config
}

// TrustIssuers adds addedKeys to the keys that may sign credentials, unless the domain has a list.
func (t *Domain) TrustIssuers(addedKeys []ed25519.PublicKey) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys := slices.Clip(t.issuerKeys)
	for _, key := range addedKeys {
		if !slices.ContainsFunc(keys, func(known ed25519.PublicKey) bool { return known.Equal(key) }) {
			keys = append(keys, key)
		}
	}
	if len(keys) == len(t.issuerKeys) || t.list != nil {
		return nil
	}
	keySet, err := credential.NewKeySet(keys...)
	if err != nil {
		return err
	}
	t.issuerKeys = keys
	t.keySet.Store(keySet)
	return nil
}

// VerifyCredential returns the credential in identity if a trusted issuer has certified signingKey with it.
func (t *Domain) VerifyCredential(identity, signingKey []byte) (*credential.Credential, error) {
	keySet := t.keySet.Load()
	if keySet == nil {
		return nil, credential.ErrUnknownIssuer
	}
	return keySet.VerifyLeaf(identity, signingKey)
}

// validateLeaf verifies the credential of leaf and enforces I3 against previous.
func (t *Domain) validateLeaf(leaf, previous *mls.LeafNode) error {
	next, err := t.VerifyCredential(leaf.Credential.Identity, leaf.SignatureKey)
	if err != nil || previous == nil {
		return err
	}
	return credential.CheckSuccessor(ReadCredential(previous.Credential), next)
}

// IsDistrusted reports that the credential in identity has the signature of a distrusted issuer key.
func (t *Domain) IsDistrusted(identity []byte) bool {
	return t.keySet.Load().IsDistrusted(identity)
}

// minAbridgedRecipientCount is the number of encrypted path secrets from which abridging a commit is worth a
// second signature. See journal/abridged-commits.md.
const minAbridgedRecipientCount = 6
