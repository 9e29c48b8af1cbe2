package restore

import (
	"context"
	"fmt"

	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/shard"
)

const (
	doubtOldData    = "the restored data is from before the shard had a ledger"
	doubtDivergence = "the shard has written entries since its rollback, and a copy has others"
)

// replayLedgers advances no shard until all are replayed, so a run that fails because a copy is missing can be
// repeated with one.
func (r *resumption) replayLedgers(ctx context.Context) error {
	ids := r.listRolledBack(shard.KindAccount, shard.KindGroup)
	if err := visitShards(ids, func(id shard.ID) error { return r.replayLedger(ctx, id) }); err != nil {
		return err
	}
	return visitShards(ids, func(id shard.ID) error {
		advance := &ledgerpb.Advance{
			Incarnation: r.incarnation, FollowsLoss: r.rolledBack[id].hasLostLedger, VerifiedPosition: r.rolledBack[id].verifiedPosition,
		}
		_, err := r.controlLedger(ctx, id, &ledgerpb.Command{Body: &ledgerpb.Command_Advance{Advance: advance}})
		return err
	})
}

func (r *resumption) replayLedger(ctx context.Context, id shard.ID) error {
	target, copies := r.rolledBack[id], ledger.FindCopies(ctx, id, r.Sources)
	// The entries may not start where such data ends. A replay would hide that from the next run.
	predatesLedger := target.state.Position == 0 && r.Policy != TrustNewestCopy
	if predatesLedger && r.Policy == RequireMajority {
		return fmt.Errorf("%w: %s", ErrUnverifiedLedger, doubtOldData)
	}
	hasDiverged := r.hasLostHistory && !copies.PreferLongest(ctx, target.state)
	if hasDiverged && r.Policy != RevokeAllDevices {
		return fmt.Errorf("%w: %s", ErrUnverifiedLedger, doubtDivergence)
	}
	entryCount, isComplete, err := r.replayEntries(ctx, id, copies)
	if err != nil {
		return err
	}
	var doubt string
	switch {
	case !isComplete || target.state.HasLostEntries:
		doubt = "no copy has all the entries that follow the restored data"
	case hasDiverged:
		doubt = doubtDivergence
	case r.Policy == TrustNewestCopy:
	case r.hasLostHistory:
		doubt = "the ledgers were rolled back with the data; if the right volumes still exist, start the nodes on them instead"
	case copies.GetNewestHead() == nil:
		doubt = "no copy was found"
	case !copies.HasMajority():
		doubt = fmt.Sprintf("a majority of the copies on nodes %v was not found", copies.GetNewestHead().VoterNodeIds)
	case predatesLedger:
		doubt = doubtOldData
	}
	switch {
	case doubt == "":
		r.printProgress("%s: replayed %d ledger entries", id, entryCount)
	case r.Policy != RevokeAllDevices:
		return fmt.Errorf("%w: %s", ErrUnverifiedLedger, doubt)
	case id.Kind() == shard.KindAccount:
		r.printProgress("%s: revoking all devices, because %s", id, doubt)
	default:
		r.printProgress("%s: recent removals of members may be lost, because %s", id, doubt)
	}
	target.hasLostLedger = doubt != ""
	if doubt == "" && r.Policy != TrustNewestCopy {
		target.verifiedPosition = copies.GetNewestHead().GetPosition()
	}
	return nil
}

func (r *resumption) replayEntries(
	ctx context.Context, id shard.ID, copies ledger.Copies,
) (entryCount int, isComplete bool, _ error) {
	for lastIndex := r.rolledBack[id].state.LastIndex; lastIndex < copies.GetNewestHead().GetLastIndex(); {
		entries, err := copies.ReadEntries(ctx, lastIndex)
		if err != nil && r.Policy != RevokeAllDevices {
			return 0, false, fmt.Errorf("%w: %w", ErrUnverifiedLedger, err)
		}
		command := &ledgerpb.Command{Body: &ledgerpb.Command_Replay{Replay: &ledgerpb.Replay{Entries: entries}}}
		status, err := r.controlLedger(ctx, id, command)
		if err != nil || status.State.LastIndex == lastIndex {
			return entryCount, false, err
		}
		lastIndex, entryCount = status.State.LastIndex, entryCount+len(entries)
	}
	return entryCount, true, nil
}
