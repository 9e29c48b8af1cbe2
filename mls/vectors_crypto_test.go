package mls

import (
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

func TestVectorsCryptoBasics(t *testing.T) {
	runVectors(t, "crypto-basics.json", func(t *testing.T, v vectorCase) {
		checkDerivationVectors(t, v)
		checkSignatureVector(t, v)
		checkEncryptionVector(t, v)
	})
}

// getOperation returns the arguments and results of one operation of crypto-basics.json.
func (v vectorCase) getOperation(name string) (fields vectorCase, label string) {
	fields = decodeField[vectorCase](v, name)
	return fields, decodeField[string](fields, "label")
}

func checkDerivationVectors(t *testing.T, vector vectorCase) {
	suite := vector.getSuite()
	v, label := vector.getOperation("ref_hash")
	v.requireField(t, "out", suite.RefHash(label, v.getBytes("value")))
	v, label = vector.getOperation("expand_with_label")
	v.requireField(t, "out", suite.ExpandWithLabel(v.getBytes("secret"), label, v.getBytes("context"), decodeField[int](v, "length")))
	v, label = vector.getOperation("derive_secret")
	v.requireField(t, "out", suite.DeriveSecret(v.getBytes("secret"), label))
	v, label = vector.getOperation("derive_tree_secret")
	v.requireField(t, "out", suite.DeriveTreeSecret(v.getBytes("secret"), label, v.getUint32("generation"), decodeField[int](v, "length")))
}

func checkSignatureVector(t *testing.T, vector vectorCase) {
	suite := vector.getSuite()
	v, label := vector.getOperation("sign_with_label")
	key := ciphersuite.KeyPair{Private: v.getBytes("priv"), Public: v.getBytes("pub")}
	ownSignature := requireValue(suite.SignWithLabel(key, label, v.getBytes("content")))
	for _, signature := range [][]byte{v.getBytes("signature"), ownSignature} {
		requireNoError(t, suite.VerifyWithLabel(key.Public, label, v.getBytes("content"), signature))
	}
}

func checkEncryptionVector(t *testing.T, vector vectorCase) {
	suite := vector.getSuite()
	v, label := vector.getOperation("encrypt_with_label")
	key := ciphersuite.KeyPair{Private: v.getBytes("priv"), Public: v.getBytes("pub")}
	for _, ciphertext := range []ciphersuite.HPKECiphertext{
		{KEMOutput: v.getBytes("kem_output"), Ciphertext: v.getBytes("ciphertext")},
		requireValue(suite.EncryptWithLabel(key.Public, label, v.getBytes("context"), v.getBytes("plaintext"))),
	} {
		v.requireField(t, "plaintext", requireValue(suite.DecryptWithLabel(key, label, v.getBytes("context"), ciphertext)))
	}
}
