package eviction

import (
	"context"
	"maps"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// evictionVerifier verifies the recipients of one deposit. For an eviction that the device did not see, it uses
// another member's attestation, or else the commits since the eviction.
type evictionVerifier struct {
	escrow *Escrow
	// epoch is that of the deposit.
	epoch uint64
	// evidence is downloaded on first use.
	evidence *korvelv1.GetEvictionsResponse
	// state is the device's latest one. verified holds in its epoch.
	state    *mls.Group
	verified escrow.Evictions
}

// verifyUsers returns the evictions of those users who may get the message keys of v.epoch.
func (v *evictionVerifier) verifyUsers(ctx context.Context, users []string) (selected escrow.Evictions, err error) {
	var unverifiedUsers []string
	var joinSequence uint64
	err = v.escrow.replica.UpdateActive(func(t *replica.Transaction) (err error) {
		v.state, v.verified, joinSequence = t.MLS(), escrow.Evictions{}, t.JoinSequence
		selected, unverifiedUsers, err = t.SelectEvictions(v.epoch, users, nil)
		return err
	})
	if err != nil || len(unverifiedUsers) == 0 {
		return selected, err
	} else if err := v.downloadEvidence(ctx); err != nil {
		return nil, err
	}
	for _, verify := range []func(context.Context, []string) error{v.verifyByAttestation, v.verifyByHistory} {
		if err := verify(ctx, unverifiedUsers); err != nil && !failure.IsUnusable(err) {
			return nil, err
		}
		unverifiedUsers = slices.DeleteFunc(unverifiedUsers, func(user string) bool {
			if v.verified.FindSigningKey(user, v.epoch) != nil {
				selected[user] = v.verified[user]
			}
			return selected[user] != nil
		})
	}
	if len(unverifiedUsers) > 0 {
		v.escrow.deps.Logger.Warn("the service lists users whose eviction cannot be verified",
			"group", v.escrow.replica.ID, "epoch", v.epoch, "user_count", len(unverifiedUsers), "first_user", unverifiedUsers[0])
	}
	return selected, v.storeVerified(users, joinSequence)
}

func (v *evictionVerifier) downloadEvidence(ctx context.Context) error {
	if v.evidence != nil {
		return nil
	}
	var err error
	v.evidence, err = v.escrow.client.GetEvictions(ctx, &korvelv1.GetEvictionsRequest{Epoch: v.epoch})
	return err
}

// verifyByAttestation trusts only a signer with a leaf in v.epoch, who could as well disclose its message keys.
func (v *evictionVerifier) verifyByAttestation(ctx context.Context, users []string) error {
	var statement *escrowpb.Statement
	err := v.escrow.replica.UpdateActive(func(t *replica.Transaction) (err error) {
		statement, err = escrow.VerifyAttestation(v.evidence.GetAttestation(), v.escrow.replica.ID[:], func(user string) []byte {
			// After a storage error, the history is used instead.
			index, _, _ := t.MLS().Tree().FindLeaf([]byte(user))
			if leaf, _ := t.MLS().FindLeafInEpoch(index, v.epoch); leaf != nil {
				return leaf.SignatureKey
			}
			return nil
		})
		return failure.MarkUnusable(err)
	})
	if err != nil {
		return err
	}
	attested, evictions := escrow.IndexEvictions(statement.Evictions), escrow.Evictions{}
	for _, user := range users {
		if key := attested.FindSigningKey(user, v.epoch); key != nil {
			evictions[user] = &escrowpb.Eviction{User: user, SigningKey: key, FallbackKey: attested[user].FallbackKey, FirstEpoch: v.epoch}
		}
	}
	if len(evictions) == 0 {
		return nil
	}
	return v.advanceEvictions(ctx, evictions, statement.Epoch)
}

func (v *evictionVerifier) verifyByHistory(ctx context.Context, users []string) error {
	firstEpoch := v.epoch + 1
	for _, user := range users {
		if epoch := v.evidence.GetFirstEpochs()[user]; epoch != 0 {
			firstEpoch = min(firstEpoch, epoch)
		}
	}
	if firstEpoch > v.epoch {
		return nil
	}
	return v.advanceEvictions(ctx, escrow.Evictions{}, firstEpoch-1)
}

// advanceEvictions applies the commits since epoch to evictions, and adds the result to v.verified.
func (v *evictionVerifier) advanceEvictions(ctx context.Context, evictions escrow.Evictions, epoch uint64) error {
	history := v.escrow.client.NewCommitHistory(v.state.Context(), v.epoch)
	err := history.ReplayCommits(ctx, epoch, nil, func(previous *mls.GroupContext, summary *mls.CommitSummary) {
		evictions.ApplyCommit(previous, summary, previous.Epoch+1)
	})
	if err == nil {
		maps.Copy(v.verified, evictions)
	}
	return err
}

// storeVerified saves the next deposit this work, unless a commit may have ended an eviction meanwhile.
func (v *evictionVerifier) storeVerified(users []string, joinSequence uint64) error {
	return v.escrow.replica.UpdateActive(func(t *replica.Transaction) (err error) {
		if t.JoinSequence != joinSequence { // After a restore, the signer's leaf may be that of another history.
			return replica.ErrNotActive
		} else if !t.HasChangedEvictions(v.state.Epoch()) {
			_, _, err = t.SelectEvictions(v.epoch, users, v.verified)
		}
		return err
	})
}

// attestEvictions is the background work after an own commit in a group with evicted users. It spares members
// who join later the replay of commits, which may have expired by then.
func (e *Escrow) attestEvictions(ctx context.Context) error {
	err := e.deps.Session.RunDeferred(ctx, func(ctx context.Context) error {
		view := e.replica.GetView()
		if view.Epoch != e.lastOwnEpoch.Load() { // The later committer attests.
			return nil
		}
		return e.submitAttestation(ctx, view.Epoch)
	})
	if failure.IsUnusable(err) || failure.IsAny(err, replica.ErrNotActive, mls.ErrWrongEpoch, failure.ErrQuotaExceeded) {
		return nil
	}
	return err
}

func (e *Escrow) submitAttestation(ctx context.Context, epoch uint64) error {
	verifier := &evictionVerifier{escrow: e, epoch: epoch}
	if err := verifier.downloadEvidence(ctx); err != nil {
		return err
	}
	evictions, err := verifier.verifyUsers(ctx, slices.Collect(maps.Keys(verifier.evidence.GetFirstEpochs())))
	if err != nil || len(evictions) == 0 {
		return err
	}
	statement := &escrowpb.Statement{GroupId: e.replica.ID[:], Epoch: epoch, Signer: e.deps.Session.User(), Evictions: evictions.List()}
	for _, eviction := range statement.Evictions {
		eviction.IsReported, eviction.LastDepositEpoch = false, 0
	}
	request := &korvelv1.DepositEscrowRequest{Epoch: epoch}
	err = e.replica.Compute(ctx, func(t *replica.Transaction) (err error) {
		request.Attestation, err = escrow.SignAttestation(statement, t.MLS().ExportSecrets().SignatureKey)
		return err
	})
	if err == nil {
		_, err = e.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_DepositEscrow{DepositEscrow: request}})
	}
	return err
}

// ScheduleAttestation starts attestEvictions once, when view has reached the epoch that needs it.
func (e *Escrow) ScheduleAttestation(view groupstate.State) {

	if view.IsActive() && view.Epoch == e.lastOwnEpoch.Load() && e.needsAttestation.CompareAndSwap(true, false) {
		e.deps.Session.ScheduleTask(&e.attestationTask, e.attestEvictions)
	}
}

// RequestAttestation follows an accepted commit of this device, which started epoch.
func (e *Escrow) RequestAttestation(epoch uint64) {
	e.lastOwnEpoch.Store(epoch)
	e.needsAttestation.Store(true)
	e.ScheduleAttestation(e.replica.GetView())
}
