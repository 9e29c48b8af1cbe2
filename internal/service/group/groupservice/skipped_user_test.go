package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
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

// proposeRepairEviction gives the second member the active devices of deviceKeys, and has a repair skip that user.
func (f *fixture) proposeRepairEviction(deviceKeys ...[]byte) (repairer, skipped *grouptest.Member) {
	for _, key := range deviceKeys {
		f.accounts.devices = append(f.accounts.devices, &korvelv1.Device{Key: key, State: korvelv1.Device_ACTIVE})
	}
	f.requireSuccess(f.members[0], &korvelv1.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{f.members[1].User}})
	return f.members[0], f.members[1]
}

func TestApprovedDeviceGetsDepositsUntilTheNextRevocation(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone, watch, tablet := generateDeviceKey(), generateDeviceKey(), generateDeviceKey()
		repairer, skipped := f.proposeRepairEviction(phone)
		f.accounts.approvedKeys = [][]byte{tablet}
		f.commitServiceProposals(repairer)
		evictionEpoch := f.sendWithDeposit(repairer).Epoch
		f.sealMember(skipped, 0, phone, watch)
		f.commitProposals(repairer)
		linkEpoch := f.sendWithDeposit(repairer).Epoch
		f.sealMember(skipped, 1, phone)
		f.requireSendResult(repairer, korvelv1.Error_GROUP_SEALED)
		f.commitProposals(repairer)
		revocationEpoch := f.sendWithDeposit(repairer).Epoch
		f.rejoinGroup(skipped, 1)
		f.requireRelease(skipped, tablet, evictionEpoch, 0)
		f.requireRelease(skipped, tablet, linkEpoch, 0)
		f.requireRelease(skipped, watch, linkEpoch, 0)
		f.requireRelease(skipped, tablet, revocationEpoch, korvelv1.Error_NOT_FOUND)
	})
}

func TestDeviceRevokedDuringTheCommitOfAnEvictionGetsNoDeposit(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone, laptop := generateDeviceKey(), generateDeviceKey()
		repairer, skipped := f.proposeRepairEviction(phone, laptop)
		f.accounts.onListDevices = func() { f.sealMember(skipped, 1, phone) }
		f.commitServiceProposals(repairer)
		epoch := f.sendWithDeposit(repairer).Epoch
		f.rejoinGroup(skipped, 1)
		f.requireRelease(skipped, phone, epoch, 0)
		f.requireRelease(skipped, laptop, epoch, korvelv1.Error_NOT_FOUND)
	})
}
