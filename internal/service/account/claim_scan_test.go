package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type readCountingStore struct {
	shard.Store
	readCount int
}

func (s *readCountingStore) Get(key []byte) ([]byte, bool) {
	s.readCount++
	return s.Store.Get(key)
}

func (f *fixture) uploadNumberedKeyPackages(prefix string, count int) {
	var refs []string
	for index := range count {
		refs = append(refs, fmt.Sprint(prefix, index))
	}
	f.requireSuccess(f.uploadKeyPackages(0, refs...))
}

func TestClaimReadsFewRowsOfAnExpiringPool(t *testing.T) {
	const poolSize, maxReadCount = 4000, 200
	f := newFixture(t)
	f.uploadNumberedKeyPackages("old ", poolSize)
	f.unixMs += keyPackageLifetimeMs - 1
	store := &readCountingStore{Store: f.store}
	f.requireCode(Apply(store, &accountpb.Command{
		Caller: &servicepb.Caller{User: testUser}, UnixMs: f.unixMs, FormatVersion: FormatVersion,
		Body: &accountpb.Command_Claim{Claim: &korvelv1.ClaimKeyPackageRequest{User: testUser}},
	}), korvelv1.Error_NO_KEY_PACKAGE)
	if store.readCount > maxReadCount {
		t.Errorf("the claim read %d rows, expected at most %d", store.readCount, maxReadCount)
	}
	f.uploadNumberedKeyPackages("new ", 100)
	f.requireClaim("1", "new 0")
	requireEqual(t, "key_package_count", BuildHead(f.getAccount(), f.unixMs).KeyPackageCount, 99)
}

func TestLegacyClaimScansTheWholePool(t *testing.T) {
	f := newFixture(t)
	f.uploadNumberedKeyPackages("first ", 100)
	f.unixMs += dayMs
	f.requireSuccess(f.uploadKeyPackages(0, "long-lived"))
	f.unixMs -= dayMs
	f.uploadNumberedKeyPackages("last ", 1000)
	f.unixMs += keyPackageLifetimeMs
	f.store.CommandVersion = shard.Version2
	f.requireClaim("1", "long-lived")
}
