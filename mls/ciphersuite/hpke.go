package ciphersuite

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// recipientsPerTask is the unit of parallel work in a batch: large enough to
// amortise a goroutine, and a multiple of the X25519 vector width.
const recipientsPerTask = 64

// HPKECiphertext is the output of single-shot HPKE in base mode.
type HPKECiphertext struct {
	KEMOutput  []byte
	Ciphertext []byte
}

// Recipient is one element of a batch encryption.
type Recipient struct {
	PublicKey []byte
	Plaintext []byte
	// Seed, if not nil, is a secret from which the ephemeral key is derived, so its holder can repeat the encryption.
	// One seed serves any number of encryptions, because the key also depends on every other input.
	Seed []byte
}

// EncryptWithLabel is defined in RFC 9420 section 5.1.3.
func (s *Suite) EncryptWithLabel(public []byte, label string, context, plaintext []byte) (HPKECiphertext, error) {
	ciphertexts, err := s.EncryptBatchWithLabel(label, context, []Recipient{{PublicKey: public, Plaintext: plaintext}})
	if err != nil {
		return HPKECiphertext{}, err
	}
	return ciphertexts[0], nil
}

// EncryptBatchWithLabel returns the result of EncryptWithLabel for each
// recipient. It hashes context once and spreads a large batch over all cores.
func (s *Suite) EncryptBatchWithLabel(label string, context []byte, recipients []Recipient) ([]HPKECiphertext, error) {
	scheduleContext := s.buildScheduleContext(appendLabeledContent(make([]byte, 0, 2*scratchSize), label, context))
	ciphertexts := make([]HPKECiphertext, len(recipients))
	seal := s.sealBatch
	if len(recipients) > recipientsPerTask {
		seal = s.sealBatchInParallel
	}
	if err := seal(ciphertexts, scheduleContext, recipients); err != nil {
		return nil, err
	}
	return ciphertexts, nil
}

func (s *Suite) sealBatchInParallel(out []HPKECiphertext, scheduleContext []byte, recipients []Recipient) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(recipients); start += recipientsPerTask {
		end := min(start+recipientsPerTask, len(recipients))
		tasks.Go(func() error { return s.sealBatch(out[start:end], scheduleContext, recipients[start:end]) })
	}
	return tasks.Wait()
}

func (s *Suite) sealBatch(out []HPKECiphertext, scheduleContext []byte, recipients []Recipient) error {
	encapsulations, err := s.encapsulate(recipients, scheduleContext)
	if err != nil {
		return err
	}
	var buffer keyNonceBuffer
	for i, encapsulated := range encapsulations {
		key, nonce := s.deriveKeyAndNonce(&buffer, encapsulated, scheduleContext)
		out[i].KEMOutput = encapsulated.kemOutput
		if out[i].Ciphertext, err = s.Seal(key, nonce, nil, recipients[i].Plaintext); err != nil {
			return err
		}
	}
	return nil
}

// DecryptWithLabel is defined in RFC 9420 section 5.1.3. Every error wraps ErrDecryption.
func (s *Suite) DecryptWithLabel(key KeyPair, label string, context []byte, ciphertext HPKECiphertext) ([]byte, error) {
	encapsulated, err := s.decapsulate(key, ciphertext.KEMOutput)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDecryption, err)
	}
	scheduleContext := s.buildScheduleContext(appendLabeledContent(make([]byte, 0, 2*scratchSize), label, context))
	aeadKey, nonce := s.deriveKeyAndNonce(new(keyNonceBuffer), encapsulated, scheduleContext)
	return s.Open(aeadKey, nonce, nil, ciphertext.Ciphertext)
}

// SendExport is the single-shot secret export of RFC 9180 section 6.2, which
// RFC 9420 section 8.3 uses for external initialisation.
func (s *Suite) SendExport(public, info []byte, exporterContext string, length int) (kemOutput, secret []byte, err error) {
	encapsulations, err := s.encapsulate([]Recipient{{PublicKey: public}}, nil)
	if err != nil {
		return nil, nil, err
	}
	return encapsulations[0].kemOutput, s.exportSecret(encapsulations[0], info, exporterContext, length), nil
}

// ReceiveExport returns the secret that SendExport returned with kemOutput.
func (s *Suite) ReceiveExport(key KeyPair, kemOutput, info []byte, exporterContext string, length int) ([]byte, error) {
	encapsulated, err := s.decapsulate(key, kemOutput)
	if err != nil {
		return nil, err
	}
	return s.exportSecret(encapsulated, info, exporterContext, length), nil
}

// buildScheduleContext returns key_schedule_context (RFC 9180 section 5.1).
func (s *Suite) buildScheduleContext(info []byte) []byte {
	const modeBase = 0
	context := append(make([]byte, 0, 1+2*s.HashSize()), modeBase)
	return s.appendLabeledExtract(append(context, s.pskIDHash...), s.hpkeDomain, nil, "info_hash", info)
}

// appendScheduleSecret derives the KEM's shared secret and appends the key
// schedule's "secret". In every MLS suite the KEM and HPKE use the same KDF.
func (s *Suite) appendScheduleSecret(dst []byte, e encapsulation) []byte {
	var extractBuffer, sharedBuffer [maxHashSize]byte
	extracted := s.appendLabeledExtract(extractBuffer[:0], s.kemDomain, nil, "eae_prk", e.dh)
	shared := s.expandLabeledInto(sharedBuffer[:s.HashSize()], s.kemDomain, extracted, "shared_secret", e.kemOutput, e.recipientKey)
	return s.appendLabeledExtract(dst, s.hpkeDomain, shared, "secret", nil)
}

type keyNonceBuffer struct {
	key   [maxAEADKeySize]byte
	nonce [nonceSize]byte
}

func (s *Suite) deriveKeyAndNonce(buffer *keyNonceBuffer, e encapsulation, scheduleContext []byte) (key, nonce []byte) {
	secret := s.appendScheduleSecret(make([]byte, 0, maxHashSize), e)
	key = s.expandLabeledInto(buffer.key[:s.KeySize()], s.hpkeDomain, secret, "key", scheduleContext)
	nonce = s.expandLabeledInto(buffer.nonce[:], s.hpkeDomain, secret, "base_nonce", scheduleContext)
	return key, nonce
}

func (s *Suite) exportSecret(e encapsulation, info []byte, exporterContext string, length int) []byte {
	secret := s.appendScheduleSecret(nil, e)
	exporter := s.expandLabeledInto(make([]byte, s.HashSize()), s.hpkeDomain, secret, "exp", s.buildScheduleContext(info))
	return s.expandLabeledInto(make([]byte, length), s.hpkeDomain, exporter, "sec", []byte(exporterContext))
}
