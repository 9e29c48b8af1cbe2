package accountservice

import (
	"maps"
	"math"
	"sync"
	"time"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/shard"
)

// The reasons for these values are in journal/recall.md.
const (
	// revocationHalfLife is the time in which the weight of a revocation falls by half.
	revocationHalfLife = 2 * time.Second
	// A shard's revocations are no evidence of a recall below a total weight of minRecallWeight.
	minRecallWeight = 3
	// A total weight below negligibleWeight is forgotten.
	negligibleWeight = 0.1
	// assumedColleagueCount is the number of users from whom the members of a group are drawn.
	assumedColleagueCount = 3000
	// With breakEvenLeafCount other stale leaves on average, lost commits cost as much as needless proposals.
	breakEvenLeafCount = 0.5
	// In a smaller group than minContendedMemberCount, commits in turn are as fast as a collection.
	minContendedMemberCount = 3
)

// contentionEstimator infers from the recent revocations of one shard in which groups the refreshes of an
// organization's users would conflict. It is soft state of the leader, and safe for concurrent use.
type contentionEstimator struct {
	mutex sync.Mutex
	// weights is indexed by organization.
	weights map[string]decayingWeight
}

type decayingWeight struct {
	value float64
	time  time.Time
}

func (w decayingWeight) computeValue(now time.Time) float64 {
	return w.value * math.Exp2(-float64(now.Sub(w.time))/float64(revocationHalfLife))
}

func (e *contentionEstimator) recordRevocation(organization string, now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.weights == nil {
		e.weights = map[string]decayingWeight{}
	}
	maps.DeleteFunc(e.weights, func(_ string, w decayingWeight) bool { return w.computeValue(now) < negligibleWeight })
	e.weights[organization] = decayingWeight{e.weights[organization].computeValue(now) + 1, now}
}

// estimateMemberCount returns the size of a group with breakEvenLeafCount other stale leaves, or zero.
func (e *contentionEstimator) estimateMemberCount(organization string, shardCount int, now time.Time) uint32 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	weight := e.weights[organization].computeValue(now)
	if weight < minRecallWeight {
		return 0
	}
	otherUserCount := (weight - 1) * float64(shardCount)
	return max(1+uint32(breakEvenLeafCount*assumedColleagueCount/otherUserCount), minContendedMemberCount)
}

// estimateContendedSize returns AccountUpdate.contended_member_count for the account state.
func (s *service) estimateContendedSize(state *accountpb.Account) uint32 {
	if !account.IsPending(state) {
		return 0
	}
	shardCount := len(s.router.Layout().ListShards(shard.KindAccount))
	return s.contention.estimateMemberCount(account.GetOrganization(state), shardCount, time.Now())
}
