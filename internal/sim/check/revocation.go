package check

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

// revocationChecker checks one revocation. Its times are on the clock of worker.
type revocationChecker struct {
	*checker
	*history.Revocation
	worker   uint32
	siblings []*history.Device // drained ones only
}

func (c *checker) newRevocationChecker(revocation *history.Revocation) *revocationChecker {
	r := &revocationChecker{checker: c, Revocation: revocation, worker: c.devices[revocation.StolenDevice].GetWorker()}
	for _, device := range c.devicesByUser[r.User] {
		if device.Drained {
			r.siblings = append(r.siblings, device)
		}
	}
	return r
}

func (r *revocationChecker) isStale(leaf *history.LeafChange) bool {
	return !leaf.Removed && leaf.RevocationCount <= r.PreviousCount
}

// findRefresh returns the change that ended the user's last stale leaf in g, or nil if there was no
// such leaf or it remains.
func (r *revocationChecker) findRefresh(g *group) (refresh *history.LeafChange, isFinished bool) {
	for _, leaf := range slices.Backward(g.leavesByUser[r.User]) {
		if r.isStale(leaf) {
			return refresh, refresh != nil
		}
		refresh = leaf
	}
	return nil, true
}

func (c *checker) checkRevocation(revocation *history.Revocation) RevocationResult {
	r := c.newRevocationChecker(revocation)
	r.checkReopening()
	r.checkServiceAnswers()
	if r.FollowUp != nil {
		c.newRevocationChecker(r.FollowUp).checkServiceAnswers()
	}
	if c.history == c.common {
		r.checkOutcome()
		r.checkRefreshBound()
	}
	result := RevocationResult{MaxAttemptCount: r.computeMaxAttemptCount()}
	for _, g := range c.groupsByUser[r.User] {
		r.checkGroup(g, &result)
	}
	return result
}

// checkServiceAnswers makes the checks that need neither a sibling nor the stolen state.
func (r *revocationChecker) checkServiceAnswers() {
	r.checkKeyPackages()
	r.checkLockout()
	r.checkPendingLists()
}

