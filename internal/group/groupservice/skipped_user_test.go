package groupservice

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestWelcomeCancelsTheEvictionOfASkippedUser(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		rebuilder, skipped := f.members[0], f.members[1]
		f.restoreGroup()
		f.syncMembers(rebuilder, rebuilder)
		f.resyncMember(rebuilder)
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		f.requireError(rebuilder, finish, korvelv1.Error_REBUILD_REQUIRED)
		f.commitProposals(rebuilder)
		f.requireProposalCount(rebuilder, 1)
		f.commitProposals(rebuilder, skipped.BuildRemove(), skipped.BuildAdd())
		f.requireProposalCount(rebuilder, 0)
		f.requireSuccess(rebuilder, finish)
	})
}

func TestDeviceLinkedAfterTheProposalOfAnEvictionGetsTheDeposit(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		repairer, skipped, tablet := f.members[0], f.members[1], generateDeviceKey()
		f.accounts.devices = []*korvelv1.Device{{Key: generateDeviceKey(), State: korvelv1.Device_ACTIVE}}
		f.requireSuccess(repairer, &korvelv1.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{skipped.User}})
		f.accounts.devices = append(f.accounts.devices, &korvelv1.Device{Key: tablet, State: korvelv1.Device_ACTIVE})
		f.commitServiceProposals(repairer)
		epoch := f.sendWithDeposit(repairer).Epoch
		f.rejoinGroup(skipped, 0)
		f.requireRelease(skipped, tablet, epoch, 0)
	})
}
