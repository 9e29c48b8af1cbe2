package engine

// HasUnreportedEpoch reports whether the device has yet to send a ReportVerifiedEpochsRequest for the group.
func (d *Device) HasUnreportedEpoch(id GroupID) bool {
	return d.groups.Find(id).GetView().UnreportedEpoch != 0
}
