package accountservice

import (
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestFormerHolderIsMarkedAfterAShortOutage(t *testing.T) {
	testRenameInOutage(t, claimNameTimeout/2)
}

// The provider gives a former holder's name to the user, who revokes a device while that holder's shard is unavailable.
func testRenameInOutage(t *testing.T, outage time.Duration) {
	runWithAccountShards(t, directoryShardCount, func(f *fixture) {
		const formerHolder = "Ama" // Its account and its folded name are on different shards.
		requireEqual(f, "the former holder's code", f.enrolSubject(formerHolder, "former"), 0)
		f.cluster.SetAvailable(f.locateKey(formerHolder), false)
		f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: buildSignIn(formerHolder+"="+testUser, korvelv1.SignIn_REVOKE, f.laptop)}, 0)
		advanceClock(outage)
		f.cluster.SetAvailable(f.locateKey(formerHolder), true)
		advanceClock(claimNameTimeout)

		user, err := ResolveUser(f.Context(), f.cluster.Router(1), testOrganization, formerHolder, false)
		if err == nil {
			f.Fatalf("the reassigned name selects user %q, expected a refusal", user)
		}
		requireEqual(f, "the refusal's code", korvelv1.GetErrorCode(err), korvelv1.Error_INVALID_ARGUMENT)
		requireEqual(f, "the user holds the name", f.holdsName(formerHolder), true)
	})
}
