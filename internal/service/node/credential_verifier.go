package node

import (
	"context"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	incarnationLookupTimeout = time.Second
	// refusalLifetime bounds the effect of a wrong answer, which a rolled-back shard gives until its recovery.
	refusalLifetime = 5 * time.Second
)

// credentialVerifier checks each leaf that enters a group or an account. A cluster that was restored from this one's
// data signs with the same keys, and its counters are above this one's. So a leaf with its credential would never be
// stale (I2), and would have no successor (I3). See journal/foreign-credentials.md.
type credentialVerifier struct {
	*secretStore
	guards *ledger.Guards
	// lookups has a credential of an incarnation that the node does not know.
	lookups chan *credential.Credential
	refusal atomic.Pointer[incarnationRefusal]
}

type incarnationRefusal struct {
	incarnation uint64
	expiry      time.Time
}

// VerifyLeaf checks a leaf's credential against the trusted issuer keys and the cluster's incarnation. It does not block.
func (v *credentialVerifier) VerifyLeaf(identity, signatureKey []byte) (*credential.Credential, error) {
	verified, err := v.Load().keySet.VerifyLeaf(identity, signatureKey)
	if err != nil {
		return nil, err
	}
	incarnation := korvelv1.GetIncarnation(verified.Epoch)
	if incarnation <= v.guards.GetIncarnation() {
		return verified, nil
	} else if refusal := v.refusal.Load(); refusal != nil && refusal.incarnation == incarnation && time.Now().Before(refusal.expiry) {
		return nil, korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL,
			"the credential of user %q is from incarnation %d, which only a copy of this cluster has had", verified.User, incarnation)
	}
	select {
	case v.lookups <- verified:
	default:
	}
	return nil, korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
		"the node has yet to confirm incarnation %d of the credential of user %q", incarnation, verified.User)
}

// runLookups asks the account shard that would have issued each credential in v.lookups, until ctx ends.
func (v *credentialVerifier) runLookups(ctx context.Context, router shard.Router) {
	for {
		select {
		case <-ctx.Done():
			return
		case claimed := <-v.lookups:
			v.lookUpIncarnation(ctx, router, claimed)
		}
	}
}

func (v *credentialVerifier) lookUpIncarnation(ctx context.Context, router shard.Router, claimed *credential.Credential) {
	ctx, cancel := context.WithTimeout(ctx, incarnationLookupTimeout)
	defer cancel()
	step := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_GET_INCARNATION}
	result, err := servicepb.Restore.Call(ctx, router, servicepb.LocateAccount(router.Layout(), claimed.User), step)
	if err != nil {
		return // The caller of VerifyLeaf retries.
	}
	v.guards.RaiseIncarnation(result.Incarnation)
	if incarnation := korvelv1.GetIncarnation(claimed.Epoch); incarnation > result.Incarnation {
		v.refusal.Store(&incarnationRefusal{incarnation, time.Now().Add(refusalLifetime)})
	}
}
