//go:build faulttest

package revocation

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/console"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P7, H12: the console's "Undo all" also covers a group whose added user is already out, so that a repair follows there.
// The control runs "korvel admin undo --all" instead.
func TestFaultConsoleUndoAllOmitsRepair(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesConsole bool) {
		c := startCluster(t, "")
		ama, yaw, mallory, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("mallory", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group, otherGroup := ama.createGroup("kofi", "yaw"), ama.createGroup("kofi")
		yaw.syncAndClose(group)
		_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
		harness.RequireSuccess(t, "add mallory", err)
		_, err = laptop.AddMembers(laptop.createContext(), otherGroup, "mallory")
		harness.RequireSuccess(t, "add mallory", err)
		harness.RequireSuccess(t, "sync", mallory.SyncGroup(mallory.createContext(), group))
		stolen := mallory.copySecrets()
		laptop.closeDevice()
		mallory.closeDevice()
		harness.RequireSuccess(t, "replace yaw's leaf", stolen.commitWithDefect(group, "Welcome", []string{"yaw"}, []string{"yaw"}))
		_, err = ama.RemoveMembers(ama.createContext(), group, "mallory")
		harness.RequireSuccess(t, "remove mallory", err)

		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		if usesConsole {
			page := console.OpenUserPage(t, c.tls, c.buildPath("config/node-1/node.toml"), c.provider.SignToken("admin", ""), "kofi")
			page.WaitForText("#revocations", "Review and undo")
			page.ClickElement("#revocations a")
			page.WaitForText("#changes", "Can still read")
			page.EvaluateScript(`String(document.getElementById("since-date").focus())`)
			page.PressKeys(time.Now().AddDate(0, 0, -1).Format("01022006"))
			page.WaitForText("#since-note", fmt.Sprint(time.Now().AddDate(0, 0, -1).Year()))
			page.ClickElement("#undo-all:enabled")
			page.ClickElement("#confirm")
			page.WaitForText("#changes", "Undone")
		} else {
			_, err = c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "24h")
			harness.RequireSuccess(t, "undo", err)
		}
		ama.sendMessage(group, "after the undo")
		yaw.openDevice()
		yaw.expectMessages(group, "after the undo")
	})
}
