package grouptable

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	subscribeBatchSize = 1024
	// headsTimeout bounds how long a refresh waits to learn the groups' heads after connecting.
	headsTimeout = 500 * time.Millisecond
)

// Resume starts the pushes of a new session, and has the node push what the device missed.
// See journal/device-cursor.md.
func (t *Table) Resume(c *session.Connection) {
	timer := time.AfterFunc(headsTimeout, c.MarkHeadsKnown)
	defer timer.Stop()
	t.scheduleAll()
	var unconfirmed []*outergroup.Group
	t.session.Retry(c.Context(), func(ctx context.Context) (err error) {
		_, unconfirmed, err = t.compareHeads(transport.WithPriority(ctx), false)
		return err
	})
	t.subscribe(c.Context(), unconfirmed)
	c.MarkHeadsKnown()
	t.ScheduleDownloads()
}

// PrefetchHeads lets a refresh start one round trip earlier on a connection that is not yet open: the
// request follows the authentication without waiting for its response, unlike that of Resume.
func (t *Table) PrefetchHeads() {
	if c := t.session.FindConnection(); c != nil && !c.IsAuthenticated() {
		c.Spawn(func() {
			if _, _, err := t.compareHeads(transport.WithPriority(c.Context()), false); err == nil {
				c.MarkHeadsKnown()
				t.ScheduleDownloads()
			}
		})
	}
}

// compareHeads learns the heads of the confirmed groups by one request. The node does not follow the
// unconfirmed ones, or is behind the device in them.
func (t *Table) compareHeads(ctx context.Context, isLinearizable bool) (confirmed, unconfirmed []*outergroup.Group, err error) {
	groups := slices.DeleteFunc(t.List(), func(g *outergroup.Group) bool { return !g.GetView().IsMember() })
	summary, sequences := korvelv1.NewGroupSummary(rand.Uint64(), len(groups)), make([]uint64, len(groups))
	for index, g := range groups {
		sequences[index] = g.GetReceivedSequence()
		summary.AddCursor(g.ID, sequences[index])
	}
	response, err := t.session.CallSubscribe(ctx, &korvelv1.SubscribeRequest{Summary: summary, IsLinearizable: isLinearizable})
	if err != nil {
		return nil, nil, err
	} else if response == nil {
		return nil, nil, fmt.Errorf("%w: no SubscribeResponse", failure.ErrInvalidResponse)
	}
	heads := make(map[string]uint64, len(response.Heads))
	for _, head := range response.Heads {
		heads[string(head.GroupId)] = head.Sequence
	}
	for index, g := range groups {
		_, isChanged := slices.BinarySearch(response.ChangedBuckets, summary.FindBucket(g.ID))
		if head, isListed := heads[string(g.ID[:])]; !isChanged || isListed && head >= sequences[index] {
			g.Enqueue(head)
			g.ReportToRefresher()
			confirmed = append(confirmed, g)
		} else {
			unconfirmed = append(unconfirmed, g)
		}
		delete(heads, string(g.ID[:]))
	}
	// The node no longer pushes the held commits of any group that it has listed, even one joined since the request.
	for id, head := range heads {
		t.HandleGroupUpdate(&korvelv1.GroupUpdate{GroupId: []byte(id), HeadSequence: head})
	}
	return confirmed, unconfirmed, nil
}

// subscribe makes the node verify and follow groups, and announce their heads.
func (t *Table) subscribe(ctx context.Context, groups []*outergroup.Group) {
	t.session.Retry(ctx, func(ctx context.Context) error { return t.sendCursors(ctx, groups) })
}

func (t *Table) sendCursors(ctx context.Context, groups []*outergroup.Group) error {
	var cursors []*korvelv1.GroupCursor
	for _, g := range groups {
		if view := g.GetView(); view.IsMember() {
			cursors = append(cursors, &korvelv1.GroupCursor{GroupId: g.ID[:], Sequence: view.Head})
		}
	}
	batches := slices.Collect(slices.Chunk(cursors, subscribeBatchSize))
	return concurrency.RunParallel(ctx, len(batches), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		_, err := t.session.CallSubscribe(ctx, &korvelv1.SubscribeRequest{Groups: batches[index]})
		return err
	})
}

// confirmHeads returns the active groups whose heads it has read linearizably. It has most of the records
// up to those heads pushed.
func (t *Table) confirmHeads(ctx context.Context) (isConfirmed map[*outergroup.Group]bool, err error) {
	confirmed, unconfirmed, err := t.compareHeads(ctx, true)
	if slices.ContainsFunc(unconfirmed, func(g *outergroup.Group) bool { return g.GetView().IsActive() }) {
		if err = t.sendCursors(ctx, unconfirmed); err == nil {
			confirmed, _, err = t.compareHeads(ctx, true)
		}
	}
	isConfirmed = make(map[*outergroup.Group]bool, len(confirmed))
	for _, g := range confirmed {
		view := g.HandleEvent(groupstate.HeadVerified{OnlyIfActive: true})
		isConfirmed[g] = view.IsActive()
	}
	if err != nil {
		return nil, err
	}
	// A full inbox stops the queues, and the caller may be its only reader.
	mayContinue := func() bool { return t.replicas.HasQueueCapacity() || !t.inbox.HasCapacity() }
	return isConfirmed, t.downloadMissedRecords(ctx, func(ctx context.Context) error {
		return t.replicas.WaitForCapacity(ctx, mayContinue)
	})
}

// HandleGroupUpdate passes a push to its group. It does not block.
func (t *Table) HandleGroupUpdate(update *korvelv1.GroupUpdate) {
	if len(update.GroupId) != len(api.GroupID{}) {
		return
	}
	if g := t.Find(api.GroupID(update.GroupId)); g != nil {
		g.HandlePush(update)
	}
}
