package engine

import "korvel.example/korvel/internal/engine/api"

// HasUnreportedEpoch reports whether the device has yet to send a ReportVerifiedEpochsRequest for the group.
func (d *Device) HasUnreportedEpoch(id api.GroupID) bool {
	return d.findGroup(id).GetView().UnreportedEpoch != 0
}
