// Package undo lists a revoked device's messages and membership changes, and undoes the changes, over the device or the
// Admin API.
package undo

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxConcurrentRequests = 32
	// slotTimeout bounds the time for which a request counts towards maxConcurrentRequests. During an outage of the archive
	// the service applies each request but delays its reply, which must not keep the additions in the other groups.
	slotTimeout = time.Second
)

// Client acts on the changes that one device of User has made from Since on.
type Client struct {
	User      string
	DeviceKey []byte
	Since     time.Time
	CallList  func(context.Context, *korvelv1.ListMembershipChangesRequest) (*korvelv1.ListMembershipChangesResponse, error)
	CallUndo  func(context.Context, *korvelv1.UndoMembershipChangesRequest) error
	// UseSignIn calls use with a fresh sign-in of the user. It is nil for an administrator.
	UseSignIn func(ctx context.Context, use func(*korvelv1.SignIn) error) error

	CallListMessages func(context.Context, *korvelv1.ListSentMessagesRequest) (*korvelv1.ListSentMessagesResponse, error)
}

// ListChanges returns the changes of all pages, oldest first.
func (c Client) ListChanges(ctx context.Context) (changes []*korvelv1.MembershipChange, err error) {
	var cursor []byte
	for {
		page, err := c.CallList(ctx, &korvelv1.ListMembershipChangesRequest{
			User: c.User, DeviceKey: c.DeviceKey, SinceUnixMs: c.Since.UnixMilli(), Cursor: cursor,
		})
		if err != nil {
			return nil, err
		}
		changes, cursor = append(changes, page.GetChanges()...), page.GetNextCursor()
		if len(cursor) == 0 {
			slices.SortStableFunc(changes, func(a, b *korvelv1.MembershipChange) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
			return changes, nil
		}
	}
}

// UndoChanges undoes those of selected that are undoable, and returns the new list.
func (c Client) UndoChanges(ctx context.Context, selected []*korvelv1.MembershipChange) ([]*korvelv1.MembershipChange, error) {
	var additions, removals []*korvelv1.MembershipChange
	for _, change := range selected {
		if change.GetKind() == korvelv1.MembershipChange_ADDED {
			additions = append(additions, change)
		} else {
			removals = append(removals, change)
		}
	}
	err := c.undoInOrder(ctx, false, additions, removals) // A group undoes no removal before its additions.
	if err != nil {
		return nil, err
	}
	return c.ListChanges(ctx)
}

// UndoAllChanges is UndoChanges for every change. No commit of a group interrupts its part.
func (c Client) UndoAllChanges(ctx context.Context) ([]*korvelv1.MembershipChange, error) {
	changes, err := c.ListChanges(ctx)
	if err == nil {
		// A group may also need a repair for the commits of an added user who is already removed.
		err = c.undoInOrder(ctx, true, slices.DeleteFunc(changes, func(change *korvelv1.MembershipChange) bool {
			isEndedAddition := change.Kind == korvelv1.MembershipChange_ADDED && change.State == korvelv1.MembershipChange_SUPERSEDED
			return change.State != korvelv1.MembershipChange_UNDOABLE && !isEndedAddition
		}))
	}
	if err != nil {
		return nil, err
	}
	return c.ListChanges(ctx)
}

func compareGroups(a, b *korvelv1.MembershipChange) int {
	return bytes.Compare(a.GetGroupId(), b.GetGroupId())
}

// undoInOrder undoes each of lists in turn, with one sign-in. It needs none if they are empty.
func (c Client) undoInOrder(ctx context.Context, selectsAll bool, lists ...[]*korvelv1.MembershipChange) error {
	undoLists := func(signIn *korvelv1.SignIn) (err error) {
		for _, selected := range lists {
			err = cmp.Or(err, c.undoInBatches(ctx, signIn, selected, selectsAll))
		}
		return err
	}
	if c.UseSignIn == nil || len(slices.Concat(lists...)) == 0 {
		return undoLists(nil)
	}
	return c.UseSignIn(ctx, undoLists)
}

func (c Client) undoInBatches(ctx context.Context, signIn *korvelv1.SignIn, selected []*korvelv1.MembershipChange, selectsAll bool) error {
	selected = slices.SortedStableFunc(slices.Values(selected), compareGroups)
	if selectsAll {
		selected = slices.CompactFunc(selected, func(a, b *korvelv1.MembershipChange) bool { return compareGroups(a, b) == 0 })
	}
	var calls errgroup.Group // An unavailable group does not stop the others.
	slots := make(chan struct{}, maxConcurrentRequests)
	for batch := range slices.Chunk(selected, korvelv1.MaxChangesPerUndo) {
		request := &korvelv1.UndoMembershipChangesRequest{
			User: c.User, DeviceKey: c.DeviceKey, SinceUnixMs: c.Since.UnixMilli(), All: selectsAll, SignIn: signIn,
		}
		for _, change := range batch {
			request.GroupIds = append(request.GroupIds, change.GetGroupId())
			request.ChangeIds = append(request.ChangeIds, change.GetId())
		}
		request.GroupIds = slices.CompactFunc(request.GroupIds, bytes.Equal)
		slots <- struct{}{}
		calls.Go(func() error {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			defer time.AfterFunc(slotTimeout, releaseSlot).Stop()
			return c.CallUndo(ctx, request)
		})
	}
	return calls.Wait()
}

// SelectByState returns the changes that have state.
func SelectByState(changes []*korvelv1.MembershipChange, state korvelv1.MembershipChange_State) []*korvelv1.MembershipChange {
	return slices.DeleteFunc(slices.Clone(changes), func(change *korvelv1.MembershipChange) bool { return change.State != state })
}
