package check

import (
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

// checkStreams checks what applications received (P7) and the state that devices reached (P4).
func (c *checker) checkStreams() {
	for _, stream := range c.history.Streams {
		c.checkRuns(stream)
		c.checkGaps(stream)
		if stream.StalledSequence != 0 {
			c.addViolation("P7", "group %d: connected device %d did not get the message at sequence %d without a sync",
				stream.Group, stream.Device, stream.StalledSequence)
		}
	}
	for _, device := range c.common.Devices {
		if !device.Drained {
			continue
		}
		for _, g := range c.groupsByUser[device.User] {
			stream := c.streams[deviceGroup{device.Index, g.Group}]
			c.checkCompleteness(device, g, stream)
			if g.isMember(device.User) && c.isViolated("P4", g.hasConverged(stream)) {
				c.addViolation("P4", "group %d: device %d did not converge: sequence %d of %d, epoch %d, authenticator %x, expected %x",
					g.Group, device.Index, stream.GetSequence(), len(g.Records), stream.GetEpoch(), stream.GetAuthenticator(), g.authenticators[stream.GetEpoch()])
			}
		}
	}
}

// checkRuns checks order and at-most-once delivery. Sequences increase within a run and each is a
// message of the log (checkObservations), so equal counts mean that the run skipped none.
func (c *checker) checkRuns(stream *history.Stream) {
	var previous uint64
	g := c.groups[stream.Group]
	for _, run := range stream.Runs {
		c.CheckedCounts["P7"] += run.Count
		if run.First <= previous {
			c.addViolation("P7", "group %d: device %d received sequence %d after %d", stream.Group, stream.Device, run.First, previous)
		}
		if expected := uint64(len(g.listMessages(run.First, run.Last))); run.Count != expected {
			c.addViolation("P7", "group %d: device %d received %d of the %d messages from sequence %d to %d, and no gap",
				stream.Group, stream.Device, run.Count, expected, run.First, run.Last)
		}
		previous = run.Last
	}
}

func containsSequence(spans []*history.Span, sequence uint64) bool {
	return slices.ContainsFunc(spans, func(span *history.Span) bool { return span.First <= sequence && sequence <= span.Last })
}

// checkCompleteness checks that each message at a log position where the user was a member was
// delivered or reported as a gap.
func (c *checker) checkCompleteness(device *history.Device, g *group, stream *history.Stream) {
	for _, membership := range g.listMemberships(device.User) {
		for _, sequence := range g.listMessages(membership.First, membership.Last) {
			if !containsSequence(stream.GetRuns(), sequence) && !containsSequence(stream.GetGaps(), sequence) {
				c.addViolation("P7", "group %d: device %d got neither the message at sequence %d nor a gap (member from %d to %d)",
					g.Group, device.Index, sequence, membership.First, membership.Last)
				return
			}
		}
	}
}

// hasConverged reports whether stream's final state is past the last message, in the epoch that the
// log has at its cursor, with the authenticator that other devices have for that epoch.
func (g *group) hasConverged(stream *history.Stream) bool {
	cursor := stream.GetSequence()
	if g.getRecord(cursor) == nil || len(g.listMessages(cursor+1, uint64(len(g.Records)))) > 0 {
		return false
	}
	commitCount, _ := slices.BinarySearch(g.commitSequences, cursor+1)
	return stream.Epoch == uint64(commitCount) && loadOrStore(g.authenticators, stream.Epoch, stream.Authenticator) == stream.Authenticator
}
