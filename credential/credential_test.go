package credential

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"strings"
	"testing"
)

func newTestIssuer(t testing.TB, seedByte byte) *Issuer {
	t.Helper()
	issuer, err := NewIssuer(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seedByte}, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	return issuer
}

func newTestClaims() Credential {
	return Credential{
		User: "kofi@example.com", Epoch: 300, RevocationCount: 2,
		EpochID: bytes.Repeat([]byte{1}, 32), SigningKey: bytes.Repeat([]byte{2}, 32),
	}
}

func issueTestCredential(t testing.TB, issuer *Issuer) *Credential {
	t.Helper()
	issued, err := issuer.Issue(newTestClaims())
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

func newTestKeySet(t *testing.T, keys ...ed25519.PublicKey) *KeySet {
	t.Helper()
	set, err := NewKeySet(keys...)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestKeySetAcceptsEachTrustedIssuer(t *testing.T) {
	oldIssuer, newIssuer := newTestIssuer(t, 1), newTestIssuer(t, 2)
	keys := newTestKeySet(t, oldIssuer.PublicKey(), newIssuer.PublicKey())
	for _, issuer := range []*Issuer{oldIssuer, newIssuer} {
		issued := issueTestCredential(t, issuer)
		if parsed, err := keys.VerifyLeaf(issued.Marshal(), issued.SigningKey); err != nil || !reflect.DeepEqual(parsed, issued) {
			t.Errorf("VerifyLeaf = %+v, %v, expected %+v", parsed, err, issued)
		}
		if _, err := keys.VerifyLeaf(issued.Marshal(), issued.EpochID); !errors.Is(err, ErrKeyMismatch) {
			t.Errorf("other leaf key: error %v, expected ErrKeyMismatch", err)
		}
	}
	if err := keys.Verify(issueTestCredential(t, newTestIssuer(t, 3))); !errors.Is(err, ErrUnknownIssuer) {
		t.Errorf("untrusted issuer: error %v, expected ErrUnknownIssuer", err)
	}
}

func TestModifiedCredentialIsRejectedWhileOriginalIsCached(t *testing.T) {
	issuer := newTestIssuer(t, 1)
	keys, issued := newTestKeySet(t, issuer.PublicKey()), issueTestCredential(t, issuer)
	if err := keys.Verify(issued); err != nil {
		t.Fatal(err)
	}
	for index := range issued.Marshal() {
		modified := issued.Marshal()
		if _, err := Parse(modified[:index]); !errors.Is(err, ErrMalformed) {
			t.Errorf("prefix of %d bytes: error %v, expected ErrMalformed", index, err)
		}
		modified[index] ^= 1
		if parsed, err := Parse(modified); err == nil && keys.Verify(parsed) == nil {
			t.Errorf("modification of byte %d was accepted", index)
		}
	}
}

func TestIssueRejectsInvalidUser(t *testing.T) {
	for _, user := range []string{"", strings.Repeat("a", MaxUserLength+1), "\xff"} {
		claims := newTestClaims()
		claims.User = user
		if _, err := newTestIssuer(t, 1).Issue(claims); !errors.Is(err, ErrMalformed) {
			t.Errorf("user %q: error %v, expected ErrMalformed", user, err)
		}
	}
}

func TestEscrowKeyHasOneEncoding(t *testing.T) {
	issuer, claims := newTestIssuer(t, 1), newTestClaims()
	claims.EscrowKey = bytes.Repeat([]byte{3}, 32)
	issued, err := issuer.Issue(claims)
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := newTestKeySet(t, issuer.PublicKey()).VerifyLeaf(issued.Marshal(), issued.SigningKey)
	if err != nil || !reflect.DeepEqual(parsed, issued) {
		t.Errorf("VerifyLeaf = %+v, %v, expected %+v", parsed, err, issued)
	}
	for _, sizes := range [][2]int{{64, 0}, {33, 32}, {32, 31}} {
		claims.EpochID, claims.EscrowKey = make([]byte, sizes[0]), make([]byte, sizes[1])
		if _, err := issuer.Issue(claims); !errors.Is(err, ErrMalformed) {
			t.Errorf("epoch_id and escrow_key of %v bytes: error %v, expected ErrMalformed", sizes, err)
		}
	}
}

func TestCheckSuccessor(t *testing.T) {
	for _, test := range []struct {
		name      string
		modify    func(*Credential)
		expected  error
		isRefresh bool
	}{
		{"unchanged", func(*Credential) {}, nil, false},
		{"new epoch", func(c *Credential) { c.Epoch++; c.SigningKey[0]++ }, nil, false},
		{"refresh", func(c *Credential) { c.Epoch++; c.RevocationCount++ }, nil, true},
		{"other user", func(c *Credential) { c.Epoch++; c.User = "ama" }, ErrInvalidSuccessor, false},
		{"older epoch", func(c *Credential) { c.Epoch-- }, ErrInvalidSuccessor, false},
		{"lower count", func(c *Credential) { c.Epoch++; c.RevocationCount-- }, ErrInvalidSuccessor, false},
		{"other key in the same epoch", func(c *Credential) { c.SigningKey[0]++ }, ErrInvalidSuccessor, false},
	} {
		previous, next := newTestClaims(), newTestClaims()
		test.modify(&next)
		if err := CheckSuccessor(&previous, &next); !errors.Is(err, test.expected) || next.Refreshes(&previous) != test.isRefresh {
			t.Errorf("%s: error %v and refresh %t, expected %v and %t", test.name, err, next.Refreshes(&previous),
				test.expected, test.isRefresh)
		}
	}
}

func TestVerifyInnerLeaf(t *testing.T) {
	key, otherKey := newTestIssuer(t, 1).PublicKey(), newTestIssuer(t, 2).PublicKey()
	if id, err := VerifyInnerLeaf(key, key); err != nil || id != DeviceID(key) {
		t.Errorf("VerifyInnerLeaf = %s, %v, expected %x", id, err, key)
	}
	if _, err := VerifyInnerLeaf(key, otherKey); !errors.Is(err, ErrKeyMismatch) {
		t.Errorf("other key: error %v, expected ErrKeyMismatch", err)
	}
	if _, err := VerifyInnerLeaf(key[1:], key[1:]); !errors.Is(err, ErrMalformed) {
		t.Errorf("short key: error %v, expected ErrMalformed", err)
	}
}

func FuzzEncodingIsCanonical(f *testing.F) {
	f.Add(issueTestCredential(f, newTestIssuer(f, 1)).Marshal())
	f.Fuzz(func(t *testing.T, identity []byte) {
		if parsed, err := Parse(identity); err == nil && !bytes.Equal(parsed.Marshal(), identity) {
			t.Fatalf("identity %x encodes again as %x", identity, parsed.Marshal())
		}
	})
}
