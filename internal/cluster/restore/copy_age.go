package restore

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// printCopyAges tells the operator how old each source is, before a decision to trust one.
func (r *resumption) printCopyAges(ctx context.Context) error {
	var mutex sync.Mutex
	ids, heads := r.listRolledBack(shard.KindAccount, shard.KindGroup), map[ledger.Source][]*ledgerpb.Head{}
	err := visitShards(ids, func(id shard.ID) error {
		copies := ledger.FindCopies(ctx, id, r.Sources)
		mutex.Lock()
		defer mutex.Unlock()
		for source, head := range copies.VisitHeads {
			heads[source] = append(heads[source], head)
		}
		return nil
	})
	for _, source := range r.Sources {
		r.printProgress("%s has %d of the %d ledgers%s", source, len(heads[source]), len(ids), describeAge(heads[source]))
	}
	return err
}

func describeAge(heads []*ledgerpb.Head) string {
	if len(heads) == 0 {
		return ""
	}
	var times []int64
	for _, head := range heads {
		times = append(times, head.CurrentUnixMs)
	}
	label, unixMs := ", last current at ", slices.Min(times)
	if heads[0].NodeId != 0 { // An idle shard does not write to its nodes.
		label, unixMs = ", last written at ", slices.Max(times)
	}
	if unixMs == 0 {
		return ", of unknown age"
	}
	moment := time.UnixMilli(unixMs)
	return label + moment.Format(time.RFC3339) + ", " + time.Since(moment).Round(time.Second).String() + " ago"
}
