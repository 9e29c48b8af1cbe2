package check

import (
	"cmp"

	"korvel.example/korvel/internal/sim/history"
)

// A group that the stolen device left as its last member is not pending, because nobody could refresh the leaf.
// Instead, it must accept no message for as long as that leaf remains (P8).

func (r *revocationChecker) isEmptied(g *group) bool { return r.EmptiedGroups[g.Group] != 0 }

// checkEmptiedGroup takes a nil refresh if the leaf remains.
func (r *revocationChecker) checkEmptiedGroup(g *group, refresh *history.LeafChange) {
	messages := g.listMessages(r.EmptiedGroups[g.Group], cmp.Or(refresh.GetSequence(), uint64(len(g.Records))))
	r.require("P8", len(messages) == 0,
		"user %d: emptied group %d accepted messages %v while the stolen leaf remained", r.User, g.Group, messages)
}
