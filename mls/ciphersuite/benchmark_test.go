package ciphersuite

import (
	"fmt"
	"testing"
)

func BenchmarkDeriveSecret(b *testing.B) {
	secret := Default().RandomSecret()
	for b.Loop() {
		secret = Default().DeriveSecret(secret, "path")
	}
}

func BenchmarkDeriveKeyPairs(b *testing.B) {
	for _, count := range []int{1, 2, 4, 8, 13} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			seeds := make([][]byte, count)
			for index := range seeds {
				seeds[index] = Default().RandomSecret()
			}
			for b.Loop() {
				Default().DeriveKeyPairs(seeds)
			}
		})
	}
}

func BenchmarkEncryptBatch(b *testing.B) {
	for _, count := range []int{1, 2, 4, 8, 16, 64} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			_, recipients := generateRecipients(Default(), count)
			context := make([]byte, 200)
			for b.Loop() {
				mustSucceed(Default().EncryptBatchWithLabel("UpdatePathNode", context, recipients))
			}
		})
	}
}

func BenchmarkDecrypt(b *testing.B) {
	s, context := Default(), make([]byte, 200)
	key := s.GenerateKeyPair()
	ciphertext := mustSucceed(s.EncryptWithLabel(key.Public, "UpdatePathNode", context, s.RandomSecret()))
	for b.Loop() {
		mustSucceed(s.DecryptWithLabel(key, "UpdatePathNode", context, ciphertext))
	}
}

func BenchmarkSign(b *testing.B) {
	key, content := Default().GenerateSigningKey(), make([]byte, 400)
	for b.Loop() {
		mustSucceed(Default().SignWithLabel(key, "LeafNodeTBS", content))
	}
}

func BenchmarkVerify(b *testing.B) {
	// Distinct signatures keep the branch predictor from learning one scalar.
	const signatureCount = 256
	s, content := Default(), make([]byte, 400)
	var publicKeys, signatures [signatureCount][]byte
	for index := range signatures {
		key := s.GenerateSigningKey()
		publicKeys[index], signatures[index] = key.Public, mustSucceed(s.SignWithLabel(key, "LeafNodeTBS", content))
	}
	for index := 0; b.Loop(); index = (index + 1) % signatureCount {
		if err := s.VerifyWithLabel(publicKeys[index], "LeafNodeTBS", content, signatures[index]); err != nil {
			b.Fatal(err)
		}
	}
}
