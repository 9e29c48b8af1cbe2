package groupservice

import (
	"math"
	"testing"
	"time"

	"korvel.example/korvel/internal/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) requireRepairLease(member *grouptest.Member, expected bool) {
	f.Helper()
	if response := f.submitRequest(member, &korvelv1.LeaseRepairRequest{AfterSequence: math.MaxUint64}); response.GetRepairLease() == nil || response.GetRepairLease().Granted != expected {
		f.Fatalf("response to %s is %v, expected granted to be %t", member.User, response, expected)
	}
}

func TestRepairLeaseHasOneHolderAndIsNotRenewed(t *testing.T) {
	const firstTermLimit = 4 * time.Second
	runWithGroup(t, 3, func(f *fixture) {
		idle, second, third := f.members[0], f.members[1], f.members[2]
		f.requireRepairLease(idle, true)
		f.requireSuccess(second, &korvelv1.LeaseRepairRequest{Release: true})
		for range 2 {
			f.requireRepairLease(second, false)
			time.Sleep(firstTermLimit / 2)
			f.requireRepairLease(idle, true)
		}
		f.requireRepairLease(second, true)
		time.Sleep(firstTermLimit)
		f.requireRepairLease(third, false)
		f.requireSuccess(second, &korvelv1.LeaseRepairRequest{Release: true})
		f.requireRepairLease(third, true)
	})
}

func TestRepairLeaseIsRefusedAfterAJoinOrARemoval(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		if lease := f.submitRequest(f.members[1], &korvelv1.LeaseRepairRequest{AfterSequence: 1}).GetRepairLease(); lease.GetGranted() || lease.GetLatestJoinSequence() != 2 {
			f.Fatalf("lease is %v, expected a refusal that names the join at sequence 2", lease)
		}
		f.commitProposals(f.members[0], f.members[2].BuildRemove())
		f.requireError(f.members[2], &korvelv1.LeaseRepairRequest{AfterSequence: math.MaxUint64}, korvelv1.Error_NOT_MEMBER)
		f.requireRepairLease(f.members[0], true)
	})
}
