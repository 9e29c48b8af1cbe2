package account

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxAttemptsPerKeyPackage = 8

func buildIntentKey(user string, attempt *servicepb.JoinAttempt) []byte {
	key := binary.BigEndian.AppendUint64(tableIntent.buildUserKey(user, attempt.GetGroupId()), attempt.GetEpoch())
	return append(key, attempt.GetCommitHash()...)
}

// joinPlan carries the rows that checkJoin has read to recordIntent.
type joinPlan struct {
	isRetry bool
	// singleUse is the row of the join's KeyPackage, unless it has none or a last-resort one.
	singleUse *accountpb.KeyPackageRow
}

// prepareJoins enforces I5: it records an intent for every join, or for none.
func (t *transaction) prepareJoins(request *servicepb.PrepareJoinRequest, defaults *servicepb.Quota) error {
	joins := request.Joins
	plans := make([]joinPlan, len(joins))
	for index, join := range joins {
		if err := t.editAccount(join.Attempt.GetUser()).checkJoin(join, request.Inviter, &plans[index]); err != nil {
			err.User = join.Attempt.GetUser()
			t.result.BlockingAttempts = t.listBlockingAttempts(joins)
			return err
		}
	}
	if len(t.editors) != len(joins) {
		return newInvalidError("%d joins name only %d users", len(joins), len(t.editors))
	}
	if err := t.chargeCreation(joins, defaults); err != nil {
		return err
	}
	for index, join := range joins {
		t.result.Organizations = append(t.result.Organizations, GetOrganization(t.editAccount(join.Attempt.User).Account))
		if !plans[index].isRetry {
			t.editAccount(join.Attempt.User).recordIntent(join, request.Inviter, plans[index].singleUse)
		}
	}
	return nil
}

// checkJoin checks staleness before it recognises a retry, so a revocation refuses retries too.
func (e *editor) checkJoin(join *servicepb.PrepareJoin, inviter *servicepb.Inviter, plan *joinPlan) *korvelv1.Error {
	code := korvelv1.Error_STALE_CREDENTIAL
	if len(join.KeyPackageRef) > 0 {
		code = korvelv1.Error_KEY_PACKAGE_REJECTED
	}
	switch {
	case e.HeadSequence == 0 || e.Deactivated || e.isHiddenFrom(inviter, join):
		return korvelv1.Errorf(code, "user %q has no active account", e.user)
	case join.RevocationCount != e.RevocationCount:
		return korvelv1.Errorf(code, "the leaf of user %q is stale: its revocation count is %d, expected %d",
			e.user, join.RevocationCount, e.RevocationCount)
	}
	if cause := e.checkKeyPackage(join, plan); cause != "" {
		return korvelv1.Errorf(code, "KeyPackage %x of user %q is %s", join.KeyPackageRef, e.user, cause)
	}
	if plan.singleUse != nil {
		plan.isRetry = slices.ContainsFunc(plan.singleUse.Attempts, matchAttempt(join.Attempt))
	} else {
		plan.isRetry = e.getIntent(join.Attempt) != nil
	}
	if plan.isRetry {
		return nil
	}
	return e.checkFreeSlot(join, inviter)
}

// checkKeyPackage returns why the join cannot use its package, or an empty string.
func (e *editor) checkKeyPackage(join *servicepb.PrepareJoin, plan *joinPlan) (cause string) {
	if !e.needsKeyPackageRow(join) {
		return ""
	}
	switch row := e.getKeyPackage(join.KeyPackageRef); {
	case row == nil:
		return "unknown or expired"
	case row.LastResort:
	case len(row.KeyPackage) == 0:
		return "already used"
	case len(row.ClaimDigest) == 0:
		return "not claimed"
	case isBlocked(row, join.Attempt):
		return "in use by another commit"
	default:
		plan.singleUse = row
	}
	return ""
}

func (e *editor) needsKeyPackageRow(join *servicepb.PrepareJoin) bool {
	return len(join.KeyPackageRef) > 0 && !bytes.Equal(join.KeyPackageRef, e.LastResortRef)
}

func matchAttempt(expected *servicepb.JoinAttempt) func(*servicepb.JoinAttempt) bool {
	return func(attempt *servicepb.JoinAttempt) bool {
		return hasSameEpoch(attempt, expected) && bytes.Equal(attempt.CommitHash, expected.CommitHash)
	}
}

