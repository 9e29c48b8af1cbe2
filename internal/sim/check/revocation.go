package check

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

// RefreshBound is P3's limit on the time from a report until every group is refreshed.
const RefreshBound = 60 * time.Second

// revocationChecker checks one revocation. Its times are on the clock of worker.
type revocationChecker struct {
	*checker
	*history.Revocation
	worker   uint32
	siblings []*history.Device // drained ones only
}

func isStale(leaf *history.LeafChange) bool { return !leaf.Removed && leaf.RevocationCount == 0 }

func (c *checker) checkRevocation(revocation *history.Revocation) RevocationResult {
	r := revocationChecker{checker: c, Revocation: revocation, worker: c.devices[revocation.StolenDevice].GetWorker()}
	for _, device := range c.devicesByUser[r.User] {
		if device.Drained {
			r.siblings = append(r.siblings, device)
		}
	}
	r.checkKeyPackages()
	r.checkLockout()
	if c.history == c.common {
		r.checkOutcome()
	}
	result := RevocationResult{MaxAttemptCount: r.computeMaxAttemptCount()}
	for _, g := range c.groupsByUser[r.User] {
		r.compareSiblings(g)
		refresh, isRefreshed := r.checkStatus(g)
		if g.isMember(r.User) {
			result.GroupCount++
			if isRefreshed && r.Done != 0 && r.verifyGroup(g, refresh, c.exposures[deviceGroup{r.StolenDevice, g.Group}]) {
				result.VerifiedGroupCount++
			}
		}
	}
	return result
}

// compareSiblings checks that all siblings ended in the same state of g (P4).
func (r *revocationChecker) compareSiblings(g *group) {
	for index := 1; index < len(r.siblings); index++ {
		first, other := r.siblings[0].Index, r.siblings[index].Index
		a, b := r.streams[deviceGroup{first, g.Group}], r.streams[deviceGroup{other, g.Group}]
		r.require("P4", a.GetEpoch() == b.GetEpoch() && a.GetAuthenticator() == b.GetAuthenticator(),
			"user %d, group %d: sibling %d ended at sequence %d, epoch %d, authenticator %x, and sibling %d at %d, %d, %x; the probe is at sequence %d of %d",
			r.User, g.Group, first, a.GetSequence(), a.GetEpoch(), a.GetAuthenticator(), other, b.GetSequence(), b.GetEpoch(), b.GetAuthenticator(),
			g.ProbeSequence, len(g.Records))
	}
}

func (r *revocationChecker) isAfterAcknowledgement(time int64) bool {
	return r.Acknowledged != 0 && time > r.Acknowledged
}

// checkKeyPackages checks P2: after the acknowledgement no stale KeyPackage is handed out, and no
// stale leaf enters a group.
func (r *revocationChecker) checkKeyPackages() {
	for _, claim := range r.claims[r.User] {
		if r.devices[claim.Device].GetWorker() == r.worker && r.isAfterAcknowledgement(claim.Start) {
			r.require("P2", !claim.IsAccepted() || claim.RevocationCount > 0, "user %d: a stale KeyPackage was handed out %d µs after the acknowledgement", r.User, claim.Start-r.Acknowledged)
		}
	}
	for _, g := range r.groupsByUser[r.User] {
		for _, leaf := range g.leavesByUser[r.User] {
			if isStale(leaf) {
				r.require("P2", !r.isAfterAcknowledgement(r.getEarliestAppend(g, leaf.Sequence, r.worker)),
					"user %d: a stale leaf entered group %d at sequence %d, after the acknowledgement", r.User, g.Group, leaf.Sequence)
			}
		}
	}
}

// checkLockout checks P6.
func (r *revocationChecker) checkLockout() {
	for _, attempt := range r.attempts[r.StolenDevice] {
		if r.isAfterAcknowledgement(attempt.Start) {
			r.require("P6", !attempt.IsAccepted(), "user %d: request %v %s of the stolen device, sent %d µs after the acknowledgement, was served",
				r.User, attempt.Operation, attempt.Name, attempt.Start-r.Acknowledged)
		}
	}
	for _, g := range r.groupsByUser[r.User] {
		for index, record := range g.Records {
			if attempts := g.attemptsByDigest[record.Digest]; len(attempts) > 0 && attempts[0].Device == r.StolenDevice {
				isEarlier := slices.ContainsFunc(attempts, func(a *history.Attempt) bool { return !r.isAfterAcknowledgement(a.Start) })
				r.require("P6", isEarlier, "user %d: sequence %d of group %d was sent by the stolen device after the acknowledgement", r.User, index+1, g.Group)
			}
		}
	}
	for _, push := range r.history.Pushes {
		if push.Device == r.StolenDevice {
			r.require("P6", !r.isAfterAcknowledgement(r.getEarliestAppend(r.groups[push.Group], push.Sequence, r.worker)),
				"user %d: sequence %d of group %d, appended after the acknowledgement, was pushed to the stolen device", r.User, push.Sequence, push.Group)
		}
	}
}

