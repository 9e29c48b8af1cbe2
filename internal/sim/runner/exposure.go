package runner

import (
	"context"
	"errors"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// readAccount records the final statuses of r, hands the inner log to the stolen states, and notes the
// user's groups. Without a surviving device, no session can read the account.
func (v *verifier) readAccount(ctx context.Context, r *revocation) (err error) {
	var account *korvelv1.AccountUpdate
	if len(r.siblings) > 0 {
		account, err = audit.FetchAccount(ctx, v.getSession(r.User))
	}
	var revokedSiblingCount uint32
	if korvelv1.GetErrorCode(err) == korvelv1.Error_DEVICE_REVOKED {
		revokedSiblingCount++
	}
	for _, record := range account.GetRecords() {
		isNamed := func(t *theft) bool { return slices.Equal(record.Body, t.device.id[:]) }
		if record.Kind == korvelv1.AccountRecord_REVOCATION && !slices.ContainsFunc(r.thefts, isNamed) {
			revokedSiblingCount++
		}
	}
	for _, group := range r.Groups {
		v.addRevokedMember(v.buildGroupID(group), r)
	}
	for _, membership := range account.GetMemberships() {
		if membership.State != korvelv1.Membership_REMOVED {
			v.addRevokedMember(engine.GroupID(membership.GroupId), r)
		}
	}
	for _, t := range r.thefts {
		t.record.RevokedSiblingCount = revokedSiblingCount
		err = errors.Join(err, t.readFinalStatus(ctx), t.leakAccountLog(account.GetRecords()))
	}
	return err
}

func (t *theft) leakAccountLog(records []*korvelv1.AccountRecord) error {
	if t.stolenState == nil {
		return nil
	}
	secrets, err := t.device.ExportSecrets()
	if err == nil {
		err = t.stolenState.AddState(secrets)
	}
	if err == nil {
		t.record.ExposedRevocationCount, err = t.stolenState.ReadAccountLog(records)
	}
	return err
}

// addSearchHints tells each stolen state which generations the user's later leaves name. The siblings
// must have stopped.
func addSearchHints(_ context.Context, r *revocation) error {
	var keyrings []*virtualclient.Keyring
	for _, s := range r.siblings {
		source, err := store.OpenSQLite(s.config.StorePath, s.config.StoreKey)
		if err != nil {
			return err
		}
		keyring, err := engine.ReadKeyring(source)
		if err := errors.Join(err, source.Close()); err != nil {
			return err
		}
		keyrings = append(keyrings, keyring)
	}
	// The siblings may have deleted the epochs between two revocations, which the later stolen device has.
	for _, t := range slices.Backward(r.thefts) {
		if t.stolenState != nil {
			t.stolenState.AddHintKeyrings(keyrings...)
			keyrings = append(keyrings, t.stolenState.ListKeyrings()...)
		}
	}
	return nil
}

// hasLaterJoin reports whether log was restored, or adds user after that user's first leaf.
func hasLaterJoin(log *history.GroupLog, user int) bool {
	isOwn := func(leaf *history.LeafChange) bool { return int(leaf.User) == user }
	laterLeaves := log.Leaves[slices.IndexFunc(log.Leaves, isOwn)+1:]
	return len(log.Jumps) > 0 || slices.ContainsFunc(laterLeaves, func(leaf *history.LeafChange) bool {
		return isOwn(leaf) && leaf.Cause == history.LeafChange_ADD
	})
}

// leakLog hands records, the deposits, and any joins after set-up to the stolen states of r.
func (v *verifier) leakLog(
	ctx context.Context, r *revocation, id engine.GroupID, records []*korvelv1.Record, log *history.GroupLog,
) error {
	key, deposits := observe.GetGroupKey(id[:]), v.depositLog.listDeposits(id)
	var joins []*korvelv1.GetJoinResponse
	if v.plan.FindGroup(key) == nil || len(r.siblings) > 0 && hasLaterJoin(log, r.User) {
		var err error
		if joins, err = audit.FetchJoins(ctx, v.getSession(r.User), id[:]); err != nil {
			return err
		}
	}
	for _, t := range r.thefts {
		t.recordShards(id[:])
		if t.stolenState == nil {
			continue
		}
		t.stolenState.ReadDeposits(id, deposits)
		exposure, err := t.stolenState.ReadGroupLog(id[:], records, joins)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		t.record.Exposures = append(t.record.Exposures, &history.Exposure{
			Group: key, HasEpoch: exposure.HasEpoch, HighestEpoch: exposure.HighestEpoch,
			DecryptedSequences: exposure.DecryptedSequences, ControlSequence: r.controls.getSequence(key),
		})
		r.mutex.Unlock()
	}
	return nil
}
