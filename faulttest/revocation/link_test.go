//go:build faulttest

package revocation

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultApproveLinkDelaysRefresh covers B5 and docs/sdk.md: "On a slow link, a revocation goes ahead of the device's uploads".
func TestFaultApproveLinkDelaysRefresh(t *testing.T) {
	runWithControl(t, func(t *testing.T, isLinking bool) {
		const groupCount, updateCount, uplinkBytesPerSecond = 3000, 3, 125_000
		c := startCluster(t, "", "--load-test-quotas")
		ama := c.createApplication("ama", "desktop")
		ama.memoryStore, ama.config.SelfUpdateInterval = store.NewMemory(), -1
		harness.RequireSuccess(t, "enrol ama", ama.startDevice(device.Enrol))
		phone := c.createApplication("kofi", "phone")
		phone.config.SelfUpdateInterval = -1
		harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
		laptop := phone.linkDevice("laptop")
		laptop.closeDevice()
		groups := phone.createGroups(groupCount, "ama")
		for range updateCount { // A group in use has three past epochs.
			harness.RequireSuccess(t, "update", runParallel(groupCount, func(index int) error {
				_, err := ama.UpdateLeaf(ama.createContext(), groups[index])
				return err
			}))
		}
		ama.closeDevice()
		phone.syncAndClose()
		phone.transport.DialContext = dialWithUplinkRate(uplinkBytesPerSecond)
		phone.transport.Observe = func(attempt transport.Attempt) {
			if attempt.Request.GetInnerCommit() != nil {
				t.Logf("inner_commit of %d bytes took %s: %v", attempt.Request.SizeVT(), attempt.End.Sub(attempt.Start).Round(time.Millisecond), attempt.Response.GetError())
			}
		}
		phone.openDevice()
		defer phone.closeDevice()
		harness.RequireSuccess(t, "sync", phone.Sync(phone.createContext()))

		if isLinking {
			_ = c.createApplication("kofi", "replacement").startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				link, err := device.BeginLink(ctx, config)
				harness.RequireSuccess(t, "BeginLink", err)
				go func() { _, _ = phone.ApproveLink(harness.CreateContext(t, 5*time.Minute), link.Code()) }()
				link.Close()
				return nil, context.Canceled
			})
		}
		time.Sleep(5 * time.Second)
		start := time.Now()
		_, err := phone.Revoke(phone.createContext(), laptop.id)
		harness.RequireSuccess(t, "revoke", err)
		status, err := phone.WatchRevocation(harness.CreateContext(t, time.Minute), laptop.id, nil)
		if err != nil {
			t.Errorf("after 60 s, %d groups are refreshed and %d pending", status.GetRefreshedCount(), status.GetPendingCount())
			_, err = phone.WatchRevocation(harness.CreateContext(t, 2*time.Minute), laptop.id, nil)
		}
		t.Logf("the revocation took %s: %v", time.Since(start).Round(time.Millisecond), err)
	})
}
