package e2e

import (
	"os"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A revocation cancels the link's inner commit, whose reply is waiting for the archive. The control has no revocation.
func TestInterruptedLinkSucceedsOnlyWithTheArchive(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"revocation": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone")
			s.createGroups(1)
			link, err := engine.BeginLink(s.ctx, s.BuildConfig(s.user, "tablet"))
			s.requireNoError(err)
			defer link.Close()
			archive := s.Cluster.GetArchiveDirectory()
			s.requireNoError(os.Rename(archive, archive+"-hidden"))
			approval := make(chan error, 1)
			go func() {
				_, err := phone.ApproveLink(s.ctx, link.Code())
				approval <- err
			}()
			s.waitUntil("the link is applied", func() bool {
				devices, err := s.laptop.ListDevices(s.ctx)
				return err == nil && !slices.ContainsFunc(devices, func(d *korvelv1.Device) bool { return d.State != korvelv1.Device_ACTIVE })
			})
			if isInterrupted {
				s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
				s.waitUntil("the group is refreshed", func() bool {
					status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
					s.requireNoError(err)
					return status.RefreshedCount == 1
				})
			}
			select {
			case err := <-approval:
				t.Fatalf("ApproveLink returned %v, expected it to wait for the archive", err)
			case <-time.After(2 * time.Second):
			}
			s.requireNoError(os.Rename(archive+"-hidden", archive))
			s.requireNoError(<-approval)
		})
	}
}