func hasSameEpoch(a, b *servicepb.JoinAttempt) bool {
	return a.Epoch == b.Epoch && bytes.Equal(a.GroupId, b.GroupId)
}

// isBlocked reports whether attempt must wait for the package's open attempts. Attempts in one
// epoch of one group may share a package, because at most one of them is applied.
func isBlocked(row *accountpb.KeyPackageRow, attempt *servicepb.JoinAttempt) bool {
	open := row.GetAttempts()
	if len(open) == 0 || slices.ContainsFunc(open, matchAttempt(attempt)) {
		return false
	}
	return len(open) >= maxAttemptsPerKeyPackage || !hasSameEpoch(open[0], attempt)
}

func (t *transaction) listBlockingAttempts(joins []*servicepb.PrepareJoin) (attempts []*servicepb.JoinAttempt) {
	for _, join := range joins {
		if row := t.editAccount(join.Attempt.GetUser()).getKeyPackage(join.KeyPackageRef); isBlocked(row, join.Attempt) {
			attempts = append(attempts, row.Attempts...)
		}
	}
	return attempts
}

func (e *editor) getIntent(attempt *servicepb.JoinAttempt) *accountpb.Intent {
	if len(e.Intents) == 0 {
		return nil
	}
	return getRow[accountpb.Intent](e.store, buildIntentKey(e.user, attempt))
}

func (e *editor) recordIntent(join *servicepb.PrepareJoin, inviter *servicepb.Inviter, row *accountpb.KeyPackageRow) {
	intent := &accountpb.Intent{Join: join, SlotHolder: e.selectSlotHolder(join, inviter)}
	e.adjustHeldSlots(intent.SlotHolder, 1)
	if row != nil {
		intent.MembershipSequence = e.getMembership(join.Attempt.GroupId).GetMembership().GetSequence()
		row.Attempts = append(row.Attempts, join.Attempt)
		e.setRow(tableKeyPackage, join.KeyPackageRef, row)
	}
	e.store.Set(buildIntentKey(e.user, join.Attempt), encodeRow(intent))
	e.Intents, e.isModified = adjustBucket(e.Intents, join.RevocationCount, 1), true
}

// closeIntent deletes intent. membership is the group's statement from after the attempt was
// applied or fenced. Only an unchanged membership proves that the KeyPackage is still unused.
func (e *editor) closeIntent(intent *accountpb.Intent, membership *korvelv1.Membership) {
	join := intent.Join
	e.store.Delete(buildIntentKey(e.user, join.Attempt))
	e.adjustHeldSlots(intent.SlotHolder, -1)
	e.Intents, e.isModified = adjustBucket(e.Intents, join.RevocationCount, -1), true
	if join.RevocationCount < e.RevocationCount {
		e.markVisibleChange()
	}
	if !e.needsKeyPackageRow(join) {
		return
	}
	row := e.getKeyPackage(join.KeyPackageRef)
	if len(row.GetClaimDigest()) == 0 {
		return
	}
	if membership.GetSequence() > intent.MembershipSequence {
		e.deleteRow(tableClaim, row.ClaimDigest)
		row = &accountpb.KeyPackageRow{}
	}
	row.Attempts = slices.DeleteFunc(row.Attempts, matchAttempt(join.Attempt))
	e.setRow(tableKeyPackage, join.KeyPackageRef, row)
}

// ListIntents returns the open attempts of user whose revocation count is below belowCount.
func ListIntents(reader shard.Reader, user string, belowCount uint64) (attempts []*servicepb.JoinAttempt) {
	scanRows(reader, tableIntent.buildUserKey(user, nil), nil, func(intent *accountpb.Intent) bool {
		if intent.Join.RevocationCount < belowCount {
			attempts = append(attempts, intent.Join.Attempt)
		}
		return true
	})
	return attempts
}

// ListShardIntents returns up to limit open attempts of all users, indexed by a unique key.
func ListShardIntents(reader shard.Reader, limit int) map[string]*servicepb.JoinAttempt {
	attempts := map[string]*servicepb.JoinAttempt{}
	scanRows(reader, tableIntent.buildKey(nil), nil, func(intent *accountpb.Intent) bool {
		attempt := intent.Join.Attempt
		attempts[string(buildIntentKey(attempt.User, attempt))] = attempt
		return len(attempts) < limit
	})
	return attempts
}
