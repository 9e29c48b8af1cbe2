package peer

import "korvel.example/korvel/internal/cluster/traffic"

// Lane is a kind of traffic with its own connection and queue, so that a backlog in one lane does not
// delay another. The values are part of the protocol.
type Lane uint8

// The lanes.
const (
	LaneControl     Lane = iota // heartbeats, votes, leases and probes
	LaneReplication             // log entries that a quorum needs
	LaneRequest                 // ordinary calls
	LaneBulk                    // snapshots and catch-up
	LaneRevocation              // calls and messages that a revocation waits for
	LaneStream                  // ordinary one-way messages, and urgent catch-up
	LaneLargeReply              // ordinary calls whose replies may be large
	LaneAnyMachine              // calls that a replaced machine may make too
	laneCount
)

// laneClasses gives replication the class of a revocation: a log is ordered, so a revocation's entry
// waits for all earlier ones. The gateways bound those before they are proposed.
var laneClasses = [laneCount]traffic.Class{
	LaneControl: traffic.Control, LaneReplication: traffic.Revocation, LaneRevocation: traffic.Revocation,
	LaneRequest: traffic.Interactive, LaneStream: traffic.Interactive, LaneLargeReply: traffic.Interactive,
	LaneBulk: traffic.Bulk, LaneAnyMachine: traffic.Control,
}

// GetClass returns the class of the traffic in l.
func (l Lane) GetClass() traffic.Class { return laneClasses[l] }

// SelectCallLane returns the lane for a call of class.
func SelectCallLane(class traffic.Class) Lane {
	return [traffic.ClassCount]Lane{
		traffic.Control: LaneControl, traffic.Revocation: LaneRevocation,
		traffic.Interactive: LaneRequest, traffic.Bulk: LaneBulk,
	}[class]
}

// SelectMessageLane returns the lane for a one-way message of class.
func SelectMessageLane(class traffic.Class) Lane {
	if class == traffic.Interactive {
		return LaneStream
	}
	return SelectCallLane(class)
}

// getQueue returns the queue in which the writes of l wait for a full link, if they do.
func (l Lane) getQueue() (queue traffic.Queue, isLimited bool) {
	if l.GetClass() == traffic.Bulk {
		return traffic.QueueBulk, true
	}
	return traffic.QueuePeer, l.GetClass() == traffic.Interactive
}
