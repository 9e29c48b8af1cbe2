package engine_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

func (h *harness) certifyLeaf(issuer *credential.Issuer, user string) mls.LeafOptions {
	key := ciphersuite.Default().GenerateSigningKey()
	issued, err := issuer.Issue(credential.Credential{User: user, EpochID: generateSecret(), SigningKey: key.Public})
	h.requireNoError(err)
	return mls.LeafOptions{Credential: mls.NewBasicCredential(issued.Marshal()), SignatureKey: key}
}

func TestSharedDoesNotWidenPinnedIssuerKeys(t *testing.T) {
	h := newHarness(t)
	otherIssuer, err := credential.NewIssuer(ed25519.NewKeyFromSeed(generateSecret()))
	h.requireNoError(err)
	shared := engine.NewShared(1024)
	withShared := func(config *engine.Config) { config.Shared, config.Store = shared, nil }
	list := *h.loadServiceKeys().List
	list.Keys = append(list.Keys, credential.ListedKey{Key: otherIssuer.PublicKey(), State: credential.KeyActive})
	p := h.announceIssuerList(grouptest.Must(list.Sign(ed25519.NewKeyFromSeed(generateSecret()))))
	unpinned := h.enrolUser(withShared, p.configureDevice)
	pinned := h.enrolUser(withShared, func(config *engine.Config) {
		config.IssuerKeys = h.loadServiceKeys().List.ListVerifyingKeys()
	})
	group := h.createGroup(unpinned, pinned)

	leaf := h.certifyLeaf(otherIssuer, "stranger")
	keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: leaf})
	h.requireNoError(err)
	_, err = pinned.Commit(h.ctx, group, engine.Change{Add: []*engine.KeyPackage{{Data: keyPackage.Marshal()}}})
	if !errors.Is(err, credential.ErrUnknownIssuer) {
		t.Errorf("error is %v, expected %v", err, credential.ErrUnknownIssuer)
	}

	// A cached tree or commit is not validated again.
	pinnedSecrets, pinnedErr := pinned.ExportSecrets()
	unpinnedSecrets, unpinnedErr := unpinned.ExportSecrets()
	h.requireNoError(errors.Join(pinnedErr, unpinnedErr))
	if pinnedSecrets.Config.Cache == unpinnedSecrets.Config.Cache {
		t.Error("devices with different issuer keys share a cache")
	}
	h.requireDelivery(group, pinned, unpinned)
}
