package grouptable

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxDownloadedRecords bounds the records that one request asks for.
const maxDownloadedRecords = 1024

// download is the records of one group in (cursor, target] that the device lacks.
type download struct {
	group          *outergroup.Group
	cursor, target uint64
}

// ScheduleDownloads starts the device's only background task that asks for missed records.
func (t *Table) ScheduleDownloads() {
	t.session.ScheduleTask(&t.downloadTask, func(ctx context.Context) error {
		waitForTurn := func(ctx context.Context) error {
			if err := t.replicas.WaitForCapacity(ctx, t.replicas.HasQueueCapacity); err != nil {
				return err
			}
			return t.session.WaitForBackgroundTurn(ctx)
		}
		// More groups fall behind meanwhile, and then share the requests.
		if err := waitForTurn(ctx); err != nil {
			return err
		}
		return t.downloadMissedRecords(ctx, waitForTurn)
	})
}

// downloadMissedRecords has the node push the records up to the heads that are known now. The node serves
// them from its cache, after its responses. Each request follows waitForTurn, and only one is in flight.
// A group whose records the node does not push is left to fetch them.
func (t *Table) downloadMissedRecords(ctx context.Context, waitForTurn func(context.Context) error) (err error) {
	var pending []download
	for _, g := range t.List() {
		if view := g.GetView(); view.NeedsRecords() {
			pending = append(pending, download{group: g, target: view.Head})
		}
	}
	for len(pending) > 0 && err == nil {
		if err = waitForTurn(ctx); err == nil {
			pending, err = t.downloadBatch(ctx, pending)
		}
	}
	return err
}

// downloadBatch sends one request for the first of pending, and returns those that may need another.
func (t *Table) downloadBatch(ctx context.Context, pending []download) ([]download, error) {
	if err := t.downloadMutex.Lock(ctx); err != nil {
		return nil, err
	}
	defer t.downloadMutex.Unlock()
	batch, pending := selectBatch(pending)
	if len(batch) == 0 {
		return nil, nil
	}
	request := &korvelv1.SubscribeRequest{MaxRecordBytes: session.MaxBackgroundBytes}
	for _, item := range batch {
		request.Groups = append(request.Groups, &korvelv1.GroupCursor{GroupId: item.group.ID[:], Sequence: item.cursor})
	}
	if _, err := t.session.CallSubscribe(ctx, request); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(batch, func(item download) bool { return item.group.GetReceivedSequence() > item.cursor }) {
		return append(pending, batch...), nil
	}
	for _, item := range batch {
		item.group.Follower.StartFetching(item.cursor + 1)
	}
	return pending, nil
}

// selectBatch sets the cursors of the batch, and omits the downloads that need no request.
func selectBatch(pending []download) (batch, remaining []download) {
	for recordCount := uint64(0); len(pending) > 0 && recordCount < maxDownloadedRecords; pending = pending[1:] {
		g, target := pending[0].group, pending[0].target
		if g.Follower.TakeSharedCommits() {
			g.Schedule()
		}
		switch cursor, view := g.GetReceivedSequence(), g.GetView(); {
		case cursor >= target || view.NeedsFetch():
		case view.Head-view.Sequence > replica.MaxPushedRecords:
			g.Follower.StartFetching(view.Head)
		case g.IsQueueHalfFull(): // Applying the queue schedules the group again.
		default:
			batch = append(batch, download{g, cursor, target})
			recordCount += view.Head - cursor
		}
	}
	return batch, pending
}
