package scheduler

import (
	"testing"
	"time"
)

func TestOutdatedDeviceYieldsTheRepairOfALargeGroup(t *testing.T) {
	now := time.Now()
	outdated := RepairClaim{User: "outdated", DeviceKey: []byte{1}, MemberCount: maxReplacedMembers + 1, IsOutdated: true}
	current := RepairClaim{User: "current", DeviceKey: []byte{2}, MemberCount: outdated.MemberCount}
	var contested, uncontested Scheduler
	if contested.AcquireRepair(outdated, now) || !contested.AcquireRepair(current, now) || contested.AcquireRepair(outdated, now.Add(outdatedClaimDelay)) {
		t.Error("the lease did not go to the device that can commit recovery entries")
	}
	if uncontested.AcquireRepair(outdated, now) || uncontested.IsIdle(now) || !uncontested.AcquireRepair(outdated, now.Add(outdatedClaimDelay)) {
		t.Errorf("the outdated device did not get the lease exactly after %v", outdatedClaimDelay)
	}
}
