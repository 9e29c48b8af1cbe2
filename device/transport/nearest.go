package transport

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
)

const (
	// minRoundTripGain exceeds the differences between the zones of one region, whose load therefore stays even.
	minRoundTripGain = 20 * time.Millisecond
	// Each home's round trip is the shortest of probeCount TCP handshakes.
	probeCount   = 3
	probeTimeout = time.Second
	// The probes start between a half of this fraction of the rebalance period and all of it, so a short session makes none.
	probeDelayDivisor = 4
)

// startNearestHomeSearch compares the round trips to the user's homes, once for each Client, unless conn shows that none
// can be much nearer. c.nearestHome then delivers a home that is.
func (c *connector) startNearestHomeSearch(conn *connection) {
	if c.nearestHome != nil || conn.dialDuration < minRoundTripGain || len(c.nodes.homes) == 0 {
		return
	}
	c.nearestHome = make(chan string, 1)
	ctx, dial, result := c.client.ctx, c.nodes.selectNode, c.nearestHome
	homes, preferredAddress := slices.Clone(c.nodes.homes), c.nodes.preferredAddress
	maxDelay := c.client.getRebalancePeriod() / probeDelayDivisor
	c.readers.Go(func() {
		select {
		case <-time.After(maxDelay - backoff.DrawJitter(maxDelay/2)):
		case <-ctx.Done():
			return
		}
		roundTrips := map[string]time.Duration{}
		for _, address := range homes {
			roundTrips[address] = measureRoundTrip(ctx, dial(address))
		}
		nearest := slices.MinFunc(homes, func(a, b string) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
		// A preferred node that is down keeps its clients' preference.
		if current := roundTrips[preferredAddress]; current != math.MaxInt64 && current-roundTrips[nearest] >= minRoundTripGain {
			result <- nearest
		}
	})
}

// measureRoundTrip returns math.MaxInt64 if node cannot be reached.
func measureRoundTrip(ctx context.Context, node *dialer) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for range probeCount {
		dialCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		if dialed := node.dialNextNode(dialCtx); dialed.err == nil {
			shortest = min(shortest, dialed.duration)
			_ = dialed.socket.Close()
		}
		cancel()
	}
	return shortest
}

// preferHome reports whether address is still one of the user's homes.
func (c *connector) preferHome(address string) bool {
	if !slices.Contains(c.nodes.homes, address) {
		return false
	}
	c.nodes.preferredAddress = address
	c.client.preferredAddress.Store(&address)
	return true
}
