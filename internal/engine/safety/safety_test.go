package safety_test

import (
	"crypto/ed25519"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

// The issuer is the attacker, so the credentials need no valid signature.
func TestIssuerCannotForgeALeafWithTheUsersNumber(t *testing.T) {
	suite := ciphersuite.Default()
	identityKey, ownKey, forgedKey := suite.GenerateSigningKey(), suite.GenerateSigningKey(), suite.GenerateSigningKey()
	buildCredential := func(user string, key ciphersuite.KeyPair) *credential.Credential {
		return &credential.Credential{
			User: user, EpochID: make([]byte, 32), SigningKey: key.Public, EscrowKey: identityKey.Public,
			Signature: make([]byte, ed25519.SignatureSize),
		}
	}
	signProof := func(issued *credential.Credential, key ciphersuite.KeyPair) []byte {
		proof, err := issued.SignIdentityProof(key)
		if err != nil {
			t.Fatal(err)
		}
		return proof
	}
	own, forged, expected := buildCredential("kofi", ownKey), buildCredential("kofi", forgedKey), credential.FormatSafetyNumber("kofi", identityKey.Public)
	var tracker safety.Tracker
	for name, test := range map[string]struct {
		issued    *credential.Credential
		proof     []byte
		isGenuine bool
	}{
		"first credential":      {buildCredential("kofi", identityKey), nil, true},
		"later credential":      {own, signProof(own, identityKey), true},
		"no proof":              {forged, nil, false},
		"copied proof":          {forged, signProof(own, identityKey), false},
		"self-signed proof":     {forged, signProof(forged, forgedKey), false},
		"proof of another user": {forged, signProof(buildCredential("ama", forgedKey), identityKey), false},
	} {
		leaf := &mls.LeafNode{
			Credential: mls.NewBasicCredential(test.issued.Marshal()), SignatureKey: test.issued.SigningKey,
			Extensions: mls.Extensions{}.WithComponent(0x8010, test.proof),
		}
		if identity := tracker.ReadIdentity("kofi", leaf); (identity.Number == expected) != test.isGenuine {
			t.Errorf("%s: the number is %s, expected %s: %t", name, identity.Number, expected, test.isGenuine)
		}
	}
}
