package refresh

import (
	"math"
	"time"
)

// The constants of the choice between committing and delegating. See journal/refresh-scheduler.md.
const (
	// timePerGroup is the pace that the siblings together try to keep. Committers achieve no more.
	timePerGroup = 280 * time.Microsecond
	// The limit on a commit's ciphertexts halves for each halvingLag by which they are behind that pace.
	halvingLag = 32 * time.Millisecond
	// A device sees its siblings' work only when that has ended, so in a shared refresh it tolerates some lag:
	// the duration of a helper's commit, or on a helper that of the first sibling's delegation.
	sharedLagAllowance, helperLagAllowance = 100 * time.Millisecond, 300 * time.Millisecond
	// On pace, the largest commits may take committerTime, which is what a delegation adds to a refresh.
	// Up to largeCommitCount of them share it, on a link that carries ciphertextsPerRoundTrip (300 KB).
	committerTime           = 100 * time.Millisecond
	largeCommitCount        = 32
	ciphertextsPerRoundTrip = 3800
	// urgentLimitFactor raises the limit where another member waits, who would also wait for committerTime.
	urgentLimitFactor = 4
	// A commit with up to minDelegatedCiphertexts costs little more than a proposal, and in so small a
	// group often no other member is online.
	minDelegatedCiphertexts = 4
	// toleratedFailureCount is by how many failed delegations may outnumber the successful ones.
	toleratedFailureCount = 8
)

// pace decides which commits the device delegates. An own commit costs the service and the other members
// less, so it delegates only the largest, and more of them the further it falls behind. The lag reflects
// the device's CPU and link, the shapes of the trees and the help of siblings, so none needs an estimate.
type pace struct {
	// groupCount is the largest number of leaves that were stale at once.
	groupCount int
	// isMeasuring is set by the first request. Until then the device waits for the service.
	isMeasuring bool
	// lag is the time for which the device had unsent requests, minus timePerGroup for each group that
	// it has sent or that a sibling has refreshed.
	lag time.Duration
	// lockoutCount counts the replays that have lost the state.
	lockoutCount int
	// failureBalances has, for each size class, the number of failed delegations minus that of successful ones.
	failureBalances [sizeClassCount]int32
}

func (p *pace) recordBusyTime(elapsed time.Duration) {
	if p.isMeasuring {
		p.lag += elapsed
	}
}

func (p *pace) recordProgress() { p.lag -= timePerGroup }

func (p *pace) recordDelegation(group *Group, isCommitted bool) {
	if isCommitted {
		p.failureBalances[group.getSizeClass()]--
	} else {
		p.failureBalances[group.getSizeClass()]++
	}
}

// expectsCommitter is false if most delegations have failed in groups of this size, or in all larger ones.
func (p *pace) expectsCommitter(group *Group) bool {
	balances, sum := p.failureBalances[group.getSizeClass():], int32(0)
	for _, balance := range balances {
		sum += balance
	}
	return group.MemberCount > 1 && max(sum, balances[0]) < toleratedFailureCount
}

// computeExcessLag returns the lag beyond the device's allowance. It is negative if the device is ahead.
func (s *Scheduler) computeExcessLag() time.Duration {
	var allowance time.Duration
	if !s.IsResponsible() {
		allowance = helperLagAllowance
	} else if s.pace.groupCount > maxUnsharedGroups {
		allowance = sharedLagAllowance
	}
	return min(s.pace.lag, max(s.pace.lag-allowance, 0))
}

// computeMaxCiphertexts returns StartAttempt.MaxCiphertexts for group.
func (s *Scheduler) computeMaxCiphertexts(group *Group, isUrgent bool) int {
	p := &s.pace
	if !p.expectsCommitter(group) {
		return 0
	}
	budget := ciphertextsPerRoundTrip * committerTime.Seconds() / max(s.roundTrip, time.Millisecond).Seconds()
	limit := budget / float64(min(max(p.groupCount, 1), largeCommitCount))
	limit = max(limit*math.Exp2(-s.computeExcessLag().Seconds()/halvingLag.Seconds()), minDelegatedCiphertexts)
	if isUrgent {
		limit *= urgentLimitFactor
	}
	return int(min(limit, math.MaxInt32))
}
