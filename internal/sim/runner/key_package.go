package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	claimIDBytes = 16
	// renewalLeadTime is how long before a later report its stale adds claim KeyPackages again.
	renewalLeadTime = 500 * time.Millisecond
)

// staleAdd is an invitation of the revoked user, with a KeyPackage claimed before the report, into
// a group that adder created for it.
type staleAdd struct {
	adder      *simulatedDevice
	group      int
	keyPackage *engine.KeyPackage
	delay      time.Duration
}

// prepareStaleAdds claims the KeyPackages. Every fourth add uses the last-resort package.
func (t *theft) prepareStaleAdds(ctx context.Context) error {
	if t.StaleKeyPackageAdds == 0 {
		return nil
	}
	adders, random := t.worker.listOnlineDevices(), t.worker.plan.NewRandom("stale adds", t.User)
	adders = slices.DeleteFunc(adders, func(adder *simulatedDevice) bool {
		return t.worker.plan.GetOrganization(adder.user) != t.worker.plan.GetOrganization(t.User)
	})
	if len(adders) == 0 {
		adders = append(adders, t.getColleagueDevice())
	}
	// The window ends at about twice the time to the acknowledgement.
	window := 2*t.SiblingRoundTrip.Duration + 20*time.Millisecond
	for index := range t.StaleKeyPackageAdds {
		add := staleAdd{
			adder: adders[random.IntN(len(adders))], group: firstStaleAddGroup + t.device.index<<16 + index,
			keyPackage: t.worker.keyPackages[t.User], delay: time.Duration(random.Float64() * random.Float64() * float64(window)),
		}
		add.adder.Connect()
		err := add.adder.CreateGroupWithID(ctx, t.worker.buildGroupID(add.group))
		if err == nil && index%4 != 3 {
			if err = t.firstDevice.UploadKeyPackages(ctx, 1); err == nil {
				add.keyPackage, err = add.adder.ClaimKeyPackage(ctx, t.getUserName())
			}
		}
		if err != nil {
			return fmt.Errorf("stale add %d of user %d: %w", index, t.User, err)
		}
		t.staleAdds = append(t.staleAdds, add)
	}
	return nil
}

// renewStaleAdds replaces the KeyPackages that an earlier revocation has voided, as far as the siblings
// have uploaded new ones by reportTime.
func (t *theft) renewStaleAdds(ctx context.Context, reportTime time.Time) {
	ctx, cancel := context.WithDeadline(ctx, reportTime)
	defer cancel()
	sleepUntil(ctx, reportTime.Add(-renewalLeadTime))
	for index, add := range t.staleAdds {
		if keyPackage, err := add.adder.ClaimKeyPackage(ctx, t.getUserName()); err == nil {
			t.staleAdds[index].keyPackage = keyPackage
		}
	}
}

// runStaleAdd starts at the report. Adds with an even index race the revocation; the others follow
// the acknowledgement, unless pending ends first. The checker judges an add that is accepted.
func (t *theft) runStaleAdd(ctx, pending context.Context, index int) {
	add := t.staleAdds[index]
	if index%2 == 0 {
		sleepFor(ctx, add.delay)
	} else {
		t.waitForEnforcement(pending)
	}
	ctx, cancel := context.WithTimeout(ctx, t.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	group, change := t.worker.buildGroupID(add.group), engine.Change{Add: []*engine.KeyPackage{add.keyPackage}}
	err := add.adder.repeatAddition(func() (engine.Position, error) { return add.adder.Commit(ctx, group, change) })
	if !errors.Is(err, engine.ErrKeyPackageRejected) {
		t.reportError("stale add", err)
	}
}

// getColleagueDevice returns a local device of a colleague who is not revoked, if the worker has one.
func (t *theft) getColleagueDevice() *simulatedDevice {
	colleagues := t.worker.listLocalColleagues(t.User)
	for len(colleagues) > 1 && t.worker.plan.Users[colleagues[len(colleagues)-1]].LostCount > 0 {
		colleagues = colleagues[:len(colleagues)-1]
	}
	return t.worker.getFirstDevice(colleagues[len(colleagues)-1])
}

// probeClaim claims a KeyPackage of the revoked user through node, and records its credential.
func (t *theft) probeClaim(ctx context.Context, node int) {
	claimant := t.getColleagueDevice()
	session := t.worker.nodeClients[node].OpenSession(claimant.User(), claimant.PrivateKey(), transport.Handler{})
	defer session.Close()
	claim := &korvelv1.ClaimKeyPackageRequest{User: t.getUserName(), ClaimId: make([]byte, claimIDBytes)}
	rand.Read(claim.ClaimId)
	attempt := &history.Attempt{Operation: history.Attempt_CLAIM, User: uint32(t.User), Start: history.GetTime()}
	response, err := callOnce(ctx, session, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}})
	attempt.Duration = history.GetTime() - attempt.Start
	if err != nil {
		attempt.Code = max(korvelv1.GetErrorCode(err), korvelv1.Error_UNAVAILABLE)
	} else if attempt.RevocationCount, err = parseRevocationCount(response.GetKeyPackage().GetKeyPackage()); t.reportError("parse claimed KeyPackage", err) {
		return
	}
	claimant.RecordAttempt(attempt)
}

func parseRevocationCount(encodedKeyPackage []byte) (uint64, error) {
	keyPackage, err := mls.ParseKeyPackage(encodedKeyPackage)
	if err != nil {
		return 0, err
	}
	parsed, err := credential.Parse(keyPackage.Leaf.Credential.Identity)
	if err != nil {
		return 0, err
	}
	return parsed.RevocationCount, nil
}
