package group_test

import (
	"testing"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// addGroups creates count more groups in the store of g, each with index messages modulo 3.
func (g *testGroup) addGroups(count int) (ids []group.ID) {
	for index := range count {
		id, creator := group.ID{2, byte(index >> 8), byte(index)}, g.authority.NewMember("creator")
		admission := grouptest.Must(g.admitter.AdmitCreation(id, creator.User, creator.BuildCreation(id), 0))
		newMachine(0).Apply(g.store, encodeAdmission(id, admission))
		for generation := range index % 3 {
			newMachine(0).Apply(g.store, encodeMessage(id, "creator", generation, 0, 0))
		}
		ids = append(ids, id)
	}
	return ids
}

func (g *testGroup) runScan(t *testing.T, machine *group.Machine, afterRead func()) {
	for scan, hasMore := machine.StartCacheScan(), true; hasMore; hasMore = machine.FinishScanStep(scan) {
		if err := group.ReadSnapshot(g.store, scan.ReadGroups); err != nil {
			t.Fatal(err)
		}
		afterRead()
	}
}

func TestCacheScanAnswersEveryHeadQueryAsTheStoreDoes(t *testing.T) {
	g, machine := newTestGroup(3), newMachine(1<<20)
	g.applyAdmission(grouptest.Must(g.admitCommit(g.creator.BuildCommit(nil, mls.NewRemoveProposal(1)))))
	ids := append(g.addGroups(1100), g.id)
	g.runScan(t, machine, func() {})
	for _, id := range ids {
		var expected uint64
		_ = group.ReadSnapshot(g.store, func(v *group.View) error { expected = v.GetPosition(id).Head; return nil })
		query, head := startHeadQuery(machine, id, "creator")
		if query.HasMisses() || head.HeadSequence != expected || head.ReadableSequence != servicepb.UnlimitedSequence {
			t.Fatalf("group %x has head %+v with misses %t, expected head %d from the cache", id, head, query.HasMisses(), expected)
		}
	}
	if _, head := startHeadQuery(machine, g.id, "user1"); head.ReadableSequence != 0 {
		t.Errorf("the cache lets a removed member read to %d, expected 0", head.ReadableSequence)
	}
	if machine.StartCacheScan() != nil {
		t.Error("a complete cache is scanned again")
	}
	machine.ResetCaches()
	if machine.StartCacheScan() == nil {
		t.Error("an emptied cache is not scanned again")
	}
}

func TestCacheScanNeverCachesOutdatedState(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		g, machine := newTestGroup(3), newMachine(1<<20)
		g.runScan(t, machine, func() {
			replacement := g.creator.BuildCommit(nil, mls.NewRemoveProposal(1), g.authority.NewMember("joiner").BuildAdd())
			machine.Apply(g.store, encodeAdmission(g.id, grouptest.Must(g.admitCommit(replacement))))
			if isEvicted {
				machine.ResetCaches()
			}
		})
		err := machine.Apply(g.store, encodeMessage(g.id, "user1", 0, 0, 2)).(*group.Result).Err
		if korvelv1.GetErrorCode(err) != korvelv1.Error_NOT_MEMBER {
			t.Errorf("isEvicted=%t: the removed member's message got error %v, expected NOT_MEMBER", isEvicted, err)
		}
	}
}

func TestCacheScanEndsWhenTheCacheIsFull(t *testing.T) {
	g, stepCount := newTestGroup(2), 0
	g.addGroups(1100)
	g.runScan(t, newMachine(4<<10), func() { stepCount++ })
	if stepCount != 1 {
		t.Errorf("the scan took %d steps, expected 1", stepCount)
	}
}
