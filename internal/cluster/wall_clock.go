package cluster

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// clockTolerance is the difference up to which two wall clocks agree.
	clockTolerance    = 30 * time.Second
	clockPollTimeout  = 500 * time.Millisecond
	clockPollInterval = 10 * time.Second
	// clockCheckInterval bounds the time until a poll follows a jump of the node's wall clock, or a poll without a majority.
	clockCheckInterval = 250 * time.Millisecond
	joinCheckInterval  = 10 * time.Millisecond
)

// clockCorrection is the majority's wall clock minus the node's at pollTime.
type clockCorrection struct {
	offset   time.Duration
	pollTime time.Time
}

// ReadMajorityTime returns the node's wall clock, unless a majority of the nodes that CompareClocks polls have agreed on
// another time. It does not block.
func (n *Node) ReadMajorityTime() time.Time {
	if c := n.clockCorrection.Load(); c != nil && c.offset != 0 {
		// Monotonic time keeps the result right when the node's clock is corrected.
		return c.pollTime.Round(0).Add(c.offset + time.Since(c.pollTime))
	}
	return time.Now()
}

// ObtainMajorityTime is ReadMajorityTime, but polls first if no majority has agreed since the node's start. It then
// waits up to clockPollTimeout for the topology, and as long for the replies.
func (n *Node) ObtainMajorityTime() time.Time {
	if n.clockCorrection.Load() == nil {
		ctx, cancel := context.WithTimeout(n.ctx, clockPollTimeout)
		defer cancel()
		for n.topology.Load() == nil && shard.SleepContext(ctx, joinCheckInterval) {
		}
		now := time.Now()
		offset, found := n.pollClocks(now)
		if found {
			n.clockCorrection.CompareAndSwap(nil, &clockCorrection{offset, now})
		}
	}
	return n.ReadMajorityTime()
}

// RunAfterClockPoll calls run as soon as ReadMajorityTime is as good as ObtainMajorityTime. It does not block.
func (n *Node) RunAfterClockPoll(run func()) {
	if n.clockCorrection.Load() != nil {
		run()
		return
	}
	go func() {
		n.ObtainMajorityTime()
		run()
	}()
}

// CompareClocks polls up to maxComparedPeers data nodes in the background, until the node is closed. Without a
// majority the previous result holds, unless the node's own clock has jumped since.
func (n *Node) CompareClocks() {
	n.goroutines.Go(func() {
		var agreementTime time.Time
		for isRunning := true; isRunning; isRunning = shard.SleepContext(n.ctx, clockCheckInterval) {
			now := time.Now()
			age := now.Sub(agreementTime)
			hasJumped := (now.Round(0).Sub(agreementTime) - age).Abs() > clockTolerance
			if age < clockPollInterval && !hasJumped {
				continue
			}
			offset, found := n.pollClocks(now)
			if found {
				agreementTime = now
			}
			if found || hasJumped {
				n.clockCorrection.Store(&clockCorrection{offset, now})
			}
			if offset != 0 {
				n.config.Logger.Warn("the wall clock differs from that of most nodes", "difference", (-offset).String())
			}
		}
	})
}

// pollClocks returns the majority's wall clock minus start, or zero.
func (n *Node) pollClocks(start time.Time) (_ time.Duration, found bool) {
	ctx, cancel := context.WithTimeout(n.ctx, clockPollTimeout)
	defer cancel()
	ids := slices.DeleteFunc(n.ListDataNodes(), func(id shard.NodeID) bool { return id == n.config.NodeID })
	index, _ := slices.BinarySearch(ids, n.config.NodeID)
	ids = slices.Concat(ids[index:], ids[:index])[:min(len(ids), maxComparedPeers)]
	replies := make(chan []byte, len(ids))
	for _, id := range ids {
		n.transport.Call(id, peer.LaneRequest, peer.Message{Method: methodGetWallClock}, func(payload []byte, _ error) {
			replies <- payload
		})
	}
	offsets := []time.Duration{0}
	for range ids {
		var unixMs int64
		select {
		case payload := <-replies:
			// A reply that a pause has delayed would count as a clock that is ahead.
			if _, err := binary.Decode(payload, binary.LittleEndian, &unixMs); err == nil && time.Since(start) < clockPollTimeout {
				offsets = append(offsets, time.UnixMilli(unixMs).Sub(start))
			}
		case <-ctx.Done():
		}
		if offset, found := findMajorityOffset(offsets, len(ids)+1); found {
			return offset, true
		}
	}
	return 0, false
}

// findMajorityOffset returns the first of offsets with which more than half of nodeCount clocks agree.
func findMajorityOffset(offsets []time.Duration, nodeCount int) (_ time.Duration, found bool) {
	for _, candidate := range offsets {
		agreeingCount := 0
		for _, offset := range offsets {
			if (offset - candidate).Abs() <= clockTolerance {
				agreeingCount++
			}
		}
		if 2*agreeingCount > nodeCount {
			return candidate, true
		}
	}
	return 0, false
}

func handleGetWallClock(_ shard.NodeID, _ peer.Message, reply peer.ReplyFunc) {
	reply(binary.Append(nil, binary.LittleEndian, time.Now().UnixMilli()))
}
