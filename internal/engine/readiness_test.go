package engine

import (
	"testing"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupstate"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOnlyAnActiveGroupWithACurrentLeafIsUsable(t *testing.T) {
	d := &Device{groups: map[api.GroupID]*group{}}
	g := d.getOrAddGroup(api.GroupID{})
	g.HandleEvent(groupstate.MembershipChanged{Membership: &korvelv1.Membership{State: korvelv1.Membership_MEMBER}})
	for _, isActive := range []bool{false, true} {
		for leafCount := range uint64(2) {
			progress := groupstate.Progress{RevocationCount: leafCount}
			if isActive {
				progress.Join(1, 1, 0)
			}
			g.HandleEvent(groupstate.ProgressStored{Progress: progress})
			if actual, expected := d.areLeavesUsable(1), isActive && leafCount == 1; actual != expected {
				t.Errorf("AreGroupsUsable(1) is %t at %+v, expected %t", actual, progress, expected)
			}
		}
	}
}
