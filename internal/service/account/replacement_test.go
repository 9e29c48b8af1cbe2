package account

import (
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// newReplacementFixture returns an account with one stale leaf, after the laptop's revocation and the inner Remove.
func newReplacementFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.joinGroup(0, "")
	f.revokeDevice("laptop")
	f.requireSuccess(f.commitInner("phone", f.buildTransition(1, "phone", "tablet")))
	f.confirmLeases()
	return f
}

func (f *fixture) uploadReplacement(revocationCount uint64, ref string) *Result {
	row := &accountpb.KeyPackageRow{LastResort: true, ExpiryUnixMs: f.unixMs + keyPackageLifetimeMs}
	return f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_Upload{Upload: &accountpb.Upload{
		Upload: []byte(ref), RevocationCount: revocationCount, Entries: []*accountpb.Upload_Entry{{Ref: []byte(ref), Row: row}},
		Replacement: &korvelv1.Replacement{KeyPackage: []byte(ref)},
	}}})
}

func (f *fixture) requireOffer(expectedRef string) {
	f.Helper()
	var ref string
	for _, offer := range BuildOffers(f.store, testUser, testLayout) {
		ref = string(offer.Replacement.KeyPackage)
	}
	requireEqual(f, "the offered KeyPackage", ref, expectedRef)
}

func TestReplacementServesNoClaimOrJoinAndEndsWithTheRevocation(t *testing.T) {
	f := newReplacementFixture(t)
	f.requireSuccess(f.uploadReplacement(1, "first"))
	f.requireSuccess(f.uploadReplacement(1, "second"))
	f.requireOffer("first")
	if f.claimKeyPackage("claim").Err == nil {
		t.Fatal("a claim succeeded, expected no KeyPackage")
	}
	f.prepareJoins(buildJoin(1, 0, "first", 1))
	requireEqual(t, "open join attempts", len(f.listIntents()), 0)

	f.applyReports(buildReport(0, korvelv1.Membership_MEMBER, 1, 5))
	f.requireStatus("laptop", "acknowledged=true done=true refreshed=1 evicted=0")
	requireEqual(t, "the stored Replacement", getRow[korvelv1.Replacement](f.store, tableReplacement.buildUserKey(testUser, nil)), nil)
}

// The tablet knows the Replacement's seed, and a group shard accepts the Replacement until it is sealed again (P2).
func TestSecondTheftIsAcknowledgedOnlyAfterItsSealHasVoidedTheReplacement(t *testing.T) {
	for _, isUploaded := range []bool{false, true} {
		f := newReplacementFixture(t)
		if isUploaded {
			f.requireSuccess(f.uploadReplacement(1, "first"))
		}
		f.revokeDevice("tablet")
		f.confirmLeases()
		f.requireOffer("")
		requireEqual(t, "acknowledged before the seal", f.getStatus("tablet").Acknowledged, !isUploaded)
		f.recordSeal(&accountpb.SealProgress{RevocationCount: 1})
		requireEqual(t, "acknowledged after the first theft's seal", f.getStatus("tablet").Acknowledged, !isUploaded)
		f.recordSeal(&accountpb.SealProgress{RevocationCount: 2})
		requireEqual(t, "acknowledged after the seal", f.getStatus("tablet").Acknowledged, true)
		f.requireCode(f.uploadReplacement(1, "delayed"), korvelv1.Error_STALE_CREDENTIAL)
	}
}
