package undo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// acknowledgementPollInterval is the delay between two reads of a review that is not complete.
const acknowledgementPollInterval = 100 * time.Millisecond

// ReviewClient reads and decides the reviews of one user's revoked devices.
type ReviewClient struct {
	CallGet    func(context.Context, *korvelv1.GetReviewRequest) (*korvelv1.Review, error)
	CallDecide func(context.Context, *korvelv1.DecideReviewRequest) error
	// UseSignIn calls use with a fresh sign-in for the review of deviceKey. It is nil for an administrator.
	UseSignIn func(ctx context.Context, deviceKey []byte, use func(*korvelv1.SignIn) error) error
}

// GetReview returns the review of deviceKey with the additions of all pages, oldest first.
// It waits until the revocations that the review covers are acknowledged.
func (c ReviewClient) GetReview(ctx context.Context, deviceKey []byte) (*korvelv1.Review, error) {
	review, err := c.CallGet(ctx, &korvelv1.GetReviewRequest{DeviceKey: deviceKey})
	for err == nil && !review.GetIsComplete() {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("wait until the revoked devices are locked out: %w", context.Cause(ctx))
		case <-time.After(acknowledgementPollInterval):
			review, err = c.CallGet(ctx, &korvelv1.GetReviewRequest{DeviceKey: deviceKey})
		}
	}
	for err == nil && len(review.NextCursor) > 0 {
		var page *korvelv1.Review
		page, err = c.CallGet(ctx, &korvelv1.GetReviewRequest{DeviceKey: deviceKey, Cursor: review.NextCursor})
		review.Additions, review.NextCursor = append(review.Additions, page.GetAdditions()...), page.GetNextCursor()
		review.NeedsAdministrator = review.NeedsAdministrator || page.GetNeedsAdministrator()
	}
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(review.Additions, func(a, b *korvelv1.MembershipChange) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	return review, nil
}

// DecideReview revokes revokedKeys, then undoes removed, and returns the new review. It closes the review only if each
// remaining entry is one of seen that was not selected, so it accepts no access that the caller has not seen.
func (c ReviewClient) DecideReview(
	ctx context.Context, seen *korvelv1.Review, revokedKeys [][]byte, removed []*korvelv1.MembershipChange,
) (review *korvelv1.Review, err error) {
	keptEntries := map[string]bool{}
	for _, entry := range ListReviewEntries(seen) {
		keptEntries[entry] = true
	}
	for _, addition := range removed {
		delete(keptEntries, identifyAddition(addition))
	}
	deviceKey := seen.GetDeviceKey()
	decide := func(signIn *korvelv1.SignIn) error {
		callDecide := func(ctx context.Context, request *korvelv1.DecideReviewRequest) error {
			request.DeviceKey, request.SignIn = deviceKey, signIn
			return c.CallDecide(ctx, request)
		}
		if len(revokedKeys) > 0 {
			if err := callDecide(ctx, &korvelv1.DecideReviewRequest{RevokedKeys: revokedKeys}); err != nil {
				return err
			}
		}
		if err := undoAdditions(ctx, removed, callDecide); err != nil {
			return err
		}
		review, err = c.GetReview(ctx, deviceKey)
		isUndecided := func(entry string) bool { return !keptEntries[entry] }
		if err != nil || review.NeedsAdministrator || slices.ContainsFunc(ListReviewEntries(review), isUndecided) {
			return err
		}
		if err := callDecide(ctx, &korvelv1.DecideReviewRequest{ClosingRevocationCount: review.RevocationCount}); err != nil {
			return err
		}
		review, err = c.GetReview(ctx, deviceKey)
		return err
	}
	if c.UseSignIn == nil {
		err = decide(nil)
	} else {
		err = c.UseSignIn(ctx, deviceKey, decide)
	}
	if err != nil {
		return nil, err
	}
	return review, nil
}

func undoAdditions(
	ctx context.Context, additions []*korvelv1.MembershipChange, callDecide func(context.Context, *korvelv1.DecideReviewRequest) error,
) error {
	additionsByDevice := map[string][]*korvelv1.MembershipChange{}
	for _, addition := range additions {
		additionsByDevice[string(addition.GetDeviceKey())] = append(additionsByDevice[string(addition.GetDeviceKey())], addition)
	}
	callUndo := func(ctx context.Context, request *korvelv1.UndoMembershipChangesRequest) error {
		return callDecide(ctx, &korvelv1.DecideReviewRequest{Undo: request})
	}
	var calls errgroup.Group // The replies for one device may wait for the archive.
	for key, selected := range additionsByDevice {
		client := Client{DeviceKey: []byte(key), CallUndo: callUndo}
		calls.Go(func() error { return client.undoInBatches(ctx, nil, selected, false) })
	}
	return calls.Wait()
}

// ListReviewEntries returns an identifier of each active device and each addition of review.
func ListReviewEntries(review *korvelv1.Review) (entries []string) {
	for _, device := range review.GetDevices() {
		if device.State == korvelv1.Device_ACTIVE {
			entries = append(entries, fmt.Sprintf("%x", device.Key))
		}
	}
	for _, addition := range review.GetAdditions() {
		entries = append(entries, identifyAddition(addition))
	}
	return entries
}

// identifyAddition includes the time, because a later addition of the same user has the same ID.
func identifyAddition(addition *korvelv1.MembershipChange) string {
	return fmt.Sprintf("%x %x %d", addition.GetDeviceKey(), addition.GetId(), addition.GetUnixMs())
}
