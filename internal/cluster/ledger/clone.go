package ledger

import (
	"crypto/hmac"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A clone has the keys of production and a later incarnation, as a recovery that has replaced production does.
// Only State.clone_id tells them apart. It is in every receipt's MAC, so a clone's receipts fence no other cluster.

// HasOtherTrialReceipt reports whether a device with receipts has used a clone other than the cluster of replica.
// Its cursors are then ahead of every record, so it must not be served until a later resume of all shards.
func HasOtherTrialReceipt(replica shard.Replica, receipts []*korvelv1.HistoryReceipt) bool {
	guarded, isGuarded := replica.(*guardedReplica)
	if !isGuarded {
		return false
	}
	g := guarded.guard
	return slices.ContainsFunc(receipts, func(receipt *korvelv1.HistoryReceipt) bool {
		if receipt.TrialId == 0 || shard.ID(receipt.ShardId) != replica.ShardID() || !hmac.Equal(receipt.Mac, g.receiptKey.computeMAC(receipt)) {
			return false
		}
		status, err := g.readStatus()
		return err == nil && receipt.TrialId != status.State.CloneId &&
			korvelv1.GetIncarnation(receipt.Position) >= status.State.CommonIncarnation
	})
}
