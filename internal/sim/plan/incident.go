package plan

// deviceLoss is the effect of the incident on one user.
type deviceLoss struct {
	deviceCount int
	keepsDevice bool
}

// applyTo leaves a user who keeps a device at least one that is online.
func (l deviceLoss) applyTo(user *User) {
	user.LostCount = l.deviceCount
	if !l.keepsDevice {
		user.DeviceCount, user.OnlineCount = l.deviceCount, 0
		return
	}
	user.DeviceCount = max(user.DeviceCount, l.deviceCount+1)
	user.OnlineCount = min(max(user.OnlineCount, 1), user.DeviceCount-l.deviceCount)
}

// drawIncidentUsers sets IncidentUsers, and returns the loss of each.
func (p *Plan) drawIncidentUsers() map[int32]deviceLoss {
	incident, first := p.Workload.Incident, p.Organizations[0]
	if incident == nil {
		return nil
	}
	losses, lockedOutCount := map[int32]deviceLoss{}, incident.LockedOutUserCount
	lockedOutDeviceCount := incident.DeviceCount - (incident.UserCount - lockedOutCount)
	for index, offset := range p.NewRandom("incident", 0).Perm(first.endUser - first.firstUser)[:incident.UserCount] {
		user, loss := int32(first.firstUser+offset), deviceLoss{deviceCount: 1, keepsDevice: true}
		if index < lockedOutCount {
			loss = deviceLoss{deviceCount: (lockedOutDeviceCount + index) / lockedOutCount}
		}
		p.IncidentUsers, losses[user] = append(p.IncidentUsers, user), loss
	}
	return losses
}

func (p *Plan) keepsDevice(user int32) bool {
	return p.Users[user].LostCount < p.Users[user].DeviceCount
}

// CountIncidentLeaves returns the number of members of group that are in IncidentUsers.
func (p *Plan) CountIncidentLeaves(group *Group) (count int) {
	for _, user := range group.Members {
		count += min(p.Users[user].LostCount, 1)
	}
	return count
}

// IsOffline reports whether no member of group has a background device that is online.
func (p *Plan) IsOffline(group *Group) bool { return !p.isOnline(group.Members[0]) }
