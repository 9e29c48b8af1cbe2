package runner

import (
	"context"
	"errors"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/deviceengine"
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
			v.addRevokedMember(deviceengine.GroupID(membership.GroupId), r)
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
		keyring, err := deviceengine.ReadKeyring(source)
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

// leakLog hands records, the deposits, and the joins of a restored group or one outside the plan,
// to the stolen states of r.
func (v *verifier) leakLog(ctx context.Context, r *revocation, id deviceengine.GroupID, records []*korvelv1.Record) error {
	key, deposits := observe.GetGroupKey(id[:]), v.depositLog.listDeposits(id)
	var joins []*korvelv1.GetJoinResponse
	isRestored := slices.ContainsFunc(records, func(record *korvelv1.Record) bool { return record.Kind == korvelv1.Record_RESTORE })
	if v.plan.FindGroup(key) == nil || isRestored && len(r.siblings) > 0 {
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
			DecryptedSequences: exposure.DecryptedSequences, ControlSequence: r.controlSequences[key],
		})
		r.mutex.Unlock()
	}
	return nil
}
