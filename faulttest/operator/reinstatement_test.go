//go:build faulttest

package operator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func formatTheftTime() string {
	time.Sleep(20 * time.Millisecond)
	defer time.Sleep(20 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

func (a *application) sendWhenMember(group device.GroupID, text string) {
	a.t.Helper()
	harness.RequireSuccess(a.t, fmt.Sprint(a, " sends ", text), retryCall(callTimeout, func() error {
		_, err := a.Send(a.createContext(), group, []byte(text))
		return err
	}))
}

// A user whom the thief added empties the group and restores it with an undo of her own. The trace of the stolen
// device then omits all that she does, so undo --all leaves the user whom she adds (H10, H12).
func TestFaultUndoAllMissesUsersAddedAfterAReinstatement(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasReinstatement bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		mallory, trudy := c.enrolUser("mallory", "phone"), c.enrolUser("trudy", "phone")
		spare := mallory.linkDevice("spare")
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		spare.expectEvent(s.group, device.EventJoined)
		if hasReinstatement {
			start := time.Now().Add(-time.Second)
			spare.removeMembers(s.group, "kofi", s.colleague.User())
			harness.RequireSuccess(t, "leave", spare.LeaveGroup(spare.createContext(), s.group))
			harness.RequireSuccess(t, "revoke the spare", mallory.revokeDevice(spare.ID()))
			_, err := mallory.UndoAllMembershipChanges(mallory.createContext(), spare.ID(), start)
			harness.RequireSuccess(t, "undo of mallory", err)
		}
		for _, a := range []*application{mallory, s.phone, s.colleague} {
			a.sendWhenMember(s.group, "from "+a.String())
		}
		mallory.addMembers(s.group, "trudy")
		harness.RequireSuccess(t, "revoke the laptop", s.phone.revokeDevice(s.laptop.ID()))
		output := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since)
		s.colleague.sendMessages(s.group, "after the undo")
		s.phone.expectMessage(s.group, "after the undo")
		time.Sleep(2 * time.Second)
		for _, a := range []*application{mallory, trudy} {
			if slices.Contains(a.listMessages(s.group), "after the undo") {
				t.Errorf("%s decrypted a message sent after undo --all, which printed:\n%s", a, output)
			}
		}
	})
}
