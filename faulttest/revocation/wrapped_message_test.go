//go:build faulttest

package revocation

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// proposeRandomLeaf gives the user's leaf a key that no sibling can derive, in a commit of committer.
func (s *stolenDevice) proposeRandomLeaf(id device.GroupID, committer *application) {
	result, err := s.Groups[id].Group.ProposeUpdate(mls.LeafOptions{}, mls.ProposalOptions{})
	harness.RequireSuccess(s.t, "create the Update", err)
	request := &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_ProposeUpdate{
		ProposeUpdate: &korvelv1.ProposeUpdateRequest{Proposal: result.Message.Marshal(), AfterSequence: s.Groups[id].Sequence},
	}}
	response, err := s.sendRequest(request)
	harness.RequireSuccess(s.t, "propose_update", err)
	var update sync.WaitGroup
	update.Go(func() {
		_, err := committer.UpdateLeaf(committer.createContext(), id)
		harness.ExpectSuccess(s.t, "update the committer's leaf", err)
	})
	defer update.Wait()
	for ; len(response.GetCommit().GetConflict().GetRecords()) == 0; time.Sleep(10 * time.Millisecond) {
		response, err = s.sendRequest(request)
		harness.RequireSuccess(s.t, "propose_update", err)
	}
	if commit := response.GetCommit().GetConflict().GetRecords()[0]; len(commit.Proposals) != 1 {
		s.t.Fatalf("record %d has %d proposals, expected the Update", commit.Sequence, len(commit.Proposals))
	}
}

// sendDuringCommits sends text while committer updates its leaf, which lets a sealed group wrap the message.
func (a *application) sendDuringCommits(group device.GroupID, text string, committer *application) {
	ctx, cancel := context.WithCancel(committer.createContext())
	var updates sync.WaitGroup
	defer updates.Wait()
	defer cancel()
	updates.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(500 * time.Millisecond)
			_, _ = committer.UpdateLeaf(ctx, group)
		}
	})
	a.sendMessage(group, text)
}

// TestFaultWrappedMessageSkipsTheOwnerOfAHijackedLeaf covers P7. In the control, the thief proposes nothing.
func TestFaultWrappedMessageSkipsTheOwnerOfAHijackedLeaf(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, yaw, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup("kofi", "yaw")
		phone.syncAndClose(group)
		for _, member := range []*application{laptop, yaw} {
			harness.RequireSuccess(t, "join", member.SyncGroup(member.createContext(), group))
		}
		stolen := laptop.copySecrets()
		laptop.closeDevice()
		if hasTrigger {
			stolen.proposeRandomLeaf(group, yaw)
		}

		c.revokeAsAdministrator(laptop)
		ama.sendDuringCommits(group, "after the seal", yaw)
		phone.openDevice()
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		ama.sendMessage(group, "after done")
		harness.RequireSuccess(t, "receive", phone.waitForMessage(group, "after done"))
		phone.expectMessages(group, "after the seal")
	})
}

// The stolen laptop approves the phone's link with a false init secret, which the phone cannot verify. The phone reports
// that it holds the leaf, and cannot follow the next commit. In the control the transfer is right.
func TestFaultWrappedMessageSkipsADeviceThatTheThiefHasLinked(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, yaw, laptop := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("kofi", "laptop")
		group := ama.createGroup("kofi", "yaw")
		for _, member := range []*application{laptop, yaw} {
			harness.RequireSuccess(t, "join", member.SyncGroup(member.createContext(), group))
		}
		stolen := laptop.copySecrets()
		laptop.closeDevice()
		held := stolen.Groups[group]
		secrets := held.Group.ExportSecrets()
		if hasTrigger {
			secrets.InitSecret = generateBytes(len(secrets.InitSecret))
		}
		state, err := mls.ImportGroup(stolen.Config, held.Group.Context(), held.Group.Tree(), secrets)
		harness.RequireSuccess(t, "build the transferred state", err)
		transfer := stolen.Keyring.BeginTransfer()
		cursor, _ := (&storepb.TransferredGroup{Sequence: held.Sequence}).MarshalVT()
		transfer.AddGroup(state, cursor)
		phone := c.createApplication("kofi", "phone")
		harness.RequireSuccess(t, "link", phone.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
			link, err := device.BeginLink(ctx, config)
			harness.RequireSuccess(t, "BeginLink", err)
			stolen.approveLink(transfer)
			return link.Wait(ctx)
		}))
		phone.syncAndClose(group)

		c.revokeAsAdministrator(laptop)
		ama.sendDuringCommits(group, "after the seal", yaw)
		phone.openDevice()
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		ama.sendMessage(group, "after done")
		harness.RequireSuccess(t, "receive", phone.waitForMessage(group, "after done"))
		phone.expectMessages(group, "after the seal")
	})
}
