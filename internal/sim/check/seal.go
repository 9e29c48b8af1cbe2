package check

import (
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

// findSealTime returns when a client first heard that g is sealed or finished, or zero.
func (r *revocationChecker) findSealTime(g *group) int64 {
	for _, list := range r.PendingLists {
		if r.Sealed != 0 && list.Time >= r.Sealed {
			break
		} else if containsSorted(list.SealedGroups, g.Group) || !containsSorted(list.Groups, g.Group) {
			return list.Time
		}
	}
	return r.Sealed
}

// checkSeal checks that the stolen state decrypts no message that g stored after it was reported as
// sealed (P8).
func (r *revocationChecker) checkSeal(g *group, exposure *history.Exposure) {
	sealTime := r.findSealTime(g)
	if sealTime == 0 || exposure == nil {
		return
	}
	for _, sequence := range slices.Backward(g.messageSequences) {
		appendTime := r.getEarliestAppend(g, sequence, r.worker)
		if appendTime <= sealTime {
			return
		}
		if r.isViolated("P8", !containsSorted(exposure.DecryptedSequences, sequence)) {
			r.addViolation("P8", "user %d, group %d: the stolen state decrypts sequence %d, which was stored %d µs after the seal",
				r.User, g.Group, sequence, appendTime-sealTime)
		}
	}
}

// countExposedMessages counts the messages of other devices that the stolen state decrypts and whose
// last transmission ended after the report. This is a measurement, so it takes the workers' clocks as equal.
func (r *revocationChecker) countExposedMessages(g *group, exposure *history.Exposure) (count int) {
	isAfterReport := func(a *history.Attempt) bool { return a.Device != r.StolenDevice && a.Start+a.Duration > r.Reported }
	for _, sequence := range exposure.GetDecryptedSequences() {
		if slices.ContainsFunc(g.attemptsByDigest[g.getRecord(sequence).GetDigest()], isAfterReport) {
			count++
		}
	}
	return count
}
