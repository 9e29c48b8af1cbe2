package engine_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"

	clusternode "korvel.example/korvel/internal/cluster"
)

// The new device compares the incarnation of a group with that of its link's credential, which an account shard issues.
func TestLinkDropsAnInventedRemovalAfterARestoreOfOnlyTheGroupShard(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
	h.requireNoError(err)
	defer h.Close()
	laptop, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, laptop)
	h.requireNoError(h.Cluster.RunAsOperator(h.ctx, func(client *clusternode.Node) error {
		fence := &ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(shard.CauseUnsafeRecovery)}}
		_, err := ledger.Control.Call(h.ctx, client.Router(), client.Router().Layout().LocateKey(shard.KindGroup, group[:]), fence)
		return err
	}))
	h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))
	h.requireDelivery(group, colleague, laptop)
	position, err := laptop.Send(h.ctx, group, nil)
	if err != nil || korvelv1.GetIncarnation(position.Sequence) == 0 {
		t.Fatalf("Send returned %+v and error %v, expected a sequence after the restore", position, err)
	}

	thief := h.stealDevice(laptop, group)
	forged := &storepb.TransferredGroup{Sequence: position.Sequence, SeenRemovals: map[string]uint64{colleague.User(): 2}}
	cursor, err := forged.MarshalVT()
	h.requireNoError(err)
	transfer := thief.Keyring.BeginTransfer()
	transfer.AddGroup(thief.Groups[group].Group, cursor)
	phone := thief.approveNewDevice(thief.Inner, transfer)
	if count, _ := h.measureStore(h.createStoreBackup(phone), "removal/"); count != 0 {
		t.Errorf("the store has %d removals to repeat after a restore, expected none", count)
	}
}

// The new device drops a removal that a restore before the link has lost, so the approver must repeat it (P9).
func TestApproveLinkRepeatsALostRemoval(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
	h.requireNoError(err)
	defer h.Close()
	p := h.startProxy()
	owner, member, directory := h.enrolUser(p.configureDevice), h.enrolUser(), t.TempDir()
	group := h.createGroup(owner, member)
	h.requireNoError(member.Close())
	h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
	h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()))
	owner.Disconnect()
	h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory, (*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive))
	h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{Policy: restore.TrustNewestCopy}))
	isMemberListed := func() bool {
		h.requireNoError(owner.SyncGroup(h.ctx, group))
		members, err := owner.ListMembers(group)
		h.requireNoError(err)
		return slices.Contains(members, member.User())
	}

	// The proxy disables the repetition in the background, as a crash after the restore's record would.
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if query := request.GetLeaseRepair(); len(query.GetSeenRemovals()) > 0 {
			query.SeenRemovals = map[string]uint64{"unknown": 2}
		}
	}))
	owner.Connect()
	h.waitUntil("the restore has reversed the removal", isMemberListed)
	owner = h.reopenDevice(owner, owner.Config.Store)
	if !isMemberListed() {
		t.Fatal("the removal was repeated before ApproveLink, expected it to be lost")
	}
	h.linkDevice(owner)
	if isMemberListed() {
		t.Error("the removed user is a member after ApproveLink")
	}
}
