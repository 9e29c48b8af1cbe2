//go:build faulttest

package revocation

import (
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/protocol/escrow"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultNoRepairAfterAddedUserHasLeft covers P7. The undo has nobody to remove, but must cause a repair.
func TestFaultNoRepairAfterAddedUserHasLeft(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasLeft bool) {
		c := startCluster(t, "")
		ama, yaw, mallory, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("mallory", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup("kofi", "yaw")
		yaw.syncAndClose(group)
		_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
		harness.RequireSuccess(t, "add mallory", err)
		harness.RequireSuccess(t, "join", mallory.SyncGroup(mallory.createContext(), group))
		err = mallory.copySecrets().commitWithDefect(group, "Welcome", []string{"yaw"}, []string{"yaw"})
		harness.RequireSuccess(t, "replace yaw's leaf", err)
		if hasLeft {
			harness.RequireSuccess(t, "leave", mallory.LeaveGroup(mallory.createContext(), group))
			harness.RequireSuccess(t, "sync", ama.SyncGroup(ama.createContext(), group))
			_, err = ama.UpdateLeaf(ama.createContext(), group)
			harness.RequireSuccess(t, "commit the leave", err)
		}

		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		_, err = c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
		harness.RequireSuccess(t, "undo", err)
		ama.sendMessage(group, "after the undo")
		yaw.openDevice()
		yaw.expectMessages(group, "after the undo")
	})
}

// TestFaultWrongDepositHidesAnEpoch covers P7. The service cannot check a member's deposit.
func TestFaultWrongDepositHidesAnEpoch(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasWrongDeposit bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		ama, yaw, mallory := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("mallory", "phone")
		group := ama.createGroup("yaw", "mallory")
		prepareEviction(yaw, group)
		ama.sendMessage(group, "evicts yaw")
		_, err := ama.UpdateLeaf(ama.createContext(), group)
		harness.RequireSuccess(t, "start an epoch", err)
		if hasWrongDeposit {
			client, query := mallory.copySecrets(), &korvelv1.Request_AwaitUnseal{AwaitUnseal: &korvelv1.AwaitUnsealRequest{}}
			response, err := client.sendRequest(&korvelv1.Request{GroupId: group[:], Body: query})
			harness.RequireSuccess(t, "list the recipients", err)
			recipients := response.GetUnseal().GetEscrowRecipients()
			deposit, err := escrow.EncryptDeposit(group[:], recipients.GetEpoch(), []byte("wrong keys"), recipients)
			harness.RequireSuccess(t, "encrypt", err)
			_, err = client.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_DepositEscrow{DepositEscrow: deposit}})
			harness.RequireSuccess(t, "deposit_escrow", err)
		}
		ama.sendMessage(group, "after the deposit")
		yaw.openDevice()
		yaw.expectMessages(group, "after the deposit")
	})
}
