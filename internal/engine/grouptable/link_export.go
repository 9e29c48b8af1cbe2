package grouptable

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/virtualclient"
)

// maxTransferBytes leaves 2 MiB of the service's limit for the growth of the groups during a link.
const maxTransferBytes = 22 << 20

// ExportGroups adds every group to transfer, with its past epochs from minEpochs on, whose messages
// the service may still accept (P7). It returns the size of each group's past epochs, if it has any.
// It stops at the next group once ctx ends, because a revocation may be waiting for the caller's operationMutex (P3).
func (t *Table) ExportGroups(
	ctx context.Context, transfer *virtualclient.Transfer, minEpochs map[api.GroupID]uint64,
) (map[api.GroupID]int, error) {
	seenRemovals, err := t.replicas.ScanSeenRemovals(persist.RemovalPrefix)
	if err != nil {
		return nil, err
	}
	pastEpochBytes := map[api.GroupID]int{}
	for _, g := range t.List() {
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		err = g.Update(func(transaction *replica.Transaction) error {
			cursor := transaction.ExportTransferredState(minEpochs[g.ID], g.SelectSeenRemovals(seenRemovals))
			if len(cursor.PastEpochs) > 0 {
				pastEpochBytes[g.ID] = len(cursor.PastEpochs)
			}
			encoded, err := cursor.MarshalVT()
			if transaction.IsActive() {
				transfer.AddGroup(transaction.MLS(), encoded)
			} else if !transaction.IsNew() {
				transfer.AddGroupID(g.ID[:], encoded)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return pastEpochBytes, nil
}

// ShrinkTransfer resyncs as many groups as the transfer needs to fit in maxTransferBytes. After a
// resync the service refuses the messages of earlier epochs, so the transfer can omit their keys. It
// returns the first epoch that each of those groups needs.
func (t *Table) ShrinkTransfer(ctx context.Context) (minEpochs map[api.GroupID]uint64, err error) {
	transfer := t.keyring.BeginTransfer()
	pastEpochBytes, err := t.ExportGroups(ctx, transfer, nil)
	if err != nil {
		return nil, err
	}
	excessBytes := transfer.CountBytes() - cmp.Or(t.config.MaxTransferBytes, maxTransferBytes)
	minEpochs = map[api.GroupID]uint64{}
	for id, byteCount := range pastEpochBytes {
		if excessBytes <= 0 {
			break
		}
		minEpochs[id], excessBytes = t.Find(id).GetView().Epoch+1, excessBytes-byteCount
	}
	ids := slices.Collect(maps.Keys(minEpochs))
	return minEpochs, concurrency.RunParallel(ctx, len(ids), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		// The user's removal has the same effect.
		if err := t.Find(ids[index]).Resync(ctx); !errors.Is(err, failure.ErrNotMember) {
			return err
		}
		return nil
	})
}
