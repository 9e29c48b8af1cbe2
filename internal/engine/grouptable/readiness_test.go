package grouptable

import (
	"testing"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/outergroup"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOnlyAnActiveGroupWithACurrentLeafIsUsable(t *testing.T) {
	table := New(Config{}, Dependencies{Groups: &outergroup.Pool{}})
	g := table.GetOrAdd(api.GroupID{})
	g.HandleEvent(groupstate.MembershipChanged{Membership: &korvelv1.Membership{State: korvelv1.Membership_MEMBER}})
	for _, isActive := range []bool{false, true} {
		for leafCount := range uint64(2) {
			progress := groupstate.Progress{RevocationCount: leafCount}
			if isActive {
				progress.Join(1, 1, 0)
			}
			g.HandleEvent(groupstate.ProgressStored{Progress: progress})
			if actual, expected := table.AreLeavesUsable(1), isActive && leafCount == 1; actual != expected {
				t.Errorf("AreLeavesUsable(1) is %t at %+v, expected %t", actual, progress, expected)
			}
		}
	}
}
