package check

import (
	"math"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

// IncidentResult counts the leaves of the incident's background users in the final logs.
type IncidentResult struct {
	RefreshedLeafCount, EvictedLeafCount, StaleLeafCount int
	// GroupCount counts the groups with a leaf that is no longer stale, and CommitCount the commits that ended those.
	GroupCount, CommitCount int
}

func (r *IncidentResult) mergeResult(other IncidentResult) {
	r.RefreshedLeafCount += other.RefreshedLeafCount
	r.EvictedLeafCount += other.EvictedLeafCount
	r.StaleLeafCount += other.StaleLeafCount
	r.GroupCount += other.GroupCount
	r.CommitCount += other.CommitCount
}

func (r *run) indexIncident() {
	r.onlineUsers, r.incidentUsers = map[uint32]bool{}, map[uint32]*history.IncidentUser{}
	for _, device := range r.common.Devices {
		if device.IsOnline {
			r.onlineUsers[device.User] = true
		}
	}
	for _, incident := range r.common.Incidents {
		for _, user := range incident.Users {
			r.incidentUsers[user.User] = user
		}
	}
}

// checkIncident compares the job's statuses with the final logs (P3). The lockout and the stolen keys are tested for
// the job's users who have a history.Revocation.
func (c *checker) checkIncident(incident *history.Incident) {
	if c.history == c.common {
		for _, user := range incident.Users {
			c.newUserChecker(incident, user).checkIncidentBound(user)
		}
	}
	for _, log := range c.history.Logs {
		c.checkIncidentGroup(incident, c.groups[log.Group])
	}
}

func (c *checker) newUserChecker(incident *history.Incident, user *history.IncidentUser) *revocationChecker {
	revocation := &history.Revocation{User: user.User, Reported: incident.Reported, Done: user.Done}
	if user.KeepsDevice {
		revocation.SiblingUptimes = []*history.Interval{{End: math.MaxInt64}}
	}
	return &revocationChecker{checker: c, Revocation: revocation, worker: incident.Worker}
}

// checkIncidentBound stops the clock while any shard lacks a quorum.
func (r *revocationChecker) checkIncidentBound(user *history.IncidentUser) {
	elapsed := time.Duration(user.LastPending-r.Reported) * time.Microsecond
	if elapsed > RefreshBound {
		elapsed = r.computeBoundedTime(user.LastPending, r.haveAllQuorum)
	}
	r.require("P3", elapsed <= RefreshBound, "user %d: not done after %v with a sibling online and a quorum", r.User, elapsed)
}

func (r *run) haveAllQuorum(instant int64) bool {
	for shard := range r.findPlacement(instant).GetShards() {
		if !r.hasQuorum(shard, instant) {
			return false
		}
	}
	return true
}

func (c *checker) checkIncidentGroup(incident *history.Incident, g *group) {
	hasOnlineMember, commitSequences := false, map[uint64]bool{}
	for user := range g.leavesByUser {
		hasOnlineMember = hasOnlineMember || c.onlineUsers[user]
	}
	for index := range g.leavesByUser {
		user := c.incidentUsers[index]
		if user == nil {
			continue
		}
		r := c.newUserChecker(incident, user)
		if hasOnlineMember && incident.Done != 0 && (r.Done == 0 || incident.Done < r.Done) {
			r.Done = incident.Done
		}
		refresh, isFinished := r.findRefresh(g)
		r.require("P3", isFinished || r.Done == 0 && !hasOnlineMember,
			"user %d: group %d still has a stale leaf, although done was reported or a member was online", index, g.Group)
		if !isFinished {
			c.Incident.StaleLeafCount++
			continue
		} else if refresh == nil {
			continue
		}
		r.checkRefresh(g, refresh, nil)
		commitSequences[refresh.Sequence] = true
		if refresh.Cause == history.LeafChange_EVICTION {
			c.Incident.EvictedLeafCount++
		} else {
			c.Incident.RefreshedLeafCount++
		}
	}
	c.Incident.GroupCount += min(len(commitSequences), 1)
	c.Incident.CommitCount += len(commitSequences)
}

// precedesRecovery reports whether the message at sequence precedes the first leaf of a recovered device, which holds
// no earlier key. Recover joins every group, so no message that was sent after its return does.
func (c *checker) precedesRecovery(g *group, device *history.Device, sequence uint64) bool {
	if device.GetRecovered() == 0 || c.getEarliestAppend(g, sequence, device.Worker) > device.Recovered {
		return false
	}
	for _, leaf := range g.leavesByUser[device.User] {
		if !leaf.Removed && leaf.RevocationCount > 0 {
			return sequence < leaf.Sequence
		}
	}
	return false
}
