package runner

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
)

func TestVerificationSkipsOnlyGroupsThatCannotLackARecord(t *testing.T) {
	loaded, err := workload.Load("../../../workloads/smoke.toml")
	if err != nil {
		t.Fatal(err)
	}
	loaded.Traffic.MessagesPerSecond = 20
	w := &worker{Options: Options{Workload: loaded, DerivesPopulation: true}, plan: plan.New(loaded)}
	w.devices = make([]*simulatedDevice, w.plan.DeviceCount) // Other workers run every operation.
	organization, d := w.plan.Organizations[0], &simulatedDevice{worker: w}
	w.plan.BuildGroups(organization)
	w.runTraffic(t.Context(), organization, w.startedAt)

	isTouched, hasCommit, sequence := map[int]bool{}, map[int]bool{}, uint64(0)
	for operation := range w.plan.GenerateTraffic(organization) {
		group := uint64(operation.Group)
		isTouched[operation.Group] = true
		if operation.Kind != plan.OperationSend {
			hasCommit[operation.Group] = hasCommit[operation.Group] || operation.Kind != plan.OperationReconnect
			continue
		}
		if !d.mayLackRecord(group) {
			t.Fatalf("group %d counts as complete before its last message", group)
		}
		sequence++
		d.RecordEvent(observe.Event{Kind: engine.EventMessage, Group: group, Sequence: sequence})
	}
	untouchedCounts := map[bool]int{}
	for _, group := range organization.Groups {
		isAudited, hasRevokedMember := w.isAudited(uint64(group.ID)), w.hasRevokedMember(&group)
		if actual, expected := d.mayLackRecord(uint64(group.ID)), hasRevokedMember || hasCommit[group.ID]; actual != expected {
			t.Errorf("mayLackRecord(%d) = %t after all planned messages, expected %t", group.ID, actual, expected)
		}
		if !isTouched[group.ID] && !hasRevokedMember {
			untouchedCounts[isAudited]++
		} else if !isAudited {
			t.Errorf("group %d can change but is not audited", group.ID)
		}
	}
	if untouchedCounts[true] == 0 || untouchedCounts[true] > untouchedCounts[false] {
		t.Errorf("untouched groups by whether they are audited = %v, expected a small sample", untouchedCounts)
	}
	if !w.isAudited(firstStaleAddGroup) || !d.mayLackRecord(firstStaleAddGroup) {
		t.Error("a group outside the plan is skipped")
	}
}
