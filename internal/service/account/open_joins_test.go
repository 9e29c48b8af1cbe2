package account

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestKeyPackageHasAtMostEightOpenAttempts(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "a"))
	f.requireClaim("1", "a")
	prepareAttempt := func(index byte) *Result {
		join := buildJoin(0, 1, "a", 0)
		join.Attempt.CommitHash = []byte{index}
		return f.prepareJoins(join)
	}
	for index := range byte(8) {
		f.requireSuccess(prepareAttempt(index))
	}
	f.requireSuccess(prepareAttempt(0))
	refused := prepareAttempt(8)
	f.requireCode(refused, korvelv1.Error_KEY_PACKAGE_REJECTED)
	requireEqual(t, "blocking attempts", len(refused.BlockingAttempts), 8)
}
