package ledger

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const receiptMACBytes = 16

var errLostHistory = fmt.Errorf("%w: the cluster is fenced: %s", shard.ErrNotApplied, shard.CauseLostHistory)

// receiptKey authenticates receipts. Only nodes verify them, so it is symmetric.
type receiptKey struct {
	atomic.Pointer[[sha256.Size]byte]
}

// SetReceiptSecret replaces the secret after a leak. Earlier receipts then have a wrong MAC, and are ignored.
func (g *Guards) SetReceiptSecret(secret []byte) {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("korvel history receipt"))
	g.receiptKey.Store((*[sha256.Size]byte)(mac.Sum(nil)))
}

func (k *receiptKey) computeMAC(receipt *korvelv1.HistoryReceipt) []byte {
	message := binary.BigEndian.AppendUint32(make([]byte, 0, sha256.Size), receipt.ShardId)
	for _, field := range []uint64{uint64(receipt.OriginUnixMs), receipt.Position, receipt.HistoryHash} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	if receipt.TrialId != 0 {
		message = binary.BigEndian.AppendUint64(message, receipt.TrialId)
	}
	mac := hmac.New(sha256.New, k.Load()[:])
	mac.Write(message)
	return mac.Sum(message[:0])[:receiptMACBytes]
}

// buildReceipt returns a receipt without its MAC.
func buildReceipt(id shard.ID, head *ledgerpb.Head) *korvelv1.HistoryReceipt {
	return &korvelv1.HistoryReceipt{
		ShardId: uint32(id), OriginUnixMs: head.OriginUnixMs, Position: head.Position, HistoryHash: head.HistoryHash,
	}
}

// GetReceipt returns the receipt for the latest position that the archive has, or nil.
// So an intact archive reveals every rollback that a receipt would. The caller must not modify it.
func GetReceipt(replica shard.Replica) *korvelv1.HistoryReceipt {
	if guarded, isGuarded := replica.(*guardedReplica); isGuarded {
		if current := guarded.guard.archival.Load(); current != nil {
			return current.receipt.Load()
		}
	}
	return nil
}

// CheckReceipts fences the cluster if a device's receipts show that it has lost some of its history. It returns an
// error if that is so for the shard of replica, and has the other shards check theirs in the background.
// It ignores a receipt with a wrong MAC.
func CheckReceipts(ctx context.Context, replica shard.Replica, receipts []*korvelv1.HistoryReceipt) error {
	guarded, isGuarded := replica.(*guardedReplica)
	if !isGuarded || len(receipts) == 0 {
		return nil
	}
	g, own := guarded.guard, &ledgerpb.CheckRequest{}
	for _, receipt := range receipts {
		switch {
		case !hmac.Equal(receipt.Mac, g.receiptKey.computeMAC(receipt)):
		case shard.ID(receipt.ShardId) == replica.ShardID():
			own.Receipts = append(own.Receipts, receipt)
		default:
			g.forwarder.enqueueReceipt(ctx, g.router, receipt)
		}
	}
	status, err := g.checkReceipts(ctx, own)
	if HasLostHistory(status.GetState()) {
		return errLostHistory
	}
	return err
}

// checkReceipts reads only this replica's state unless a receipt seems lost. The command then decides, at a log
// position after that of every receipt of this history.
func (g *guard) checkReceipts(ctx context.Context, request *ledgerpb.CheckRequest) (status *ledgerpb.Status, err error) {
	index := -1
	err = g.replica.View(func(reader shard.Reader) error {
		if status = readStatus(reader); status.RollbackCause == "" {
			index = slices.IndexFunc(request.Receipts, func(receipt *korvelv1.HistoryReceipt) bool {
				return isReceiptLost(reader, status.State, receipt)
			})
		}
		return nil
	})
	if err != nil || index < 0 {
		return status, err
	}
	return g.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_LostReceipt{LostReceipt: request.Receipts[index]}})
}

// fenceAllShards returns when each shard is fenced, a resume has advanced this one, or ctx ends.
func (g *guard) fenceAllShards(ctx context.Context) {
	ctx = traffic.WithClass(ctx, traffic.Control)
	var calls sync.WaitGroup
	for _, id := range g.router.Layout().ListShards(shard.KindAccount, shard.KindGroup) {
		calls.Go(func() {
			for isActive := true; isActive && g.fenceOtherShard(ctx, id) != nil; {
				isActive = shard.SleepContext(ctx, retryDelay)
			}
		})
	}
	calls.Wait()
}

// fenceOtherShard never undoes a resume, which advances all shards before it opens any.
func (g *guard) fenceOtherShard(ctx context.Context, id shard.ID) error {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	other, err := Control.Call(ctx, g.router, id, &ledgerpb.Command{})
	if err != nil || other.RollbackCause != "" {
		return err
	}
	own, err := g.executeCommand(ctx, &ledgerpb.Command{})
	if !HasLostHistory(own.GetState()) {
		return err
	}
	_, err = Control.Call(ctx, g.router, id, &ledgerpb.Command{
		Body:                &ledgerpb.Command_Fence{Fence: string(shard.CauseLostHistory)},
		FenceBeforePosition: korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(other.State.Position) + 1),
	})
	return err
}
