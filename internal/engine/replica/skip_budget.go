package replica

import (
	"maps"
	"time"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A receiver derives every generation that a message skips before it can authenticate the message. Each submitting
// user therefore has a token bucket of skipped generations. See journal/bugs/generation-jumps-block-senders.md.
const (
	maxSkipTokens = 2 * mls.MaxGenerationGap
	// skipTokensPerMessage costs about as much as a signature. It exceeds what reordering uses, which is 1 on average.
	skipTokensPerMessage = 32
	// minSkipTokensPerEpoch covers an SDK sender, which commits once it has skipped mls.MaxRetainedKeys generations.
	// A refresh thus ends the effect of a thief on its siblings.
	minSkipTokensPerEpoch = 2 * mls.MaxRetainedKeys
	// skipCommitDelay is when an idle sibling commits after a message that may have emptied its user's buckets.
	skipCommitDelay = 30 * time.Second
)

type skipBucket struct {
	tokenCount uint32
	// epoch and unixSeconds are the highest among the user's messages.
	epoch       uint64
	unixSeconds int64
}

// SkipBudgets has the buckets that are not full, by user. The map is replaced and never modified, so a
// discarded transaction spends nothing.
type SkipBudgets map[string]skipBucket

// SpendTokens calls decrypt with the tokens of the user of record, and returns how many it spent.
func (b *SkipBudgets) SpendTokens(record *korvelv1.Record, decrypt func(tokenCount *uint32)) (spentCount uint32) {
	previous, found := (*b)[record.User]
	bucket := skipBucket{maxSkipTokens, max(previous.epoch, record.Epoch), max(previous.unixSeconds, record.UnixMs/1000)}
	if found {
		// One token a second refills the bucket before records can expire, after which a long jump is legitimate.
		refill := skipTokensPerMessage + bucket.unixSeconds - previous.unixSeconds
		bucket.tokenCount = uint32(min(int64(previous.tokenCount)+refill, maxSkipTokens))
	}
	if bucket.epoch > previous.epoch {
		bucket.tokenCount = max(bucket.tokenCount, minSkipTokensPerEpoch)
	}
	initialCount := bucket.tokenCount
	decrypt(&bucket.tokenCount)
	if isFull := bucket.tokenCount+skipTokensPerMessage >= maxSkipTokens; found || !isFull {
		next := SkipBudgets{}
		maps.Copy(next, *b)
		if next[record.User] = bucket; isFull {
			delete(next, record.User)
		}
		*b = next
	}
	return initialCount - bucket.tokenCount
}
