package check

import (
	"slices"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checkMemberChanges checks that each acknowledged Add and Remove is in the final log at its sequence, whoever has
// committed it, and that the caller and all events name the same author (P1).
func (c *checker) checkMemberChanges() {
	type changeKey struct{ group, sequence, userDigest uint64 }
	authors := map[changeKey]uint64{}
	for _, o := range c.history.Observations {
		if o.Kind != korvelv1.Record_PROPOSAL {
			continue
		}
		if c.isViolated("P1", loadOrStore(authors, changeKey{o.Group, o.Sequence, o.Digest}, o.Author) == o.Author) {
			c.addViolation("P1", "group %d: device %d has a second author for a change at sequence %d", o.Group, o.Device, o.Sequence)
		}
		if g := c.groups[o.Group]; o.IsCall && c.isViolated("P1", g != nil && g.hasChange(o)) {
			c.addViolation("P1", "group %d: the change of user %d by device %d, acknowledged at sequence %d, is not in the final log",
				o.Group, o.User, o.Device, o.Sequence)
		}
	}
}

func (g *group) hasChange(call *history.Observation) bool {
	return slices.ContainsFunc(g.leavesByUser[call.User], func(leaf *history.LeafChange) bool {
		return leaf.Sequence == call.Sequence && leaf.Removed == call.IsRemoval
	})
}
