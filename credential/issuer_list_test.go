package credential_test

import (
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"testing"

	"korvel.example/korvel/credential"
)

func TestIssuerListIsVerifiedAgainstItsRoot(t *testing.T) {
	rootKey, root, _ := ed25519.GenerateKey(nil)
	generateKey := func() ed25519.PublicKey { key, _, _ := ed25519.GenerateKey(nil); return key }
	const laterState = credential.KeyDistrusted + 1
	list := &credential.IssuerList{Version: 7, RootKey: rootKey, SenderKey: generateKey(), Keys: []credential.ListedKey{
		{Key: generateKey(), State: laterState}, {Key: generateKey(), State: credential.KeyActive},
	}}
	encoded, err := list.Sign(root)
	if err != nil {
		t.Fatal(err)
	}
	for _, pinnedKey := range []ed25519.PublicKey{rootKey, nil} {
		if actual, err := credential.VerifyIssuerList(encoded, pinnedKey); err != nil || !reflect.DeepEqual(actual, list) {
			t.Errorf("with root key %x, VerifyIssuerList returned %v, %v, expected %v", pinnedKey, actual, err, list)
		}
	}
	if keys := list.ListVerifyingKeys(); len(keys) != 1 || !keys[0].Equal(list.Keys[1].Key) {
		t.Errorf("the trusted keys are %x, expected only the active one", keys)
	}
	if _, err := credential.VerifyIssuerList(encoded, generateKey()); !errors.Is(err, credential.ErrUnknownRoot) {
		t.Errorf("another root key returned %v, expected %v", err, credential.ErrUnknownRoot)
	}
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		for _, input := range [][]byte{changed, encoded[:index]} {
			if _, err := credential.VerifyIssuerList(input, nil); err == nil {
				t.Errorf("a list that is changed or truncated at byte %d is accepted", index)
			}
		}
	}
}
