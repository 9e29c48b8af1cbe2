package engine

// CountGroupEntries returns the number of groups for which the device holds memory.
func (d *Device) CountGroupEntries() int { return len(d.groups.List()) }

// IsGroupIndexed reports whether the device has the group's entry of the account's membership index.
func (d *Device) IsGroupIndexed(id GroupID) bool {
	return d.groups.GetOrAdd(id).GetView().Membership != nil
}
