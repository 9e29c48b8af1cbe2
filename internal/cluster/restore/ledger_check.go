package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Only the archive shows that a ledger is complete: every acknowledged entry is in it. The ledger directories of earlier
// releases supply entries, but any of them may be a former copy. See journal/recover-command.md.

// checkLedgers changes no shard and no chain, so a refused run deposes nobody.
func (r *resumption) checkLedgers(ctx context.Context) error {
	err := r.visitRolledBack(ctx, r.planReplay)
	if err != nil {
		return err
	}
	r.printCopyAges()
	return r.visitRolledBack(ctx, r.checkPlan, r.printLoss)
}

// claimChains deposes any other cluster. That may have acknowledged entries until then, so the plans are made again.
func (r *resumption) claimChains(ctx context.Context) error {
	err := visitShards(append(r.listRolledBack(shard.KindAccount, shard.KindGroup), shard.NewID(shard.KindPlacement, 0)), func(id shard.ID) error {
		_, err := retryCall(ctx, func() (any, error) { return nil, r.cluster.ClaimChain(ctx, id) })
		return err
	})
	if err != nil {
		return err
	}
	return r.visitRolledBack(ctx, r.planReplay, r.checkPlan)
}

// readArchivedCopy returns production's ledger for a clone that has none yet.
func (r *resumption) readArchivedCopy(ctx context.Context, id shard.ID) (head archive.Chunk, found ledger.Copy, err error) {
	for _, isSource := range []bool{false, true} {
		reader := r.cluster.OpenChainReader(id, isSource)
		if head, err = retryCall(ctx, func() (archive.Chunk, error) { return reader.ReadHead(ctx) }); err != nil {
			return head, found, fmt.Errorf("repair the archive, or configure an empty one: %w", err)
		}
		if found = ledger.OpenArchivedCopy(reader, head); found.Head != nil || r.cluster.GetCloneID() == 0 {
			break
		}
	}
	return head, found, nil
}

func (r *resumption) planReplay(ctx context.Context, id shard.ID) error {
	plan, err := ledger.PlanReplay(ctx, id, func(ctx context.Context, command *ledgerpb.Command) (*ledgerpb.Status, error) {
		return r.controlLedger(ctx, id, command)
	})
	if err != nil {
		return err
	}
	head, archived, err := r.readArchivedCopy(ctx, id)
	if err != nil {
		return err
	}
	sources := r.Sources
	if archived.Head.GetPosition() == 0 || r.Policy != RequireArchive {
		sources = append(listNodeSources(r.cluster), sources...)
	}
	copies := ledger.FindCopies(ctx, id, sources)
	if archived.Head != nil {
		copies = append(copies, archived)
	}
	slices.SortStableFunc(copies, func(a, b ledger.Copy) int { return cmp.Compare(b.Head.Position, a.Head.Position) })
	target, position := rolledBackShard{plan: plan, head: head}, uint64(0)
	for _, found := range copies {
		isRelated, err := plan.AddCopy(ctx, found)
		if position = max(position, found.Head.Position); err != nil {
			return err
		} else if isRelated {
			target.copies, target.isArchived = append(target.copies, found), target.isArchived || found == archived
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*r.rolledBack[id], r.incarnation = target, max(r.incarnation, korvelv1.GetIncarnation(position))
	if target.isArchived {
		r.archivedIncarnation = max(r.archivedIncarnation, archived.Head.ArchivedIncarnation)
	}
	return nil
}

func (r *resumption) checkPlan(_ context.Context, id shard.ID) error {
	doubt := r.findDoubt(r.rolledBack[id])
	if doubt != nil && r.Policy != RevokeAllDevices {
		return fmt.Errorf("%w: %w", ErrUnverifiedLedger, doubt)
	}
	r.rolledBack[id].hasLostLedger = doubt != nil || r.Policy == RevokeAllDevices && id.Kind() == shard.KindAccount
	return nil
}

func (r *resumption) printLoss(_ context.Context, id shard.ID) error {
	switch target := r.rolledBack[id]; {
	case !target.hasLostLedger:
	case id.Kind() == shard.KindAccount:
		r.printProgress("%s: revoking all devices", id)
	default:
		r.printProgress("%s: recent removals of members may be lost, because %s", id, r.findDoubt(target))
	}
	return nil
}

// findDoubt returns the reason why the plan of target may lack an acknowledged entry, or nil.
func (r *resumption) findDoubt(target *rolledBackShard) error {
	plan, archived := target.plan, target.head.GetLedger()
	position := max(archived.GetPosition(), plan.State.Position)
	switch {
	case plan.HasMissingEntries():
		return errors.New("no copy has all the entries that follow the restored data")
	case r.hasLostHistory && plan.HasBranches:
		return errors.New("the shard has written entries since its rollback, and a copy has others")
	case r.Policy == TrustNewestCopy:
		return nil
	case r.hasLostHistory:
		return errors.New("a device has a receipt for a write that the data and the archive lack; " +
			"if the right volumes and archive still exist, start the nodes on them instead")
	case archived.GetPosition() == 0 || target.head.FollowsLoss || archived.Position < plan.State.ReplicatedPosition ||
		position < korvelv1.ComputeIncarnationStart(r.archivedIncarnation):
		return errOldArchive
	case !target.isArchived:
		return errors.New("the archive has the ledger of another history")
	case plan.State.CloneId != 0 && r.cluster.GetCloneID() == 0:
		return errors.New("the restored data is that of a clone")
	case plan.State.Position == 0: // The entries may not start where such data ends.
		return errors.New("the restored data is from before the shard had a ledger")
	}
	return nil
}

// printCopyAges tells the operator how old each source is. An idle shard writes nothing, so it shows the latest write.
func (r *resumption) printCopyAges() {
	counts, times := map[string]int{"The archive": 0}, map[string]int64{}
	for _, target := range r.rolledBack {
		for _, found := range target.copies {
			counts[found.String()]++
			times[found.String()] = max(times[found.String()], found.Head.CurrentUnixMs)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		age := ""
		if moment := time.UnixMilli(times[name]); times[name] != 0 {
			age = fmt.Sprintf(", last written at %s, %s ago", moment.Format(time.RFC3339), time.Since(moment).Round(time.Second))
		}
		r.printProgress("%s has %d of the %d ledgers%s", name, counts[name], len(r.rolledBack), age)
	}
}
