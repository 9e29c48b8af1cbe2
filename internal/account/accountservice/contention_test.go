package accountservice

import (
	"testing"
	"time"
)

func TestOnlyARecallIsContended(t *testing.T) {
	estimator, now := new(contentionEstimator), time.Now()
	for range 100 {
		now = now.Add(revocationHalfLife)
		estimator.recordRevocation("acme", now)
		requireEqual(t, "the size during single revocations", estimator.estimateMemberCount("acme", 8, now), 0)
	}
	now = now.Add(time.Hour)
	for range 6 {
		estimator.recordRevocation("initech", now)
	}
	requireEqual(t, "the size for 40 other users", estimator.estimateMemberCount("initech", 8, now), 38)
	for range 1000 {
		estimator.recordRevocation("initech", now)
	}
	requireEqual(t, "the size for 8,000", estimator.estimateMemberCount("initech", 8, now), minContendedMemberCount)
	requireEqual(t, "the size in another organization", estimator.estimateMemberCount("acme", 8, now), 0)
	requireEqual(t, "the size a minute later", estimator.estimateMemberCount("initech", 8, now.Add(time.Minute)), 0)
	requireEqual(t, "the number of retained organizations", len(estimator.weights), 1)
}
