package engine

// IsIndexed reports whether the device has read an entry for the group in the account's index.
func (d *Device) IsIndexed(id GroupID) bool { return d.groups.Find(id).GetView().Membership != nil }
