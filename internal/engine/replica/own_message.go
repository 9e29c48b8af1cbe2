package replica

import (
	"bytes"
	"errors"
	"slices"

	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/protocol/wrap"
)

// ErrKeyLimit reports that too many of the leaf's message keys have no message in the applied log.
var ErrKeyLimit = errors.New("device: too many unused message keys")

// EncryptMessage returns ErrKeyLimit unless the own ratchet retains at most keyLimit keys.
func (t *Transaction) EncryptMessage(plaintext []byte, keyLimit int) (message, generationID []byte, _ error) {
	// The sending key is retained: if a sibling's message takes this generation, it decrypts that.
	next, encrypted, err := t.replica.pool.keyring.Encrypt(t.mls, plaintext, nil)
	if err != nil {
		return nil, nil, err
	} else if encrypted.RetainedKeyCount > keyLimit {
		return nil, nil, ErrKeyLimit
	}
	t.mls, message = next, encrypted.Message.Marshal()
	if !t.replica.pool.config.DeliverOwnMessages {
		t.sentMessages = append(slices.Clip(t.sentMessages), &storepb.SentMessage{
			Digest: wrap.ComputeDigest(message), Epoch: t.Epoch, Generation: encrypted.Generation,
		})
	}
	return message, encrypted.GenerationID, nil
}

func (t *Transaction) removeSentMessages(matches func(*storepb.SentMessage) bool) {
	if t.sentMessages = slices.DeleteFunc(slices.Clone(t.sentMessages), matches); len(t.sentMessages) == 0 {
		t.sentMessages = nil
	}
}

// ReleaseSendingKey deletes the key of an accepted message, whose record may not arrive before the device closes.
func (r *Replica) ReleaseSendingKey(message []byte) {
	digest := wrap.ComputeDigest(message)
	// After an error the record's application deletes it.
	_ = r.UpdateActive(func(t *Transaction) error {
		for _, sent := range t.sentMessages {
			if bytes.Equal(sent.Digest, digest) {
				t.mls = t.mls.ReleaseSendingKey(sent.Epoch, sent.Generation)
			}
		}
		return nil
	})
}

// ForgetSentMessage follows a refusal of message because a sibling has used its generation.
func (r *Replica) ForgetSentMessage(message []byte) {
	digest := wrap.ComputeDigest(message)
	// The next attempt meets any error of this update again.
	_ = r.UpdateActive(func(t *Transaction) error {
		t.removeSentMessages(func(sent *storepb.SentMessage) bool { return bytes.Equal(sent.Digest, digest) })
		return nil
	})
}