func (r *revocationChecker) checkGroup(g *group, result *RevocationResult) {
	exposure := r.exposures[deviceGroup{r.StolenDevice, g.Group}]
	r.compareSiblings(g)
	r.checkSeal(g, exposure)
	result.ExposedMessageCount += r.countExposedMessages(g, exposure)
	refresh, isFinished := r.findRefresh(g)
	if r.isEmptied(g) {
		r.checkEmptiedGroup(g, refresh)
	}
	isEvicted := refresh.GetCause() == history.LeafChange_EVICTION && !r.isEmptied(g)
	if isEvicted {
		result.EvictedGroupCount++
	} else if refresh.GetCause() == history.LeafChange_UPDATE {
		result.DelegatedGroupCount++
	} else if g.isAddedAt(r.User, refresh.GetSequence()) {
		result.ReplacedGroupCount++
	}
	isLockedOut := isFinished && r.checkRefresh(g, refresh, exposure)
	if g.isMember(r.User) || isEvicted {
		result.GroupCount++
		// The probes make members commit the evictions in the groups where none was online.
		isDone := r.Done != 0 || r.FinallyDone && !r.hasSurvivingDevice()
		if isLockedOut && isDone && r.checkProbe(g, refresh, exposure) {
			result.VerifiedGroupCount++
		}
	}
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

// getEnforcementTime returns when P2 and P6 began to hold, or zero. Release 0.3.0 reports only the acknowledgement.
func (r *revocationChecker) getEnforcementTime() int64 { return cmp.Or(r.Enforced, r.Acknowledged) }

func (r *revocationChecker) isAfterEnforcement(time int64) bool {
	return r.getEnforcementTime() != 0 && time > r.getEnforcementTime()
}

// checkKeyPackages checks P2: after the enforcement no stale KeyPackage is handed out, and no
// stale leaf enters a group.
func (r *revocationChecker) checkKeyPackages() {
	for _, claim := range r.claims[r.User] {
		if start := r.getEarliestStart(claim, r.worker); r.isAfterEnforcement(start) {
			r.require("P2", !claim.IsAccepted() || claim.RevocationCount > r.PreviousCount,
				"user %d: a stale KeyPackage was handed out %d µs after the enforcement of revocation %d",
				r.User, start-r.getEnforcementTime(), r.PreviousCount+1)
		}
	}
	for _, g := range r.groupsByUser[r.User] {
		leaves := g.leavesByUser[r.User]
		for index, leaf := range leaves {
			// A refresh for an earlier revocation uses no KeyPackage, and leaves the group pending.
			isEarlierRefresh := index > 0 && leaf.Cause != history.LeafChange_ADD &&
				!leaves[index-1].Removed && leaves[index-1].RevocationCount < leaf.RevocationCount
			if r.isStale(leaf) && !isEarlierRefresh {
				r.require("P2", !r.isAfterEnforcement(r.getEarliestAppend(g, leaf.Sequence, r.worker)),
					"user %d: a stale leaf entered group %d at sequence %d, after the enforcement", r.User, g.Group, leaf.Sequence)
			}
		}
	}
}

// checkLockout checks P6.
func (r *revocationChecker) checkLockout() {
	for _, attempt := range r.attempts[r.StolenDevice] {
		if r.isAfterEnforcement(attempt.Start) {
			r.require("P6", !attempt.IsAccepted(), "user %d: request %v %s of the stolen device, sent %d µs after the enforcement, was served",
				r.User, attempt.Operation, attempt.Name, attempt.Start-r.getEnforcementTime())
		}
	}
	for _, g := range r.groupsByUser[r.User] {
		for index, record := range g.Records {
			if attempts := g.attemptsByDigest[record.Digest]; len(attempts) > 0 && attempts[0].Device == r.StolenDevice {
				isEarlier := slices.ContainsFunc(attempts, func(a *history.Attempt) bool { return !r.isAfterEnforcement(a.Start) })
				r.require("P6", isEarlier, "user %d: sequence %d of group %d was sent by the stolen device after the enforcement", r.User, index+1, g.Group)
			}
		}
	}
	for _, push := range r.history.Pushes {
		if push.Device == r.StolenDevice {
			r.require("P6", !r.isAfterEnforcement(r.getEarliestAppend(r.groups[push.Group], push.Sequence, r.worker)),
				"user %d: sequence %d of group %d, appended after the enforcement, was pushed to the stolen device", r.User, push.Sequence, push.Group)
		}
	}
}

// checkOutcome checks the parts of P3 and P4 that concern the whole account.
func (r *revocationChecker) checkOutcome() {
	for _, sibling := range r.siblings {
		r.require("P4", sibling.StateDigest == r.siblings[0].StateDigest,
			"user %d: siblings %d and %d have different state digests", r.User, r.siblings[0].Index, sibling.Index)
	}
	r.require("P3", r.ExposedRevocationCount <= r.PreviousCount,
		"user %d: the stolen state derived a derivation epoch from after its revocation", r.User)
	r.require("P3", r.RevokedSiblingCount == 0, "user %d: %d siblings of the stolen device were revoked", r.User, r.RevokedSiblingCount)
	if r.Done == 0 {
		return
	}
	r.require("P3", r.FinallyDone, "user %d: the status was done and later was not", r.User)
	r.require("P3", r.hasDecryptedControl(), "user %d: the stolen state decrypted no control probe, so the verification is void", r.User)
}

// requireAll returns a function that checks conditions of P3 in g until one fails, and their conjunction.
func (r *revocationChecker) requireAll(g *group) (require func(holds bool, failure string), allHold *bool) {
	allHold = new(true)
	return func(holds bool, failure string) {
		*allHold = *allHold && r.require("P3", holds, "user %d, group %d: %s", r.User, g.Group, failure)
	}, allHold
}

// checkRefresh checks that done followed refresh, and that refresh locked the stolen state out of g (P3).
// refresh is nil if the user never had a stale leaf in g.
func (r *revocationChecker) checkRefresh(g *group, refresh *history.LeafChange, exposure *history.Exposure) bool {
	require, allHold := r.requireAll(g)
	commit := g.getRecord(refresh.GetSequence())
	require(r.Done == 0 || r.isEmptied(g) || r.getEarliestAppend(g, refresh.GetSequence(), r.worker) <= r.Done,
		"done was reported before the refresh")
	require(!exposure.GetHasEpoch() || commit != nil && exposure.HighestEpoch <= commit.Epoch,
		"the stolen state derived an epoch after the refresh")
	return *allHold
}

// checkProbe checks that every sibling, and not the stolen state, decrypts the probe of g (P3).
func (r *revocationChecker) checkProbe(g *group, refresh *history.LeafChange, exposure *history.Exposure) bool {
	if exposure == nil && !r.hasSurvivingDevice() {
		return false // The worker has no session that can read the log of another worker's group.
	}
	require, allHold := r.requireAll(g)
	require(g.getRecord(g.ProbeSequence) != nil, "no probe was accepted")
	require(exposure != nil, "the log was not handed to the stolen state")
	require(refresh == nil || exposure.GetHasEpoch(), "the stolen state holds no epoch of its stale leaf, so the verification is void")
	require(!slices.Contains(exposure.GetDecryptedSequences(), g.ProbeSequence), "the stolen state decrypted the probe")
	for _, sibling := range r.siblings {
		stream := r.streams[deviceGroup{sibling.Index, g.Group}]
		require(containsSequence(stream.GetRuns(), g.ProbeSequence), "a sibling did not decrypt the probe")
		require(g.hasConverged(stream), "a sibling holds another epoch authenticator")
	}
	return *allHold
}

func (r *revocationChecker) hasSurvivingDevice() bool {
	return slices.ContainsFunc(r.devicesByUser[r.User], func(device *history.Device) bool { return !r.stolenDevices[device.Index] })
}

// computeMaxAttemptCount returns the most distinct commits that siblings sent to one group
// between the report and done.
func (r *revocationChecker) computeMaxAttemptCount() (maximum int) {
	counts, seen := map[uint64]int{}, map[uint64]bool{}
	for _, device := range r.devicesByUser[r.User] {
		for _, a := range r.attempts[device.Index] {
			isInInterval := a.Start >= r.Reported && (r.Done == 0 || a.Start <= r.Done)
			if !r.stolenDevices[device.Index] && a.Operation == history.Attempt_COMMIT && isInInterval && !seen[a.Digest] {
				seen[a.Digest] = true
				counts[a.Group]++
				maximum = max(maximum, counts[a.Group])
			}
		}
	}
	return maximum
}
