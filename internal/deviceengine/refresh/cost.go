package refresh

import "time"

// The constants of the choice between committing and delegating. See journal/refresh-scheduler.md.
const (
	// A commit has baseCommitBytes, and ciphertextBytes for each ciphertext of its update path.
	baseCommitBytes, ciphertextBytes = 800, 82
	// A commit with up to minDelegatedCiphertexts costs little more than a proposal, and in so small a
	// group often no other member is online.
	minDelegatedCiphertexts = 4

	// Each estimate starts from an assumed sample, which observations soon outweigh.
	assumedBytes                               = 64 << 10
	assumedCPUTime                             = 12 * time.Millisecond
	assumedBytesPerRoundTrip                   = 192 << 10
	assumedDelegationCount                     = 8
	assumedDelegationWindow                    = 512
	assumedRefreshCount                        = 512
	assumedCiphertexts, assumedCiphertextBound = 150, 1000
	// assumedCommitterTime is what a delegation takes beyond the device's own round trip.
	assumedCommitterTime = 150 * time.Millisecond

	// The delegation window grows while committers take less than targetCommitterTime, which is below the
	// time after which the service invites a second member.
	minDelegationWindow, initialDelegationWindow, maxDelegationWindow = 64, 256, 1024
	targetCommitterTime                                               = 200 * time.Millisecond
	// committerTimePerMember is what a ciphertext costs a slow committer.
	committerTimePerMember = 150 * time.Microsecond
	// toleratedFailureCount is by how many failed delegations may outnumber the successful ones.
	toleratedFailureCount = 8
)

// sizeClass describes the stale groups with one tree depth.
type sizeClass struct {
	groupCount, memberCount uint32
	// failureBalance is the number of failed delegations minus that of successful ones.
	failureBalance int32
}

// costModel holds what the device has observed during the current revocation.
type costModel struct {
	roundTrip time.Duration
	coreCount int

	groupCount int
	classes    [sizeClassCount]sizeClass

	// The own commits took cpuTime for commitBytes.
	cpuTime     time.Duration
	commitBytes int
	// Update paths had ciphertextCount ciphertexts, where those of blank trees would have had ciphertextBound.
	ciphertextCount, ciphertextBound int
	// Of refreshCount refreshed leaves, this device had started ownRefreshCount.
	refreshCount, ownRefreshCount int
	// The send queue was not empty for linkTime, up to queueChangeTime, and sentBytes have left it.
	linkTime        time.Duration
	sentBytes       int
	queuedCount     int
	queueChangeTime time.Time
	// delegationCount delegations took delegationTime in total.
	delegationTime  time.Duration
	delegationCount int
	// windowChange is relative to initialDelegationWindow.
	windowChange int
	// queueDelay is a moving average of the time by which the replies to own commits exceed roundTrip.
	queueDelay time.Duration
}

// recordGroups keeps the sizes of the largest set of leaves that were stale at once.
func (m *costModel) recordGroups(leaves map[GroupID]*leaf) {
	if len(leaves) <= m.groupCount {
		return
	}
	m.groupCount, m.classes = len(leaves), [sizeClassCount]sizeClass{}
	for _, l := range leaves {
		class := &m.classes[l.getSizeClass()]
		class.groupCount, class.memberCount = class.groupCount+1, class.memberCount+l.MemberCount
	}
}

func (m *costModel) recordPrepared(request RequestPrepared, ciphertextBound int, now time.Time) {
	ciphertextCount := ciphertextBound
	if !request.IsDelegated {
		ciphertextCount = min(max(request.ByteCount-baseCommitBytes, 0)/ciphertextBytes, ciphertextBound)
		m.cpuTime, m.commitBytes = m.cpuTime+request.CPUTime, m.commitBytes+request.ByteCount
	}
	m.ciphertextCount, m.ciphertextBound = m.ciphertextCount+ciphertextCount, m.ciphertextBound+ciphertextBound
	if m.queuedCount++; m.queuedCount == 1 {
		m.queueChangeTime = now
	}
}

func (m *costModel) recordRefresh(isOwn bool) {
	if m.refreshCount++; isOwn {
		m.ownRefreshCount++
	}
}

func (m *costModel) recordSent(byteCount int, now time.Time) {
	m.linkTime += now.Sub(m.queueChangeTime)
	m.sentBytes, m.queuedCount, m.queueChangeTime = m.sentBytes+byteCount, m.queuedCount-1, now
}

