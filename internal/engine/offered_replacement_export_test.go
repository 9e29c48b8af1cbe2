package engine

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/virtualclient"
)

// DropUsedReplacements runs the maintenance, and reports whether the device has no Replacement's seed left.
func (d *Device) DropUsedReplacements() bool {
	_ = d.runMaintenance(d.session.Context()) // Only its later steps can fail.
	return !slices.ContainsFunc(d.keyring.Epochs(), (*virtualclient.Epoch).HasReplacement)
}

// GetUpdateTime returns when the device updates its leaf in a group.
func (d *Device) GetUpdateTime(id api.GroupID) time.Time {
	return time.UnixMilli(d.findGroup(id).GetView().UpdateTime)
}
