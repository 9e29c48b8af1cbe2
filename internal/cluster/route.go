package cluster

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/backoff"
)

const (
	maxPendingCalls = 1 << 16
	// maxUnknownOutcomes is the retry budget of a call: how many of its transmissions a leader may have worked on.
	maxUnknownOutcomes = 4
	// maxRetransmissionDelay limits the backoff between a call's transmissions in one term. A new leader refuses
	// requests until its service has started.
	maxRetransmissionDelay = time.Second
	minSearchDelay         = time.Millisecond
	maxSearchDelay         = 50 * time.Millisecond
	// A node that has answered no call for any shard in maxSilentTicks may be paused or cut off.
	maxSilentTicks = 2
	// electionTicks is about the time in which a shard replaces a leader that still answers other calls.
	electionTicks = 10
)

var errCallTimeout = fmt.Errorf("no reply from a leader within the deadline or %v", callTimeoutTicks*callMonitorInterval)

// call is one routed request. The route's mutex guards its mutable fields.
type call struct {
	ctx      context.Context
	message  peer.Message
	callback func([]byte, error)

	destination         shard.NodeID // 0 while the call waits for a leader
	attempt             int
	transmissionCount   int // of those that failed
	unknownOutcomeCount int
	ageTicks            int
	// The leader of failedTerm gets no further transmission before retryTime.
	failedTerm uint64
	retryTime  time.Time
	// mayBeApplied means that an abandoned attempt had an unknown outcome.
	mayBeApplied bool
}

// route tracks one shard's leader and the calls to it.
type route struct {
	node *Node
	id   shard.ID

	mutex       sync.Mutex
	leader      shard.NodeID // 0 if unknown
	term        uint64
	calls       map[*call]struct{}
	probing     []shard.NodeID // have an unanswered probe
	isSearching bool
	// silentTicks counts from the leader's last reply.
	silentTicks int
}

func (r *route) startCall(c *call) {
	r.mutex.Lock()
	err := cmp.Or(c.ctx.Err(), r.node.ctx.Err())
	if len(r.calls) >= maxPendingCalls {
		err = shard.ErrOverloaded
	}
	if err != nil {
		r.mutex.Unlock()
		r.failCall(c, err)
		return
	}
	r.calls[c] = struct{}{}
	leader := r.leader
	if c.destination = leader; leader == 0 {
		r.startSearchLocked()
	}
	r.mutex.Unlock()
	if leader != 0 {
		r.sendAttempt(c, leader, 0)
	}
}

func (r *route) sendAttempt(c *call, leader shard.NodeID, attempt int) {
	r.node.transport.Call(leader, c.message.Lane, c.message, func(reply []byte, err error) {
		r.finishAttempt(c, attempt, reply, err)
	})
}

func (r *route) finishAttempt(c *call, attempt int, reply []byte, transportError error) {
	err := decodeError(transportError)
	r.mutex.Lock()
	if _, isPending := r.calls[c]; !isPending || c.attempt != attempt {
		r.mutex.Unlock()
		return
	}
	if err != nil && requiresNewLeader(err) {
		if !errors.Is(transportError, peer.ErrNotSent) {
			c.transmissionCount++
			c.failedTerm, c.retryTime = r.term, time.Now().Add(backoff.ComputeDelay(c.transmissionCount, maxRetransmissionDelay))
		}
		if errors.Is(err, shard.ErrOutcomeUnknown) {
			c.unknownOutcomeCount++
		}
		if r.leader == c.destination {
			r.leader = 0
		}
		c.destination, c.mayBeApplied = 0, c.mayBeApplied || !errors.Is(err, errNotDelivered)
		r.startSearchLocked()
		isExhausted := c.unknownOutcomeCount >= maxUnknownOutcomes
		if isExhausted {
			delete(r.calls, c)
		}
		r.mutex.Unlock()
		if isExhausted {
			r.failCall(c, fmt.Errorf("%d transmissions failed, the last with: %s", maxUnknownOutcomes, err.Error()))
		}
		return
	}
	delete(r.calls, c)
	r.silentTicks = 0
	r.mutex.Unlock()
	if c.mayBeApplied && errors.Is(err, shard.ErrNotApplied) {
		err = &classifiedError{shard.ErrOutcomeUnknown, "outcome unknown: the reply was lost and the retry was refused: " + err.Error()}
	} else if c.mayBeApplied {
		shard.ReportRepetition(c.ctx)
	}
	c.callback(reply, err)
}

func (r *route) failCall(c *call, cause error) {
	outcome := shard.ErrNotApplied
	if c.mayBeApplied || c.destination != 0 {
		outcome = shard.ErrOutcomeUnknown
	}
	c.callback(nil, fmt.Errorf("%w: shard %s is unavailable: %w", outcome, r.id, cause))
}