func (m *costModel) recordDelegation(group *Group, isCommitted bool, elapsed time.Duration) {
	if class := &m.classes[group.getSizeClass()]; isCommitted {
		class.failureBalance--
		m.recordDelegationTime(group, elapsed)
	} else {
		class.failureBalance++
	}
}

func (m *costModel) recordDelegationTime(group *Group, elapsed time.Duration) {
	m.delegationTime, m.delegationCount = m.delegationTime+elapsed, m.delegationCount+1
	committerTime := elapsed - m.roundTrip - m.queueDelay - committerTimePerMember*time.Duration(group.MemberCount)
	if size := m.getDelegationWindow(); committerTime < targetCommitterTime && size < maxDelegationWindow {
		m.windowChange++
	} else if committerTime >= targetCommitterTime && size > minDelegationWindow {
		m.windowChange--
	}
}

func (m *costModel) getDelegationWindow() int { return initialDelegationWindow + m.windowChange }

func (m *costModel) recordCommitTime(elapsed time.Duration) {
	const smoothingDivisor = 16
	m.queueDelay += (max(elapsed-m.roundTrip, 0) - m.queueDelay) / smoothingDivisor
}

// estimateDelegationTime returns the mean time from sending a proposal to hearing of its commit.
func (m *costModel) estimateDelegationTime() time.Duration {
	assumedTime := assumedDelegationCount * (m.roundTrip + assumedCommitterTime)
	return (assumedTime + m.delegationTime) / time.Duration(assumedDelegationCount+m.delegationCount)
}

// estimateByteRate returns the bytes of commits that the device can compute and upload in a second.
func (m *costModel) estimateByteRate() float64 {
	cpuRate := float64(max(m.coreCount, 1)*(assumedBytes+m.commitBytes)) / (assumedCPUTime + m.cpuTime).Seconds()
	linkRate := float64(assumedBytesPerRoundTrip+m.sentBytes) / max(m.roundTrip+m.linkTime, time.Microsecond).Seconds()
	return min(cpuRate, linkRate)
}

// estimateSiblingFactor returns by how much all siblings together are faster than this device.
func (m *costModel) estimateSiblingFactor() float64 {
	if m.groupCount <= maxUnsharedGroups {
		return 1
	}
	return float64(2*assumedRefreshCount+m.refreshCount) / float64(assumedRefreshCount+m.ownRefreshCount)
}

// expectsCommitter is false if most delegations have failed in groups of this size, or in all larger ones.
func (m *costModel) expectsCommitter(group *Group) bool {
	classes, failureBalance := m.classes[group.getSizeClass():], int32(0)
	for _, class := range classes {
		failureBalance += class.failureBalance
	}
	return group.MemberCount > 1 && max(failureBalance, classes[0].failureBalance) < toleratedFailureCount
}

// computeMaxCiphertexts returns StartAttempt.MaxCiphertexts for group. An own commit costs the service
// and the other members less than a delegation, so the limit is the highest with which the device's
// commits take no longer than delegating every group would.
func (m *costModel) computeMaxCiphertexts(group *Group, skipsQueue bool) int {
	if !m.expectsCommitter(group) {
		return 0
	}
	delegationTime, byteRate := m.estimateDelegationTime(), m.estimateByteRate()
	groupCount, classes := 1, []sizeClass{{groupCount: 1, memberCount: group.MemberCount}}
	ciphertextsPerMember := 1.0
	if !skipsQueue {
		groupCount, classes, byteRate = m.groupCount, m.classes[:], byteRate*m.estimateSiblingFactor()
		// No tree is known before it is loaded, so each counts as filled like the earlier ones.
		ciphertextsPerMember = float64(assumedCiphertexts+m.ciphertextCount) / float64(assumedCiphertextBound+m.ciphertextBound)
	}
	availableTime := delegationTime - m.roundTrip + delegationTime*time.Duration(groupCount)/assumedDelegationWindow
	availableBytes := availableTime.Seconds()*byteRate - float64(groupCount*baseCommitBytes)
	budget := int(availableBytes / ciphertextBytes / ciphertextsPerMember)
	for _, class := range classes {
		if class.groupCount > 0 && int(class.memberCount/class.groupCount) > budget/groupCount {
			return max(budget/groupCount, minDelegatedCiphertexts)
		}
		budget, groupCount = budget-int(class.memberCount), groupCount-int(class.groupCount)
	}
	if !skipsQueue { // One blank tree among filled ones can still take longer than all the others.
		return m.computeMaxCiphertexts(group, true)
	}
	return 0
}
