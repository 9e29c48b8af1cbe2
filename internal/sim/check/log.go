package check

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type groupValue struct{ group, value uint64 }

// getDurabilityPromise returns the promise that covers the durability and order of records of kind.
func getDurabilityPromise(kind korvelv1.Record_Kind) string {
	if kind == korvelv1.Record_MESSAGE {
		return "P7"
	}
	return "P1"
}

// checkLog checks that the log survived (P1) and has exactly one commit for each epoch (P4).
func (c *checker) checkLog(g *group) {
	c.require("P1", g.Error == "", "group %d: log is unreadable after sequence %d: %s", g.Group, len(g.Records), g.Error)
	var epoch uint64
	for index, record := range g.Records {
		if record.Kind != korvelv1.Record_COMMIT {
			continue
		}
		if c.isViolated("P4", record.Epoch == epoch) {
			c.addViolation("P4", "group %d: commit at sequence %d is for epoch %d, expected %d", g.Group, index+1, record.Epoch, epoch)
		}
		epoch = record.Epoch + 1
	}
}

// checkAcknowledgements checks that each acknowledged write is in the final log at its sequence
// (P1, P7), and that no epoch, generation ID or derived leaf key served two writes (P4).
func (c *checker) checkAcknowledgements() {
	byEpoch, byGenerationID := map[groupValue]uint64{}, map[groupValue]uint64{}
	for _, a := range c.history.Attempts {
		isCommit := a.Operation == history.Attempt_COMMIT
		if isCommit && a.GenerationDigest != 0 && c.isViolated("P4", c.claimLeafKey(a)) {
			c.addViolation("P4", "group %d: device %d reused the leaf key of another commit in epoch %d", a.Group, a.Device, a.Epoch)
		}
		if !a.IsWrite() || !a.IsAccepted() {
			continue
		}
		kind := korvelv1.Record_MESSAGE
		if isCommit {
			kind = korvelv1.Record_COMMIT
			if c.isViolated("P4", loadOrStore(byEpoch, groupValue{a.Group, a.Epoch}, a.Digest) == a.Digest) {
				c.addViolation("P4", "group %d: two commits were accepted for epoch %d", a.Group, a.Epoch)
			}
		} else if a.GenerationDigest != 0 && c.isViolated("P4", loadOrStore(byGenerationID, groupValue{a.Group, a.GenerationDigest}, a.Digest) == a.Digest) {
			c.addViolation("P4", "group %d: message at sequence %d has the generation ID of another accepted message", a.Group, a.Sequence)
		}
		record, promise := c.groups[a.Group].getRecord(a.Sequence), getDurabilityPromise(kind)
		if c.isViolated(promise, record.GetKind() == kind && record.Digest == a.Digest) {
			c.addViolation(promise, "group %d: %v of device %d, acknowledged at sequence %d, is not in the final log", a.Group, kind, a.Device, a.Sequence)
		}
	}
}

// checkRefusals checks that a write whose every attempt was refused is not in the log (P5).
func (c *checker) checkRefusals() {
	mayBeApplied := func(a *history.Attempt) bool {
		return a.IsAccepted() || a.Code == korvelv1.Error_OUTCOME_UNKNOWN || c.devices[a.Device].GetKilled()
	}
	for _, log := range c.history.Logs {
		for index, record := range log.Records {
			attempts := c.groups[log.Group].attemptsByDigest[record.Digest]
			if len(attempts) > 0 && c.isViolated("P5", slices.ContainsFunc(attempts, mayBeApplied)) {
				c.addViolation("P5", "group %d: %v at sequence %d was refused with %v but applied", log.Group, record.Kind, index+1, attempts[0].Code)
			}
		}
	}
}

// checkQuorumLosses checks that no write was both first sent and accepted without a quorum (P5).
func (c *checker) checkQuorumLosses() {
	for _, fault := range c.common.Faults {
		startedEarlier := func(a *history.Attempt) bool { return a.Start <= fault.Interval.GetStart() }
		for _, a := range c.history.Attempts {
			if !a.IsWrite() || a.Start+a.Duration >= fault.Interval.GetEnd() || !slices.Contains(fault.GroupsWithoutQuorum, a.Group) {
				continue
			}
			if g := c.groups[a.Group]; g != nil && !slices.ContainsFunc(g.attemptsByDigest[a.Digest], startedEarlier) {
				c.require("P5", !a.IsAccepted(), "group %d: %v at sequence %d was accepted without a quorum", a.Group, a.Operation, a.Sequence)
			}
		}
	}
}

// checkObservations checks that all devices saw the final log's commit at each position (P1), one
// state for each epoch (P5), and each plaintext at one position, as its sender wrote it (P7).
func (c *checker) checkObservations() {
	plaintexts, positions := map[groupValue]uint64{}, map[groupValue]uint64{}
	for _, o := range c.history.Observations {
		if o.Kind == korvelv1.Record_PROPOSAL {
			continue
		}
		g, promise := c.groups[o.Group], getDurabilityPromise(o.Kind)
		record := g.getRecord(o.Sequence)
		isMessage := o.Kind == korvelv1.Record_MESSAGE
		// An abridged commit has no digest. Its authenticator, which depends on the complete commit, must equal
		// that of the devices that saw the digest, such as the author's.
		isSameCommit := record.GetDigest() == o.Digest || o.Digest == 0 && record.GetEpoch()+1 == o.Epoch
		switch {
		case c.isViolated(promise, record != nil && record.Kind == o.Kind && (isMessage || isSameCommit)):
			c.addViolation(promise, "group %d: device %d saw a %v at sequence %d that is not in the final log", o.Group, o.Device, o.Kind, o.Sequence)
		case !isMessage:
			if c.isViolated("P5", loadOrStore(g.authenticators, o.Epoch, o.Authenticator) == o.Authenticator) {
				c.addViolation("P5", "group %d: forked, device %d has a second authenticator for epoch %d", o.Group, o.Device, o.Epoch)
			}
		case loadOrStore(plaintexts, groupValue{o.Group, o.Sequence}, o.Digest) != o.Digest:
			c.addViolation("P7", "group %d: device %d has a second sender or plaintext for sequence %d", o.Group, o.Device, o.Sequence)
		case !o.IsShort && loadOrStore(positions, groupValue{o.Group, o.Digest}, o.Sequence) != o.Sequence:
			c.addViolation("P7", "group %d: one message is at sequences %d and %d", o.Group, positions[groupValue{o.Group, o.Digest}], o.Sequence)
		}
	}
}

// checkGenerations checks that no operation generation was reserved twice or used twice (P4).
func (c *checker) checkGenerations() {
	type ratchetKey struct {
		device  uint32
		ratchet uint64
		used    bool
	}
	ends := map[ratchetKey]uint32{}
	for _, r := range slices.SortedFunc(slices.Values(c.history.Generations), func(a, b *history.Generations) int { return cmp.Compare(a.First, b.First) }) {
		key := ratchetKey{r.Device, r.Ratchet, r.Used}
		if c.isViolated("P4", r.First >= ends[key]) {
			c.addViolation("P4", "device %d: operation generation %d occurs twice (used: %t)", r.Device, r.First, r.Used)
		}
		ends[key] = max(ends[key], r.First+r.Count)
	}
}
