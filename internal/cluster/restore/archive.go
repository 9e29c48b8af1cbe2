package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// A restore from a backup creates a cluster with chains of its own. Its resume replays the chains of the clusters that
// it replaces, and names itself as their successor. That fences their volumes, and leads a later resume to its own
// chains. A trial does not. A leader that still serves removes the name again, in case the operator has not declared one.

// clusterChain is the chain of one shard in one cluster.
type clusterChain struct {
	clusterID uint64
	reader    archive.Reader
	head      archive.Chunk
}

// listChains returns the chains that may have entries which the shard lacks, the latest cluster's last.
func (r *resumption) listChains(ctx context.Context, id shard.ID) (chains []clusterChain, _ error) {
	status, err := r.controlLedger(ctx, id, &ledgerpb.Command{})
	if err != nil {
		return nil, err
	}
	ownID, backupID := r.cluster.GetClusterIDs()
	if status.RollbackCause != string(shard.CauseRestore) {
		backupID = 0
	}
	for _, clusterID := range []uint64{backupID, ownID} {
		for clusterID != 0 && !slices.ContainsFunc(chains, func(c clusterChain) bool { return c.clusterID == clusterID }) {
			reader := r.cluster.OpenChainReader(clusterID, id)
			head, err := retryCall(ctx, func() (archive.Chunk, error) { return reader.ReadHead(ctx) })
			if err != nil {
				return nil, fmt.Errorf("the archive may have entries that the ledgers lack; repair it, or configure an empty one: %w", err)
			}
			chains, clusterID = append(chains, clusterChain{clusterID, reader, head}), head.GetSuccessorClusterId()
		}
	}
	return chains, nil
}

func includeChains(ctx context.Context, copies ledger.Copies, chains []clusterChain) ledger.Copies {
	for _, chain := range slices.Backward(chains) {
		copies = copies.IncludeArchive(ctx, chain.reader, chain.head)
	}
	return copies
}

// printArchiveAge counts the shards whose latest archived ledger is complete.
func (r *resumption) printArchiveAge() {
	var count int
	var unixMs int64
	for _, target := range r.rolledBack {
		for _, chain := range slices.Backward(target.chains) {
			if head := chain.head.GetLedger(); head != nil {
				if head.Position >= head.LastIndex {
					count++
				}
				unixMs = max(unixMs, head.CurrentUnixMs)
				break
			}
		}
	}
	age := ""
	if unixMs != 0 {
		age = ", last written at " + time.UnixMilli(unixMs).Format(time.RFC3339)
	}
	r.printProgress("The archive has %d of the %d ledgers%s", count, len(r.rolledBack), age)
}

// replaceChains precedes the lifting of the fences.
func (r *resumption) replaceChains(ctx context.Context) error {
	if r.IsTrial {
		return nil
	}
	ownID, _ := r.cluster.GetClusterIDs()
	return r.visitRolledBack(ctx, func(ctx context.Context, id shard.ID) error {
		for _, chain := range r.rolledBack[id].chains {
			if chain.clusterID == ownID || chain.head.GetNumber() == 0 || chain.head.SuccessorClusterId != 0 {
				continue
			}
			_, err := retryCall(ctx, func() (any, error) { return nil, r.cluster.ReplaceChain(ctx, chain.clusterID, id) })
			if err != nil {
				return err
			}
		}
		return nil
	})
}
