package follow

import (
	"context"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type recordKey struct {
	group    api.GroupID
	sequence uint64
}

// SharedCommits holds recent commit records, which are public, for all devices of a process. The zero value holds none.
type SharedCommits struct {
	current atomic.Pointer[commitStore]
}

// SetCount empties s, and makes it hold the last count commits.
func (s *SharedCommits) SetCount(count int) {
	if records, err := lru.New[recordKey, *korvelv1.Record](count); err == nil {
		s.current.Store(&commitStore{records: records})
	} else {
		s.current.Store(nil)
	}
}

type commitStore struct {
	records *lru.Cache[recordKey, *korvelv1.Record]
	// fetches maps the recordKey at which a fetch in flight starts to a channel that its end closes.
	fetches sync.Map
}

// ShareCommits reports whether records has a commit that no other device has shared.
func (f *Follower) ShareCommits(records []*korvelv1.Record) (isFirst bool) {
	commits := f.deps.SharedCommits.current.Load()
	for _, record := range records {
		isCompleteCommit := record.Kind == korvelv1.Record_COMMIT && record.Abridgement == nil
		if key := (recordKey{f.replica.ID, record.Sequence}); commits != nil && isCompleteCommit && !commits.records.Contains(key) {
			commits.records.Add(key, record)
			isFirst = true
		}
	}
	return isFirst
}

// TakeSharedCommits queues the shared commits that continue the log up to the known head, if there are any.
func (f *Follower) TakeSharedCommits() bool {
	commits := f.deps.SharedCommits.current.Load()
	if commits == nil {
		return false
	}
	var records []*korvelv1.Record
	for view := f.replica.GetView(); view.Sequence < view.Head; view.Sequence++ {
		record, isShared := commits.records.Peek(recordKey{f.replica.ID, view.Sequence + 1})
		if !isShared {
			break
		}
		records = append(records, record)
	}
	f.replica.Enqueue(0, records...)
	return len(records) > 0
}

// obtainRecords is fetchKnownRecords, unless another device has the next records or is fetching them.
func (f *Follower) obtainRecords(ctx context.Context) error {
	commits := f.deps.SharedCommits.current.Load()
	if commits == nil {
		return f.fetchKnownRecords(ctx)
	}
	key, done := recordKey{f.replica.ID, f.replica.GetView().Sequence + 1}, make(chan struct{})
	if other, isInFlight := commits.fetches.LoadOrStore(key, done); !isInFlight {
		defer close(done)
		defer commits.fetches.Delete(key)
	} else if err := concurrency.WaitForChannel(ctx, other.(chan struct{})); err != nil {
		return err
	}
	if f.TakeSharedCommits() || !f.replica.GetView().NeedsRecords() {
		return nil
	}
	return f.fetchKnownRecords(ctx)
}
