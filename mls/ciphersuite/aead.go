package ciphersuite

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
)

const (
	nonceSize      = 12
	maxAEADKeySize = 32
)

// KeySize returns AEAD.Nk.
func (s *Suite) KeySize() int { return s.aead.keySize }

// NonceSize returns AEAD.Nn.
func (s *Suite) NonceSize() int { return nonceSize }

// Seal encrypts plaintext and authenticates it together with aad.
func (s *Suite) Seal(key, nonce, aad, plaintext []byte) ([]byte, error) {
	aead, err := s.newAEAD(key, nonce)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nonce, plaintext, aad), nil
}

// Open reverses Seal. It returns ErrDecryption if authentication fails.
func (s *Suite) Open(key, nonce, aad, ciphertext []byte) ([]byte, error) {
	aead, err := s.newAEAD(key, nonce)
	if err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(nil, nonce, ciphertext, aad)
	if err != nil {
		return nil, ErrDecryption
	}
	return plaintext, nil
}

func (s *Suite) newAEAD(key, nonce []byte) (cipher.AEAD, error) {
	if len(key) != s.aead.keySize || len(nonce) != nonceSize {
		return nil, fmt.Errorf("%w: got %d and %d bytes, expected %d and %d",
			ErrInvalidKeySize, len(key), len(nonce), s.aead.keySize, nonceSize)
	}
	return s.aead.create(key)
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
