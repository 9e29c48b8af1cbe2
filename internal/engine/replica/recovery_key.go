package replica

import (
	"bytes"
	"math/rand/v2"
	"time"

	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
)

// A recovery entry is encrypted to a published external_pub. So a device's recovery key is the external key of the latest
// epoch whose published one was right. That is normally the current epoch, and then the device holds no further secret.

// externalKeyRepairerCount is the expected number of members of a large group that schedule a commit after a wrong
// external_pub.
const externalKeyRepairerCount = 16

// getRecoveryKey returns a value without keys if the device has none.
func (t *Transaction) getRecoveryKey() *storepb.RecoveryKey {
	if t.earlierRecoveryKey != nil {
		return t.earlierRecoveryKey
	}
	key := t.mls.DeriveRecoveryKey()
	return &storepb.RecoveryKey{Epoch: t.mls.Epoch(), PrivateKey: key.Private, PublicKey: key.Public}
}

// newMissingRecoveryKey is for a device that has joined joinEpoch, whose published external_pub is wrong. It has no keys,
// and names the latest epoch whose key the other members can hold.
func newMissingRecoveryKey(joinEpoch uint64) *storepb.RecoveryKey {
	return &storepb.RecoveryKey{Epoch: max(joinEpoch, 1) - 1}
}

// HasRecoveryKey reports whether a recovery entry could serve the device.
func (t *Transaction) HasRecoveryKey() bool {
	return t.earlierRecoveryKey == nil || len(t.earlierRecoveryKey.PrivateKey) > 0
}

// isWrongExternalKey takes the external_pub that the service has published for state. An empty one is not checked.
func isWrongExternalKey(state *mls.Group, publishedKey []byte) bool {
	return len(publishedKey) > 0 && !bytes.Equal(publishedKey, state.DeriveRecoveryKey().Public)
}

// recordWrongExternalKey follows enterEpoch, and keeps earlierKey as the recovery key. It may schedule a commit, which
// publishes a new GroupInfo: no member could follow a resync against the wrong key.
func (t *Transaction) recordWrongExternalKey(earlierKey *storepb.RecoveryKey) {
	t.earlierRecoveryKey = earlierKey
	if rand.N(t.MemberCount) < externalKeyRepairerCount {
		t.replica.pool.config.Logger.Warn("GroupInfo has a wrong external_pub", "group", t.replica.ID, "epoch", t.Epoch)
		maxDelay := ProposalDelayPerMember * time.Duration(min(t.MemberCount, externalKeyRepairerCount))
		t.RepairTime = t.computeDueTime(backoff.DrawJitter(maxDelay))
	}
}
