package deviceengine

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

// splitByCreator separates the groups that were created by a device whose revocation is not done. A
// thief can create them at will, so they are refreshed last.
func (d *Device) splitByCreator(groups []*group) (ownGroups, suspectGroups []*group) {
	isRevoked := readLocked(d.account, func() map[uint32]bool {
		tags := map[uint32]bool{}
		for _, status := range d.account.revocations {
			if !status.Done {
				tags[korvelv1.ComputeDeviceTag(status.DeviceKey)] = true
			}
		}
		return tags
	})
	for _, g := range groups {
		if isRevoked[g.getView().membership.GetCreatorTag()] {
			suspectGroups = append(suspectGroups, g)
		} else {
			ownGroups = append(ownGroups, g)
		}
	}
	return ownGroups, suspectGroups
}
