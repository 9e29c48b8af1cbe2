package check

import (
	"testing"

	"korvel.example/korvel/internal/sim/history"
)

func TestRefreshBoundStopsOnlyWithoutQuorumOfAnInvolvedShard(t *testing.T) {
	const otherGroup = 8
	buildFault := func(kind string, nodes ...uint32) *history.Fault {
		return &history.Fault{Kind: kind, Nodes: nodes, Interval: &history.Interval{Start: 5 * second, End: 25 * second}}
	}
	type faults = []*history.Fault
	for name, test := range map[string]struct {
		faults faults
		// lateGroup is pending until done, at 70 s. The other group is finished after 1 s.
		lateGroup        uint64
		expectsViolation bool
	}{
		"no fault":                     {nil, testGroup, true},
		"account's shard":              {faults{buildFault("kill", 1, 2)}, testGroup, false},
		"late group's shard":           {faults{buildFault("pause", 4), buildFault("partition", 6)}, testGroup, false},
		"finished group's shard":       {faults{buildFault("kill", 4, 5)}, otherGroup, true},
		"a minority of every shard":    {faults{buildFault("partition", 1, 4, 7)}, testGroup, true},
		"limited bandwidth":            {faults{buildFault("limit_bandwidth", 1, 2, 3)}, testGroup, true},
		"link to a killed replica":     {faults{buildFault("partial_partition", 1), buildFault("kill", 2)}, testGroup, true},
		"link between the two running": {faults{buildFault("partial_partition", 1), buildFault("kill", 3)}, testGroup, false},
	} {
		h := buildValidHistory()
		h.Faults, h.Placements = test.faults, []*history.Placement{{NodeCount: 9, Shards: map[string]*history.Placement_Replicas{
			"account": {Nodes: []uint32{1, 2, 3}}, "first": {Nodes: []uint32{4, 5, 6}}, "second": {Nodes: []uint32{7, 8, 9}},
		}}}
		r := h.Revocations[0]
		r.Done, r.AccountShard, r.GroupShards = 70*second, "account", map[uint64]string{testGroup: "first", otherGroup: "second"}
		r.PendingLists = []*history.PendingList{{Time: second, PendingCount: 1, Groups: []uint64{test.lateGroup}}}
		if violations := checkHistory(t, h).Violations; len(violations) > 0 != test.expectsViolation {
			t.Errorf("%s: violations = %+v, expected some: %t", name, violations, test.expectsViolation)
		}
		// A shard without a quorum does not stop the clock of another shard's groups.
		r.PendingLists[0].PendingCount, r.PendingLists[0].Groups = 2, []uint64{testGroup, otherGroup}
		if violations := checkHistory(t, h).Violations; len(violations) > 0 != (name != "account's shard" && name != "link between the two running") {
			t.Errorf("%s, both groups late: violations = %+v, expected none only without the account's quorum", name, violations)
		}
	}
}
