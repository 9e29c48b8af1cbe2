package engine

import "korvel.example/korvel/internal/engine/api"

// CountGroupEntries returns the number of groups for which the device holds memory.
func (d *Device) CountGroupEntries() int { return len(d.getGroups()) }

// IsGroupIndexed reports whether the device has the group's entry of the account's membership index.
func (d *Device) IsGroupIndexed(id api.GroupID) bool {
	return d.getOrAddGroup(id).GetView().Membership != nil
}
