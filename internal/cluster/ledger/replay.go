package ledger

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// replay adds the entries of copies to a fenced shard.
type replay struct {
	control ControlFunc
	id      shard.ID
	// head describes the shard's own ledger.
	head       *ledgerpb.Head
	entryCount int
}

func (r *replay) executeCommand(ctx context.Context, command *ledgerpb.Command) error {
	command.Read = newHeadRequest(r.id)
	status, err := r.control(ctx, command)
	if err == nil {
		r.head = status.Ledger.Head
	}
	return err
}

// replayCopy keeps the indexes of the entries that continue the shard's ledger. The others get new ones. An account that
// both branches have changed then has another outcome than the recorded one, which revokes all its devices.
func (r *replay) replayCopy(ctx context.Context, source Copy) error {
	if err := r.replayContinuation(ctx, source); err != nil {
		return err
	}
	merge, byteCount := &ledgerpb.Merge{}, 0
	_, err := compareLedgers(ctx, r.id, Copy{r.control, r.head}, source, func(entry *ledgerpb.Entry) (err error) {
		if byteCount >= maxBatchBytes {
			err = r.executeMerge(ctx, merge)
			merge, byteCount = &ledgerpb.Merge{}, 0
		}
		merge.Commands, merge.Versions = append(merge.Commands, entry.Command), append(merge.Versions, entry.Version)
		byteCount += len(entry.Command)
		return err
	})
	if err != nil || len(merge.Commands) == 0 {
		return err
	}
	return r.executeMerge(ctx, merge)
}

func (r *replay) replayContinuation(ctx context.Context, source Copy) error {
	for {
		response, err := source.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(r.id), AfterIndex: r.head.LastIndex})
		entries := response.GetEntries()
		if len(entries) == 0 || !continuesLedger(response, r.head) {
			return err
		}
		command := &ledgerpb.Command{Body: &ledgerpb.Command_Replay{Replay: &ledgerpb.Replay{Entries: entries}}}
		if err := r.executeCommand(ctx, command); err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Index > r.head.LastIndex {
				return nil
			}
			r.entryCount++
		}
	}
}

func (r *replay) executeMerge(ctx context.Context, merge *ledgerpb.Merge) error {
	merge.AfterIndex = r.head.LastIndex
	expectedPosition := r.head.Position + uint64(len(merge.Commands))
	err := r.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_Merge{Merge: merge}})
	if err == nil && r.head.Position != expectedPosition {
		return errors.New("another run of korvel recover has changed the shard")
	}
	r.entryCount += len(merge.Commands)
	return err
}
