package mls

import (
	"bytes"
	"testing"
)

func TestDecryptOutOfOrderWithinLimits(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	skipGenerations := func(count int) {
		keys := g.members[0].currentMessageKeys()
		for range count {
			requireValue(keys.takeSendingKey(ContentApplication, EncryptOptions{}))
		}
		g.members[0] = g.members[0].withMessageKeys(keys)
	}
	evicted, oldest := g.encryptMessage(0, "evicted"), g.encryptMessage(0, "oldest")
	skipGenerations(MaxRetainedKeys - 1)
	g.decryptMessage(1, g.encryptMessage(0, "newest"), "newest")
	g.members[1] = reloadGroup(g.members[1])
	g.decryptMessage(1, oldest, "oldest")
	_, _, err := g.members[1].Decrypt(evicted)
	requireError(t, err, ErrKeyConsumed)
	skipGenerations(MaxGenerationGap + 1)
	_, _, err = g.members[1].Decrypt(g.encryptMessage(0, "beyond the limit"))
	requireError(t, err, ErrGenerationLimit)
}

func TestDecryptPastEpochUsesLeafOfThatEpoch(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	expired := g.encryptMessage(2, "expired")
	g.commit(0, CommitOptions{})
	late, senderLeaf := g.encryptMessage(2, "late"), requireValue(g.members[2].OwnLeaf())
	g.commit(2, CommitOptions{Leaf: LeafOptions{SignatureKey: g.suite.GenerateSigningKey()}})
	g.addMembers(0, 1, CommitOptions{Proposals: []*Proposal{NewRemoveProposal(2)}})
	g.members[1] = reloadGroup(g.members[1])
	_, _, err := g.members[1].DropPastEpochs().Decrypt(late)
	requireError(t, err, ErrWrongEpoch)
	requireEqualBytes(t, "sender leaf", g.decryptMessage(1, late, "late").SenderLeaf.Marshal(), senderLeaf.Marshal())
	_, _, err = g.members[1].Decrypt(expired)
	requireError(t, err, ErrWrongEpoch)
}

func TestPendingCommitDoesNotRestoreConsumedKeys(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	pending := requireValue(g.members[0].Commit(CommitOptions{})).Group
	message := g.encryptMessage(1, "text")
	g.decryptMessage(0, message, "text")
	_, _, err := requireValue(pending.WithPastEpochsFrom(g.members[0])).Decrypt(message)
	requireError(t, err, ErrKeyConsumed)
	_, err = pending.WithPastEpochsFrom(pending)
	requireError(t, err, ErrWrongEpoch)
}

func TestRetainedSendingKeyDecryptsCollidingMessage(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	guard := [4]byte{1, 2, 3, 4}
	var guardNonce []byte
	_, colliding, err := g.members[0].Encrypt([]byte("sibling"), nil, EncryptOptions{ReuseGuard: func(nonce []byte) ([4]byte, error) {
		guardNonce = nonce
		return guard, nil
	}})
	requireNoError(t, err)
	sender, own, err := g.members[0].Encrypt([]byte("own"), nil, EncryptOptions{RetainKey: true})
	requireNoError(t, err)
	g.members[0] = sender
	g.commit(1, CommitOptions{})
	_, _, err = g.members[0].ReleaseSendingKey(own.Epoch, own.Generation).Decrypt(colliding.Message)
	requireError(t, err, ErrKeyConsumed)
	if decrypted := g.decryptMessage(0, colliding.Message, "sibling"); !decrypted.FromOwnLeaf || decrypted.ReuseGuard != guard || !bytes.Equal(decrypted.Nonce, guardNonce) {
		t.Fatalf("decrypted message is %+v", decrypted)
	}
}
