package accountservice

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxAdditionsPerStatus bounds the review within a RevocationStatus. Its next_cursor leads to the rest.
const maxAdditionsPerStatus = 100

func (c deviceCall) readReviewScope(deviceKey []byte) (*account.ReviewScope, error) {
	return readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) (*account.ReviewScope, error) {
		return account.ReadReviewScope(reader, c.caller, deviceKey)
	})
}

// readReviewForStatus returns an incomplete review unless every group shard answers within changeCountTimeout.
func (c deviceCall) readReviewForStatus(deviceKey []byte) (*korvelv1.Review, error) {
	scope, err := c.readReviewScope(deviceKey)
	if err != nil {
		return nil, err
	}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(c.ctx, changeCountTimeout)
	defer cancel()
	err = c.fillAdditions(scope, nil, maxAdditionsPerStatus)
	scope.Review.IsComplete = scope.Review.IsComplete && err == nil
	return finishReview(scope), nil
}

func (c deviceCall) getReview(request *korvelv1.GetReviewRequest) (*korvelv1.Response, error) {
	scope, err := c.readReviewScope(request.DeviceKey)
	if err == nil {
		err = c.fillAdditions(scope, request.Cursor, servicepb.MaxChangesPerPage)
	}
	if err != nil {
		return nil, err
	}
	review := finishReview(scope)
	review.IsOpen = review.IsOpen || len(request.Cursor) > 0 && !scope.IsDecided // An earlier page had additions.
	return &korvelv1.Response{Body: &korvelv1.Response_Review{Review: review}}, nil
}

func finishReview(scope *account.ReviewScope) *korvelv1.Review {
	review := scope.Review
	hasActiveDevice := slices.ContainsFunc(review.Devices, func(device *korvelv1.Device) bool { return device.State == korvelv1.Device_ACTIVE })
	review.IsOpen = !scope.IsDecided && (hasActiveDevice || len(review.Additions) > 0 || review.NeedsAdministrator || !review.IsComplete)
	return review
}

// fillAdditions reads up to limit additions after cursor, which is a device key and a cursor of that device's changes.
func (c deviceCall) fillAdditions(scope *account.ReviewScope, cursor []byte, limit int) error {
	review, cursorKey := scope.Review, cursor[:min(len(cursor), ed25519.PublicKeySize)]
	for _, key := range scope.SourceKeys {
		if bytes.Compare(key, cursorKey) < 0 {
			continue
		}
		query := c.buildChangeQuery(scope.Organization, key)
		if query.AdditionLimit = uint32(limit - len(review.Additions)); bytes.Equal(key, cursorKey) {
			query.Cursor = cursor[len(cursorKey):]
		}
		pages, err := queryGroupShards(c.ctx, c.router, query, servicepb.ListChanges.Call)
		if err != nil {
			return err
		}
		var additions []*korvelv1.MembershipChange
		for _, page := range pages {
			additions, review.NeedsAdministrator = append(additions, page.Changes...), review.NeedsAdministrator || page.NeedsAdministrator
		}
		slices.SortFunc(additions, servicepb.CompareChanges)
		review.Additions = append(review.Additions, additions[:min(len(additions), int(query.AdditionLimit))]...)
		if len(review.Additions) == limit {
			review.NextCursor = slices.Concat(key, servicepb.BuildChangeCursor(review.Additions[limit-1]))
			return nil
		}
	}
	return nil
}

func (c deviceCall) decideReview(request *korvelv1.DecideReviewRequest) (*korvelv1.Response, error) {
	scope, err := c.readReviewScope(request.DeviceKey)
	if err != nil {
		return nil, err
	}
	command := &accountpb.Command{DefaultQuota: c.config.DefaultQuota, Body: &accountpb.Command_DecideReview{DecideReview: &accountpb.DecideReview{
		DeviceKey: request.DeviceKey, RevokedKeys: request.RevokedKeys, ClosingRevocationCount: request.ClosingRevocationCount,
	}}}
	if c.caller.Administrator == "" {
		if command.SignIn, err = c.verifyReviewSignIn(request.SignIn, scope); err != nil {
			return nil, err
		}
	}
	if err := checkReviewStep(request, scope); err != nil {
		return nil, err
	} else if request.Undo != nil {
		return c.undoChanges(request.Undo, false)
	}
	_, err = c.proposeAsCaller(command)
	return &korvelv1.Response{Body: &korvelv1.Response_Undo{Undo: &korvelv1.UndoMembershipChangesResponse{}}}, err
}

// verifyReviewSignIn accepts a count below the account's, because the first step of a decision raises that.
func (c deviceCall) verifyReviewSignIn(token *korvelv1.SignIn, scope *account.ReviewScope) (*servicepb.VerifiedSignIn, error) {
	signIn, err := c.verifyOwner(token, korvelv1.SignIn_REVIEW, slices.Concat(scope.Review.DeviceKey, c.caller.DeviceKey))
	if err == nil && token.RevocationCount < scope.RevocationCount {
		err = account.CheckSignInCount(token.RevocationCount, scope.Review.RevocationCount)
	}
	return signIn, err
}

func checkReviewStep(request *korvelv1.DecideReviewRequest, scope *account.ReviewScope) error {
	revokes, undoes, count := len(request.RevokedKeys) > 0, request.Undo != nil, request.ClosingRevocationCount
	switch {
	case revokes && !undoes && count == 0:
		return scope.CheckRevocable(request.RevokedKeys)
	case revokes || undoes == (count > 0):
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "expected exactly one of revoked_keys, undo and closing_revocation_count")
	case undoes && !bytes.Equal(request.Undo.DeviceKey, request.DeviceKey):
		return scope.CheckListed(request.Undo.DeviceKey)
	case !undoes && (count < scope.RevocationCount || count > scope.Review.RevocationCount):
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
			"closing_revocation_count is %d, expected %d to %d", count, scope.RevocationCount, scope.Review.RevocationCount)
	}
	return nil
}
