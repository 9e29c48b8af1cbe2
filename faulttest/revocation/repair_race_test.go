//go:build faulttest

package revocation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestFaultNoRepairAfterUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, yaw, mallory, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("mallory", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup("kofi", "yaw")
		yaw.syncAndClose(group)
		_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
		harness.RequireSuccess(t, "add mallory", err)
		committer := map[bool]*application{true: mallory, false: laptop}[hasTrigger]
		harness.RequireSuccess(t, "sync", committer.SyncGroup(committer.createContext(), group))
		stolen := committer.copySecrets()
		laptop.closeDevice()
		mallory.closeDevice()
		harness.RequireSuccess(t, "replace yaw's leaf", stolen.commitWithDefect(group, "Welcome", []string{"yaw"}, []string{"yaw"}))

		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		output, err := c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
		harness.RequireSuccess(t, "undo", err)
		t.Log(output)
		ama.sendMessage(group, "after the undo")
		yaw.openDevice()
		yaw.expectMessages(group, "after the undo")
	})
}

func TestFaultPendingAddOfReplacementBlocksCommits(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, mallory, trudy := c.enrolUser("ama", "phone"), c.enrolUser("mallory", "phone"), c.enrolUser("trudy", "phone")
		yaw := c.enrolUser("yaw", "phone")
		group := ama.createGroup("mallory", "yaw")
		yaw.syncAndClose(group)
		harness.RequireSuccess(t, "join", mallory.SyncGroup(mallory.createContext(), group))
		stolen, outsider := mallory.copySecrets(), trudy.copySecrets()
		mallory.closeDevice()
		_, err := ama.UpdateLeaf(ama.createContext(), group)
		harness.RequireSuccess(t, "UpdateLeaf", err)

		keyPackage := outsider.createKeyPackages(1)[0]
		if hasTrigger {
			generation := virtualclient.Generation{EpochID: outsider.Keyring.Epochs()[0].ID(), Number: 900}
			batch, err := outsider.Keyring.CreateReplacement(generation, mls.NewLifetime(time.Now(), mls.DefaultLifetime))
			harness.RequireSuccess(t, "CreateReplacement", err)
			keyPackage = batch.KeyPackages[0]
		}
		state := stolen.Groups[group].Group
		result, err := state.Commit(mls.CommitOptions{OmitPath: true, Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}})
		harness.RequireSuccess(t, "create the commit", err)
		ctx, cancel := context.WithTimeout(context.Background(), 3*callTimeout)
		defer cancel()
		edit := &korvelv1.MembershipEdit{Nonce: generateBytes(16), GroupId: group[:], BaseEpoch: state.Epoch() + 1, KeyPackageRefs: [][]byte{keyPackage.Ref()}}
		request := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), AfterSequence: stolen.Groups[group].Sequence + 1, RoundTripMs: 1}
		request.PendingChange, err = pendingchange.Sign(state, &korvelv1.ChangeContent{Author: "mallory", Kind: &korvelv1.ChangeContent_Edit{Edit: edit}})
		harness.RequireSuccess(t, "sign", err)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = stolen.session.Call(ctx, &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: request}})
			}
		}()
		time.Sleep(time.Second)
		start := time.Now()
		_, err = ama.RemoveMembers(ama.createContext(), group, "yaw")
		harness.ExpectSuccess(t, fmt.Sprint("RemoveMembers(yaw) after ", time.Since(start)), err)
	})
}

func TestFaultDeviceLinkedDuringSkippedEvictionGetsNoDeposit(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, yaw := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone")
		group := ama.createGroup("yaw")
		harness.RequireSuccess(t, "join", yaw.SyncGroup(yaw.createContext(), group))
		var tablet *application
		if !hasTrigger {
			tablet = yaw.linkDevice("tablet")
		}
		repairer := ama.copySecrets()
		ama.closeDevice()
		request := &korvelv1.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{"yaw"}}
		_, err := repairer.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
		if harness.RequireSuccess(t, "lease_repair", err); hasTrigger {
			tablet = yaw.linkDevice("tablet")
		}
		yaw.syncAndClose(group)
		tablet.syncAndClose(group)
		ama.openDevice()
		time.Sleep(2 * time.Second)
		ama.sendMessage(group, "after the link")
		for _, returning := range []*application{yaw, tablet} {
			returning.openDevice()
			returning.expectMessages(group, "after the link")
		}
	})
}
