package engine

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// signatureCacheEntries holds the three signatures of each Replacement that one commit can carry.
const signatureCacheEntries = 4096

// trustDomain is a set of issuer keys, and the results that were validated against them. The devices
// of a Shared are in one domain if their Config.RootKey and Config.IssuerKeys are equal.
type trustDomain struct {
	cache *mls.Cache

	mutex      sync.Mutex
	issuerKeys []ed25519.PublicKey
	// list is the highest version that a device of the domain has accepted.
	list   *signedIssuerList
	keySet atomic.Pointer[credential.KeySet]
}

// getTrustDomain returns the domain of rootKey and pinnedKeys, each of which may be nil.
func (s *Shared) getTrustDomain(rootKey ed25519.PublicKey, pinnedKeys []ed25519.PublicKey) *trustDomain {
	name := string(rootKey)
	if pinnedKeys != nil {
		name += fmt.Sprintf("%x", pinnedKeys)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.trustDomains[name] == nil {
		s.trustDomains[name] = &trustDomain{}
		if s.cacheEntries > 0 {
			s.trustDomains[name].cache = mls.NewCache(s.cacheEntries)
		}
	}
	return s.trustDomains[name]
}

func (t *trustDomain) buildMLSConfig(clock *serviceClock, hasStore bool) *mls.Config {
	config := &mls.Config{
		MinAbridgedRecipients: minAbridgedRecipientCount,
		Identity:              ReadIdentity, ValidateCredential: t.validateLeaf,
		MaxPastEpochs: korvelv1.MessageEpochWindow, Now: clock.readTime, MaxLifetime: korvelv1.MaxKeyPackageLifetime,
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

// trustIssuers adds addedKeys to the keys that may sign credentials, unless the domain has a list.
func (t *trustDomain) trustIssuers(addedKeys []ed25519.PublicKey) error {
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

func (t *trustDomain) verifyCredential(identity, signingKey []byte) (*credential.Credential, error) {
	keySet := t.keySet.Load()
	if keySet == nil {
		return nil, credential.ErrUnknownIssuer
	}
	return keySet.VerifyLeaf(identity, signingKey)
}

// validateLeaf verifies the credential of leaf and enforces I3 against previous.
func (t *trustDomain) validateLeaf(leaf, previous *mls.LeafNode) error {
	next, err := t.verifyCredential(leaf.Credential.Identity, leaf.SignatureKey)
	if err != nil || previous == nil {
		return err
	}
	return credential.CheckSuccessor(readCredential(previous.Credential), next)
}
