package engine_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// announceIssuerList returns a proxy that replaces the keys of each Hello.
func (h *harness) announceIssuerList(signedList []byte) *proxy {
	list := grouptest.Must(credential.VerifyIssuerList(signedList, nil))
	return h.startEditingProxy(func(frame *korvelv1.ServerFrame) {
		if frame.Hello != nil {
			frame.Hello.IssuerList, frame.Hello.IssuerKeys = signedList, nil
			for _, key := range list.ListVerifyingKeys() {
				frame.Hello.IssuerKeys = append(frame.Hello.IssuerKeys, key)
			}
		}
	})
}

// signIssuerList returns the cluster's list with version and addedIssuers, under root.
func (h *harness) signIssuerList(root ed25519.PrivateKey, version uint64, addedIssuers ...*credential.Issuer) []byte {
	list := h.loadServiceKeys().List
	list.Version = version
	for _, issuer := range addedIssuers {
		list.Keys = append(list.Keys, credential.ListedKey{Key: issuer.PublicKey(), State: credential.KeyUpcoming})
	}
	return grouptest.Must(list.Sign(root))
}

func generatePrivateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(generateSecret()) }

func TestEnrolmentRefusesAnotherRootKey(t *testing.T) {
	h := newHarness(t)
	p := h.announceIssuerList(h.signIssuerList(generatePrivateKey(), 1))
	config := h.BuildConfig("root-key-mismatch", "phone")
	p.configureDevice(&config)
	config.RootKey = h.Cluster.Profile().RootKey
	if _, err := h.StartDevice(h.ctx, engine.Enrol, config); !errors.Is(err, credential.ErrUnknownRoot) {
		t.Errorf("error is %v, expected %v", err, credential.ErrUnknownRoot)
	}
}

func TestStoreKeepsItsFirstRootKeyAndHighestList(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	root := generatePrivateKey()
	listed, forged := grouptest.Must(credential.NewIssuer(generatePrivateKey())), grouptest.Must(credential.NewIssuer(generatePrivateKey()))
	p := h.announceIssuerList(h.signIssuerList(root, 1))
	var config engine.Config
	d := h.enrolUser(p.configureDevice, func(c *engine.Config) { config = *c })
	validateLeaf := func(issuer *credential.Issuer) error {
		keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: h.certifyLeaf(issuer, "stranger")})
		h.requireNoError(err)
		return grouptest.Must(d.ExportSecrets()).Config.ValidateCredential(keyPackage.Leaf, nil)
	}
	for _, step := range []struct {
		name       string
		signedList []byte
	}{
		{"a higher version", h.signIssuerList(root, 3, listed)},
		{"a lower version", h.signIssuerList(root, 2, forged)},
		{"another root key", h.signIssuerList(generatePrivateKey(), 4, forged)},
		{"the first version", h.signIssuerList(root, 1)},
	} {
		h.requireNoError(d.Close())
		h.announceIssuerList(step.signedList).configureDevice(&config)
		d = grouptest.Must(h.StartDevice(h.ctx, func(_ context.Context, c engine.Config) (*engine.Device, error) {
			return engine.Open(c)
		}, config))
		h.requireNoError(d.Sync(h.ctx))
		for validateLeaf(listed) != nil && h.ctx.Err() == nil { // Sync does not wait until the Hello is applied.
			time.Sleep(time.Millisecond)
		}
		if listedErr, forgedErr := validateLeaf(listed), validateLeaf(forged); listedErr != nil || !errors.Is(forgedErr, credential.ErrUnknownIssuer) {
			t.Errorf("after %s, the listed issuer returned %v and the forged one %v", step.name, listedErr, forgedErr)
		}
	}
}