// isExpired lets a call with a deadline wait for a leader that answers others. Its work may be done
// already, and the caller would repeat it.
func (r *route) isExpired(c *call) bool {
	deadline := c.message.Deadline
	if c.destination == 0 {
		return c.ageTicks > callTimeoutTicks || deadline.HasPassed()
	}
	return c.ageTicks > callTimeoutTicks && (deadline == 0 || deadline.HasPassed() || r.silentTicks > callTimeoutTicks)
}

// countTick returns the leader if it has answered within maxSilentTicks, and otherwise 0.
func (r *route) countTick() shard.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.silentTicks++; r.silentTicks > maxSilentTicks {
		return 0
	}
	return r.leader
}

// checkCalls fails expired calls. A slow one needs a probe for a new leader, because a paused or partitioned leader
// returns no error. One of answeringNodes is more probably busy, and the probes for all its shards would add to that.
func (r *route) checkCalls(answeringNodes map[shard.NodeID]bool) (needsProbe bool) {
	var expired []*call
	hasSlowCall, maxAgeTicks, maxRouteTicks := false, 1, maxSilentTicks
	r.mutex.Lock()
	if answeringNodes[r.leader] {
		maxAgeTicks, maxRouteTicks = electionTicks, electionTicks
	}
	for c := range r.calls {
		c.ageTicks++
		if r.isExpired(c) || c.ctx.Err() != nil || r.node.ctx.Err() != nil {
			delete(r.calls, c)
			expired = append(expired, c)
		}
		hasSlowCall = hasSlowCall || c.ageTicks > maxAgeTicks && r.silentTicks > maxRouteTicks
	}
	r.mutex.Unlock()
	for _, c := range expired {
		r.failCall(c, cmp.Or(c.ctx.Err(), r.node.ctx.Err(), errCallTimeout))
	}
	return hasSlowCall || len(expired) > 0
}

// startSearchLocked probes with backoff until a leader is known or no call needs one.
func (r *route) startSearchLocked() {
	if !r.isSearching {
		r.isSearching = true
		r.scheduleSearch(minSearchDelay)
	}
}

func (r *route) scheduleSearch(delay time.Duration) {
	time.AfterFunc(delay, func() {
		r.mutex.Lock()
		isNeeded := false
		for c := range r.calls {
			if isNeeded = c.destination == 0; isNeeded {
				break
			}
		}
		r.isSearching = isNeeded
		r.mutex.Unlock()
		if isNeeded {
			r.probeTargets()
			r.scheduleSearch(min(2*delay, maxSearchDelay))
		}
	})
}

func (r *route) getLeader() shard.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leader
}

func (r *route) hasLeader() bool { return r.getLeader() != 0 }

func (r *route) probeTargets() {
	if topology := r.node.topology.Load(); topology != nil {
		for _, node := range topology.Targets[r.id] {
			r.probeNode(node, true)
		}
	}
}

// probeNode asks node for the leader, unless an earlier probe is unanswered.
func (r *route) probeNode(node shard.NodeID, followHint bool) {
	r.mutex.Lock()
	isProbing := slices.Contains(r.probing, node)
	if !isProbing {
		r.probing = append(r.probing, node)
	}
	r.mutex.Unlock()
	if isProbing {
		return
	}
	r.node.transport.Call(node, peer.LaneControl, peer.Message{Method: methodFindLeader, Tag: uint64(r.id)}, func(payload []byte, _ error) {
		r.mutex.Lock()
		r.probing = rafthost.SubtractNodes(r.probing, []shard.NodeID{node})
		r.mutex.Unlock()
		var reply leaderReply
		switch _, err := binary.Decode(payload, binary.LittleEndian, &reply); {
		case err != nil:
		case reply.Term != 0:
			r.adoptLeader(node, reply.Term)
		case followHint && reply.Leader != 0:
			r.probeNode(reply.Leader, false)
		}
	})
}

// adoptLeader sends leader every call that is waiting or is at another node. The search continues for a delayed one.
func (r *route) adoptLeader(leader shard.NodeID, term uint64) {
	attempts := map[*call]int{}
	r.mutex.Lock()
	if r.leader == 0 || term >= r.term {
		r.leader, r.term = leader, term
		for c := range r.calls {
			isDelayed := term == c.failedTerm && time.Now().Before(c.retryTime)
			if c.destination != leader && c.ctx.Err() == nil && !isDelayed {
				c.mayBeApplied, c.destination = c.mayBeApplied || c.destination != 0, leader
				c.attempt++
				attempts[c] = c.attempt
			}
		}
	}
	r.mutex.Unlock()
	for c, attempt := range attempts {
		r.sendAttempt(c, leader, attempt)
	}
}
