package account

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// MaxGroups bounds the leaves and open intents of an account, and so the work of a revocation.
	MaxGroups = 32768

	maxAttemptsPerKeyPackage = 8
)

func buildIntentKey(user string, attempt *servicepb.JoinAttempt) []byte {
	key := binary.BigEndian.AppendUint64(tableIntent.buildUserKey(user, attempt.GetGroupId()), attempt.GetEpoch())
	return append(key, attempt.GetCommitHash()...)
}

// prepareJoins enforces I5: it records an intent for every join, or for none.
func (t *transaction) prepareJoins(joins []*servicepb.PrepareJoin) error {
	for _, join := range joins {
		if err := t.editAccount(join.Attempt.GetUser()).checkJoin(join); err != nil {
			err.User = join.Attempt.GetUser()
			t.result.BlockingAttempts = t.listBlockingAttempts(joins)
			return err
		}
	}
	for _, join := range joins {
		t.editAccount(join.Attempt.User).recordIntent(join)
	}
	return nil
}

// checkJoin checks staleness before it recognises a retry, so a revocation refuses retries too.
func (e *editor) checkJoin(join *servicepb.PrepareJoin) *korvelv1.Error {
	code := korvelv1.Error_STALE_CREDENTIAL
	if len(join.KeyPackageRef) > 0 {
		code = korvelv1.Error_KEY_PACKAGE_REJECTED
	}
	switch {
	case e.HeadSequence == 0 || e.Deactivated:
		return korvelv1.Errorf(code, "user %q has no active account", e.user)
	case join.RevocationCount != e.RevocationCount:
		return korvelv1.Errorf(code, "the leaf of user %q is stale: its revocation count is %d, expected %d", e.user, join.RevocationCount, e.RevocationCount)
	case e.getIntent(join.Attempt) != nil:
		return nil
	case CountAll(e.Leaves)+CountAll(e.Intents) >= MaxGroups && !isMember(e.getMembership(join.Attempt.GroupId).GetMembership()):
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "user %q has reached the limit of %d groups", e.user, MaxGroups)
	case len(join.KeyPackageRef) == 0:
		return nil
	}
	var cause string
	switch row := e.getKeyPackage(join.KeyPackageRef); {
	case row == nil:
		cause = "unknown or expired"
	case row.LastResort:
		return nil
	case len(row.KeyPackage) == 0:
		cause = "already used"
	case len(row.ClaimDigest) == 0:
		cause = "not claimed"
	case isBlocked(row, join.Attempt):
		cause = "in use by another commit"
	default:
		return nil
	}
	return korvelv1.Errorf(code, "KeyPackage %x of user %q is %s", join.KeyPackageRef, e.user, cause)
}

// isBlocked reports whether attempt must wait for the package's open attempts. Attempts in one
// epoch of one group may share a package, because at most one of them is applied.
func isBlocked(row *accountpb.KeyPackageRow, attempt *servicepb.JoinAttempt) bool {
	open := row.GetAttempts()
	return len(open) >= maxAttemptsPerKeyPackage ||
		len(open) > 0 && (open[0].Epoch != attempt.Epoch || !bytes.Equal(open[0].GroupId, attempt.GroupId))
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
	return getRow[accountpb.Intent](e.store, buildIntentKey(e.user, attempt))
}

// getSingleUseKeyPackage returns the row of the join's package if it is single use and unused.
func (e *editor) getSingleUseKeyPackage(join *servicepb.PrepareJoin) *accountpb.KeyPackageRow {
	if len(join.KeyPackageRef) == 0 || bytes.Equal(join.KeyPackageRef, e.LastResortRef) {
		return nil
	}
	if row := e.getKeyPackage(join.KeyPackageRef); len(row.GetClaimDigest()) > 0 {
		return row
	}
	return nil
}

func (e *editor) recordIntent(join *servicepb.PrepareJoin) {
	if e.getIntent(join.Attempt) != nil {
		return
	}
	intent := &accountpb.Intent{Join: join}
	if row := e.getSingleUseKeyPackage(join); row != nil {
		intent.MembershipSequence = e.getMembership(join.Attempt.GroupId).GetMembership().GetSequence()
		row.Attempts = append(row.Attempts, join.Attempt)
		e.setRow(tableKeyPackage, join.KeyPackageRef, row)
	}
	e.store.Set(buildIntentKey(e.user, join.Attempt), encodeRow(intent))
	e.Intents, e.isModified = adjustBucket(e.Intents, join.RevocationCount, 1), true
}

// closeIntent deletes intent. membership is the group's statement from after the attempt was
// applied or barred. Only an unchanged membership proves that the KeyPackage is still unused.
func (e *editor) closeIntent(intent *accountpb.Intent, membership *korvelv1.Membership) {
	join := intent.Join
	e.store.Delete(buildIntentKey(e.user, join.Attempt))
	e.Intents, e.isModified = adjustBucket(e.Intents, join.RevocationCount, -1), true
	if join.RevocationCount < e.RevocationCount {
		e.markVisibleChange()
	}
	row := e.getSingleUseKeyPackage(join)
	if row == nil {
		return
	}
	if membership.GetSequence() > intent.MembershipSequence {
		e.deleteRow(tableClaim, row.ClaimDigest)
		row = &accountpb.KeyPackageRow{}
	}
	row.Attempts = slices.DeleteFunc(row.Attempts, func(open *servicepb.JoinAttempt) bool { return bytes.Equal(open.CommitHash, join.Attempt.CommitHash) })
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
