package runner

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The interval between two reads of the pending list doubles within these limits.
const (
	minListInterval = 100 * time.Millisecond
	maxListInterval = 2 * time.Second
)

// watchPendingList reads the pending list from the moment that the revocation is recorded until it is
// done or ctx ends. Its replies bypass the siblings' links, so they do not count for the reported times.
func (t *theft) watchPendingList(ctx context.Context, a *administrator) {
	for start, interval := time.Now(), minListInterval; ctx.Err() == nil; {
		status, _, err := t.readPendingList(ctx, a)
		if err != nil {
			sleepFor(ctx, computePollInterval(start))
			continue
		} else if status.Done {
			return
		}
		sleepFor(ctx, interval)
		interval = min(2*interval, maxListInterval)
	}
}

// readPendingList fetches the status and records its pending list.
func (t *theft) readPendingList(ctx context.Context, a *administrator) (*korvelv1.RevocationStatus, *history.PendingList, error) {
	status, err := t.fetchStatus(ctx, a, true)
	if err != nil {
		return nil, nil, err
	}
	list := &history.PendingList{Time: history.GetTime(), PendingCount: status.PendingCount}
	for _, pending := range status.Pending {
		group := observe.GetGroupKey(pending.GroupId)
		list.Groups = append(list.Groups, group)
		if pending.Sealed {
			list.SealedGroups = append(list.SealedGroups, group)
		}
	}
	slices.Sort(list.Groups)
	slices.Sort(list.SealedGroups)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.record.PendingLists = append(t.record.PendingLists, list)
	return status, list, nil
}

// readFinalStatus records the status after the run.
func (t *theft) readFinalStatus(ctx context.Context) error {
	a := t.newAdministrator()
	defer a.close()
	status, list, err := t.readPendingList(ctx, a)
	t.record.FinallyDone, t.record.PendingGroups = status.GetDone(), list.GetGroups()
	return err
}
