package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	// KeyLabel is the label of the backups' key in pki.ServiceKeys.DeriveStorageKey.
	KeyLabel = "backup"

	firstEncryptedVersion = 3
	stanzaType            = "korvel-backup"
)

// SetKey supplies the key with which ReadRows and CopySegment decrypt. An unencrypted backup ignores it.
func (b *Backup) SetKey(key []byte) error {
	if b.IsEncrypted() && computeKeyID(key) != b.KeyID {
		return fmt.Errorf("the backup is encrypted with key %s, but the service keys give %s", b.KeyID, computeKeyID(key))
	}
	b.key = key
	return nil
}

// IsEncrypted is false for the backups of releases before 0.4.0.
func (m *Manifest) IsEncrypted() bool { return m.Version >= firstEncryptedVersion }

func computeKeyID(key []byte) string {
	digest := sha256.Sum256(append([]byte("Korvel backup key ID"), key...))
	return fmt.Sprintf("%x", digest[:8])
}

// fileCipher encrypts one file in the age format. It wraps the file's key under the backups' key and name, so that
// only a holder of that key can write the file, and no file passes for another.
type fileCipher struct {
	key  []byte
	name string
}

func (b *Backup) newRowsCipher(id shard.ID) fileCipher {
	return fileCipher{b.key, fmt.Sprint("rows ", b.ID, " ", id)}
}

// newSegmentCipher omits the backup's ID, so that a repeated Create reuses the segments. The rows list them.
func (b *Backup) newSegmentCipher(id shard.ID, segment shard.Segment) fileCipher {
	return fileCipher{b.key, fmt.Sprint("segment ", id, " ", segment.Number, " ", segment.Size, " ", segment.Checksum)}
}

// Wrap implements age.Recipient.
func (c fileCipher) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	aead, err := chacha20poly1305.NewX(c.key)
	if err != nil {
		return nil, err
	}
	nonce := make([]byte, aead.NonceSize())
	_, _ = rand.Read(nonce) // It never fails.
	return []*age.Stanza{{Type: stanzaType, Body: aead.Seal(nonce, nonce, fileKey, []byte(c.name))}}, nil
}

// Unwrap implements age.Identity.
func (c fileCipher) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	aead, err := chacha20poly1305.NewX(c.key)
	if err != nil {
		return nil, err
	}
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType || len(stanzas[0].Body) < aead.NonceSize() {
		return nil, fmt.Errorf("the header has no %s stanza", stanzaType)
	}
	body := stanzas[0].Body
	return aead.Open(nil, body[:aead.NonceSize()], body[aead.NonceSize():], []byte(c.name))
}

// wrapProducer returns a function that writes the encryption of what produce writes.
func (c fileCipher) wrapProducer(produce func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		plaintext, err := age.Encrypt(output, c)
		if err != nil {
			return err
		}
		if err := produce(plaintext); err != nil {
			return err
		}
		return plaintext.Close()
	}
}

// decryptFile returns the plaintext of input, the file at path.
func (b *Backup) decryptFile(input io.Reader, path string, cipher fileCipher) (io.Reader, error) {
	if !b.IsEncrypted() {
		return input, nil
	} else if b.key == nil {
		return nil, errors.New("the backup is encrypted, and SetKey was not called")
	}
	plaintext, err := age.Decrypt(input, cipher)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", path, durable.ErrDamaged, err)
	}
	return damageReader{plaintext, path}, nil
}

// damageReader reports a failed decryption as durable.ErrDamaged.
type damageReader struct {
	io.Reader
	path string
}

func (r damageReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncation.
		err = fmt.Errorf("%s: %w: %s", r.path, durable.ErrDamaged, err.Error())
	}
	return count, err
}