// checkOutcome checks the parts of P3 and P4 that concern the whole account.
func (r *revocationChecker) checkOutcome() {
	for _, sibling := range r.siblings {
		r.require("P4", sibling.StateDigest == r.siblings[0].StateDigest,
			"user %d: siblings %d and %d have different state digests", r.User, r.siblings[0].Index, sibling.Index)
	}
	elapsed := r.computeBoundedTime()
	r.require("P3", elapsed <= RefreshBound, "user %d: not done after %v with a sibling online and a quorum", r.User, elapsed)
	r.require("P3", r.ExposedRevocationCount == 0, "user %d: the stolen state derived a derivation epoch from after its revocation", r.User)
	r.require("P3", r.RevokedSiblingCount == 0, "user %d: %d siblings of the stolen device were revoked", r.User, r.RevokedSiblingCount)
	if r.Done == 0 {
		return
	}
	r.require("P3", r.FinallyDone, "user %d: the status was done and later was not", r.User)
	hasControl := slices.ContainsFunc(r.Exposures, func(e *history.Exposure) bool { return slices.Contains(e.DecryptedSequences, e.ControlSequence) })
	r.require("P3", hasControl, "user %d: the stolen state decrypted no control probe, so the verification is void", r.User)
}

// checkStatus compares the reported status with g's log (P3). It returns whether no stale leaf is
// left, and the commit that ended the last one, if there was one.
func (r *revocationChecker) checkStatus(g *group) (refresh *history.Record, isRefreshed bool) {
	leaves := g.leavesByUser[r.User]
	index := len(leaves)
	for index > 0 && !isStale(leaves[index-1]) {
		index--
	}
	switch index {
	case 0:
		return nil, true
	case len(leaves):
		r.require("P3", r.Done == 0 && !r.FinallyDone && slices.Contains(r.PendingGroups, g.Group),
			"user %d: group %d still has a stale leaf but does not read as pending", r.User, g.Group)
		return nil, false
	}
	sequence := leaves[index].Sequence
	return g.getRecord(sequence), r.require("P3", r.Done == 0 || r.getEarliestAppend(g, sequence, r.worker) <= r.Done,
		"user %d: done was reported before the refresh at sequence %d of group %d", r.User, sequence, g.Group)
}

// verifyGroup checks that the stolen state is locked out of g and that every sibling follows it (P3).
func (r *revocationChecker) verifyGroup(g *group, refresh *history.Record, exposure *history.Exposure) bool {
	isVerified := true
	require := func(holds bool, failure string) {
		isVerified = isVerified && r.require("P3", holds, "user %d, group %d: %s", r.User, g.Group, failure)
	}
	require(g.getRecord(g.ProbeSequence) != nil, "no probe was accepted")
	require(exposure != nil, "the log was not handed to the stolen state")
	require(refresh == nil || exposure.GetHasEpoch(), "the stolen state holds no epoch of its stale leaf, so the verification is void")
	require(!exposure.GetHasEpoch() || refresh != nil && exposure.HighestEpoch <= refresh.Epoch, "the stolen state derived an epoch after the refresh")
	require(!slices.Contains(exposure.GetDecryptedSequences(), g.ProbeSequence), "the stolen state decrypted the probe")
	for _, sibling := range r.siblings {
		stream := r.streams[deviceGroup{sibling.Index, g.Group}]
		require(containsSequence(stream.GetRuns(), g.ProbeSequence), "a sibling did not decrypt the probe")
		require(g.hasConverged(stream), "a sibling holds another epoch authenticator")
	}
	return isVerified
}

// computeMaxAttemptCount returns the most distinct commits that siblings sent to one group
// between the report and done.
func (r *revocationChecker) computeMaxAttemptCount() (maximum int) {
	counts, seen := map[uint64]int{}, map[uint64]bool{}
	for _, device := range r.devicesByUser[r.User] {
		for _, a := range r.attempts[device.Index] {
			isInInterval := a.Start >= r.Reported && (r.Done == 0 || a.Start <= r.Done)
			if device.Index != r.StolenDevice && a.Operation == history.Attempt_COMMIT && isInInterval && !seen[a.Digest] {
				seen[a.Digest] = true
				counts[a.Group]++
				maximum = max(maximum, counts[a.Group])
			}
		}
	}
	return maximum
}

// computeBoundedTime returns how long, from the report until done, a sibling was online and fewer
// than two nodes were faulty, so that every shard of three replicas had a quorum.
func (r *revocationChecker) computeBoundedTime() (total time.Duration) {
	times := []int64{r.Reported, r.Done}
	for _, uptime := range r.SiblingUptimes {
		times = append(times, uptime.Start, uptime.End)
	}
	for _, fault := range r.common.Faults {
		times = append(times, fault.Interval.GetStart(), fault.Interval.GetEnd())
	}
	slices.Sort(times)
	for index, start := range times[:len(times)-1] {
		containsStart := func(i *history.Interval) bool { return i.GetStart() <= start && start < i.GetEnd() }
		faultyNodeCount := 0
		for _, fault := range r.common.Faults {
			if containsStart(fault.Interval) {
				faultyNodeCount += len(fault.Nodes)
			}
		}
		if start >= r.Reported && (r.Done == 0 || start < r.Done) && faultyNodeCount < 2 && slices.ContainsFunc(r.SiblingUptimes, containsStart) {
			total += time.Duration(times[index+1]-start) * time.Microsecond
		}
	}
	return total
}
