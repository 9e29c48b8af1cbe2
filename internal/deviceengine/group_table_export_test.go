package deviceengine

// CountGroupEntries returns the number of groups for which the device holds memory.
func (d *Device) CountGroupEntries() int { return len(d.getGroups()) }
