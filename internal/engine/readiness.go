package engine

import "context"

// WaitUntilResumed waits until the current connection has read the account and the groups' heads.
func (d *Device) WaitUntilResumed(ctx context.Context) error { return d.session.WaitUntilResumed(ctx) }

// AreGroupsUsable reports whether the device can read and send in every group that it knows, with a leaf of at
// least revocationCount. Unlike GetGroup, it loads no group from the store.
func (d *Device) AreGroupsUsable(revocationCount uint64) bool {
	return d.account.GetRevocationCount() >= revocationCount && d.groups.AreLeavesUsable(revocationCount)
}
