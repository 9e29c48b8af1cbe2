package engine

import (
	"slices"
	"time"

	"korvel.example/korvel/virtualclient"
)

// DropUsedReplacements runs the maintenance, and reports whether the device has no Replacement's seed left.
func (d *Device) DropUsedReplacements() bool {
	_ = d.runMaintenance(d.session.Context()) // Only its later steps can fail.
	return !slices.ContainsFunc(d.keyring.Epochs(), (*virtualclient.Epoch).HasReplacement)
}

// GetUpdateTime returns when the device updates its leaf in a group.
func (d *Device) GetUpdateTime(id GroupID) time.Time {
	return time.UnixMilli(d.groups.Find(id).GetView().UpdateTime)
}
