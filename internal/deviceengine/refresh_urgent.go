package deviceengine

import (
	"context"

	"korvel.example/korvel/device/transport"
)

// expediteRefreshes refreshes groups in which another member waits, ahead of the refresh order and
// outside its windows. The service repeats a group while the wait lasts, so nothing is remembered.
func (d *Device) expediteRefreshes(groupIDs [][]byte) {
	c, revocationCount := d.connection.Load(), d.refresher.enabledCount.Load()
	if c == nil || d.config.Hooks.DisableRefresh {
		return
	}
	if share := d.refresher.share.Load(); share != nil {
		revocationCount = max(revocationCount, share.revocationCount)
	}
	for _, groupID := range groupIDs {
		if len(groupID) != len(GroupID{}) {
			continue
		}
		if g := d.findGroup(GroupID(groupID)); g != nil {
			c.spawnRefresh(withUrgency(c.ctx), g, revocationCount, func() {})
		}
	}
}

// withUrgency marks a commit for which another user waits. Without a dequeue callback the transport would
// treat it as an upload, and send it after every queued refresh.
func withUrgency(ctx context.Context) context.Context {
	return transport.WithDequeueCallback(withRetryPriority(ctx), func() {})
}
