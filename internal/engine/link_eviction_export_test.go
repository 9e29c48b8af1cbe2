package engine

import "korvel.example/korvel/internal/engine/api"

// IsIndexed reports whether the device has read an entry for the group in the account's index.
func (d *Device) IsIndexed(id api.GroupID) bool { return d.findGroup(id).GetView().Membership != nil }
