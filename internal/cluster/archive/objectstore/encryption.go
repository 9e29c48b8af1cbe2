package objectstore

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"
)

// A stored object is formatVersion, a random nonce, and the XChaCha20-Poly1305 ciphertext. The associated data is
// the version and the key, so an object is valid only under the name that it was written with. The bucket and its
// prefix are not bound, so an archive can be copied.
const (
	formatVersion  = 1
	headerBytes    = 1 + chacha20poly1305.NonceSizeX
	maxStoredBytes = headerBytes + MaxObjectBytes + chacha20poly1305.Overhead
	minSecretBytes = 32
)

// objectFormat converts between an object's content and its stored bytes.
type objectFormat interface {
	sealObject(key string, data []byte) []byte
	openObject(key string, sealed []byte) ([]byte, error)
}

type objectCipher struct{ aead cipher.AEAD }

func newObjectCipher(secret []byte) (objectCipher, error) {
	if len(secret) < minSecretBytes {
		return objectCipher{}, fmt.Errorf("archive: the secret has %d bytes, and needs %d", len(secret), minSecretBytes)
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "korvel archive object", chacha20poly1305.KeySize)
	if err != nil {
		return objectCipher{}, err
	}
	aead, err := chacha20poly1305.NewX(key)
	return objectCipher{aead}, err
}

func (c objectCipher) sealObject(key string, data []byte) []byte {
	header := make([]byte, headerBytes, headerBytes+len(data)+c.aead.Overhead())
	header[0] = formatVersion
	rand.Read(header[1:])
	return c.aead.Seal(header, header[1:], data, append([]byte{formatVersion}, key...))
}

func (c objectCipher) openObject(key string, sealed []byte) ([]byte, error) {
	if len(sealed) < headerBytes {
		return nil, ErrCorrupted
	} else if sealed[0] != formatVersion {
		return nil, fmt.Errorf("%w, or has the unknown format version %d", ErrCorrupted, sealed[0])
	}
	data, err := c.aead.Open(nil, sealed[1:headerBytes], sealed[headerBytes:], append([]byte{formatVersion}, key...))
	if err != nil {
		return nil, ErrCorrupted
	}
	return data, nil
}
