package engine

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type recordKey struct {
	group    api.GroupID
	sequence uint64
}

// sharedCommits holds recent commit records, which are public, for all devices of a process.
type sharedCommits struct {
	records *lru.Cache[recordKey, *korvelv1.Record]
	// fetches maps the recordKey at which a fetch in flight starts to a channel that its end closes.
	fetches sync.Map
}

// SetSharedCommitCount lets a device that is behind take the last count commits from those that other
// devices have received. While a process builds large groups, that saves most of its downloads
// (journal/population-setup.md). The default is zero, because separate devices have no such saving and
// a load test should not have it either.
func (s *Shared) SetSharedCommitCount(count int) {
	if records, err := lru.New[recordKey, *korvelv1.Record](count); err == nil {
		s.commits.Store(&sharedCommits{records: records})
	} else {
		s.commits.Store(nil)
	}
}

// shareCommits reports whether records has a commit that no other device has shared.
func (g *group) shareCommits(records []*korvelv1.Record) (isFirst bool) {
	commits := g.device.config.Shared.commits.Load()
	for _, record := range records {
		isCompleteCommit := record.Kind == korvelv1.Record_COMMIT && record.Abridgement == nil
		if key := (recordKey{g.ID, record.Sequence}); commits != nil && isCompleteCommit && !commits.records.Contains(key) {
			commits.records.Add(key, record)
			isFirst = true
		}
	}
	return isFirst
}

// takeSharedCommits queues the shared commits that continue the log up to the known head, if there are any.
func (g *group) takeSharedCommits(commits *sharedCommits) bool {
	var records []*korvelv1.Record
	for view := g.GetView(); view.Sequence < view.Head; view.Sequence++ {
		record, isShared := commits.records.Peek(recordKey{g.ID, view.Sequence + 1})
		if !isShared {
			break
		}
		records = append(records, record)
	}
	g.Enqueue(0, records...)
	return len(records) > 0
}

// obtainRecords is fetchKnownRecords, unless another device has the next records or is fetching them.
func (g *group) obtainRecords(ctx context.Context) error {
	commits := g.device.config.Shared.commits.Load()
	if commits == nil {
		return g.fetchKnownRecords(ctx)
	}
	key, done := recordKey{g.ID, g.GetView().Sequence + 1}, make(chan struct{})
	if other, isInFlight := commits.fetches.LoadOrStore(key, done); !isInFlight {
		defer close(done)
		defer commits.fetches.Delete(key)
	} else if err := concurrency.WaitForChannel(ctx, other.(chan struct{})); err != nil {
		return err
	}
	if g.takeSharedCommits(commits) || !g.GetView().NeedsRecords() {
		return nil
	}
	return g.fetchKnownRecords(ctx)
}
