//go:build faulttest

package operator

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/device"
)

// P9. No ledger has the removal, so the member who has seen it must repeat it. In the control, the user has a leaf.
func TestFaultRestoreReadmitsARemovedEvictedUser(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEvicted bool) {
		const text = "sent after the restore"
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		if isEvicted {
			c.requireAdmin("revoke", "kofi", "laptop")
			s.colleague.sendMessages(s.group, "commits the eviction")
		}
		backupDirectory := c.createBackup("backup")
		s.colleague.removeMembers(s.group, "kofi")
		c.loseArchive()
		c.site = "standby"
		c.restoreCluster(backupDirectory, "--new-archive")
		s.colleague.sendMessages(s.group, text)
		s.phone.openDevice()
		if _, err := s.phone.Send(s.phone.createContext(), s.group, []byte("from kofi")); !errors.Is(err, device.ErrNotMember) {
			t.Errorf("Send of the removed user returned %v, expected ErrNotMember", err)
		}
		s.phone.closeDevice()
		if slices.Contains(s.phone.listMessages(s.group), text) {
			t.Errorf("the removed user has decrypted %q", text)
		}
	})
}
