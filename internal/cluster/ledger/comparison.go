package ledger

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// comparison describes a copy relative to a shard's own ledger.
type comparison struct {
	Copy
	// With isPrefix, the shard has all of the copy. With isBranch, neither ledger continues the other.
	isPrefix, isBranch bool
	hasCommonEntry     bool
	// followsLoss is true if the shard lacks an entry of the copy that has follows_loss.
	followsLoss bool
	// missingIndex, if not zero, is the previous_index of an entry of the copy that is in neither ledger.
	missingIndex uint64
}

// hasLastEntry reports whether the copy has the last entry of head. It is true for an empty ledger.
func (c Copy) hasLastEntry(ctx context.Context, id shard.ID, head *ledgerpb.Head) (bool, error) {
	if head.LastIndex == 0 || head.LastIndex >= c.Head.LastIndex {
		return head.LastIndex == 0 || head.LastDigest == c.Head.LastDigest, nil
	}
	response, err := c.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: head.LastIndex})
	return err == nil && continuesLedger(response, head), err
}

// continuesLedger takes the response to a read after head.LastIndex. That entry may have just expired in the source.
func continuesLedger(response *ledgerpb.ReadResponse, head *ledgerpb.Head) bool {
	return response.AfterDigest == head.LastDigest ||
		response.AfterDigest == 0 && len(response.Entries) > 0 && response.Entries[0].PreviousIndex == head.LastIndex
}

// visitEntries passes visit the entries after afterIndex.
func (c Copy) visitEntries(ctx context.Context, id shard.ID, afterIndex uint64, visit func(*ledgerpb.Entry) error) error {
	for {
		response, err := c.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: afterIndex})
		if len(response.GetEntries()) == 0 {
			return err
		}
		for _, entry := range response.Entries {
			if err := visit(entry); err != nil {
				return err
			}
			afterIndex = entry.Index
		}
	}
}

// changeDigest identifies an entry under any index that a Merge may give it. An account's command includes its time,
// and a group's its sequence.
type changeDigest [sha256.Size]byte

func computeChangeDigest(entry *ledgerpb.Entry) changeDigest {
	if entry.FollowsLoss {
		return sha256.Sum256(binary.BigEndian.AppendUint64(nil, entry.Index))
	}
	return sha256.Sum256(entry.Command)
}

// compareLedgers also passes visitMissing each entry of other that own lacks. It reads all of own only if neither
// ledger continues the other.
func compareLedgers(
	ctx context.Context, id shard.ID, own, other Copy, visitMissing func(*ledgerpb.Entry) error,
) (result comparison, err error) {
	result.Copy = other
	if result.isPrefix, err = own.hasLastEntry(ctx, id, other.Head); err != nil || result.isPrefix {
		result.hasCommonEntry = other.Head.LastIndex != 0
		return result, err
	}
	isContinuation, err := other.hasLastEntry(ctx, id, own.Head)
	if err != nil {
		return result, err
	}
	result.hasCommonEntry = isContinuation && own.Head.LastIndex != 0
	afterIndex, ownChanges := own.Head.LastIndex, map[changeDigest]bool{}
	if !isContinuation {
		if err := own.visitEntries(ctx, id, 0, func(entry *ledgerpb.Entry) error {
			afterIndex, ownChanges[computeChangeDigest(entry)] = min(afterIndex, entry.PreviousIndex), true
			return nil
		}); err != nil {
			return result, err
		}
	}
	result.isPrefix = other.Head.LastIndex <= afterIndex // The shard's entries up to there have expired.
	err = other.visitEntries(ctx, id, afterIndex, func(entry *ledgerpb.Entry) error {
		isCommon := ownChanges[computeChangeDigest(entry)]
		if entry.PreviousIndex > afterIndex && !isCommon {
			result.missingIndex = entry.PreviousIndex
		}
		afterIndex = entry.Index
		switch {
		case isCommon:
			result.hasCommonEntry = true
		case entry.FollowsLoss:
			result.followsLoss = true
		default:
			return visitMissing(entry)
		}
		return nil
	})
	result.isBranch = !isContinuation && !result.isPrefix && result.missingIndex == 0
	return result, err
}
