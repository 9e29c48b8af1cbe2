//go:build faulttest

package storage

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// delayPeerTraffic puts a proxy before the peer port of each node. It delays each direction by delay, in nanoseconds.
func (c *cluster) delayPeerTraffic(delay *atomic.Int64) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	relayChunks := func(source, target net.Conn) {
		chunks := make(chan chunk, 4096)
		go func() {
			defer target.Close()
			for next := range chunks {
				time.Sleep(time.Until(next.dueTime))
				_, _ = target.Write(next.data)
			}
		}()
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{slices.Clone(buffer[:byteCount]), time.Now().Add(time.Duration(delay.Load()))}
		}
	}
	for id, n := range c.nodes {
		advertised, backend := fmt.Sprintf("127.0.0.1:%d", n.port+1), fmt.Sprintf("127.0.0.1:%d", n.port+2001)
		c.editConfig(id, "peer = '"+advertised, "peer = '"+backend)
		listener, err := net.Listen("tcp", advertised)
		harness.RequireSuccess(c.t, "listen", err)
		c.t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for local, err := listener.Accept(); err == nil; local, err = listener.Accept() {
				if remote, err := net.Dial("tcp", backend); err != nil {
					_ = local.Close()
				} else {
					go relayChunks(local, remote)
					go relayChunks(remote, local)
				}
			}
		}()
	}
}

// TestFaultFailedLedgerVolumesLimitMessageRate checks that messages continue while all ledger volumes have failed.
// Ten messages arrive in each round trip between the nodes.
func TestFaultFailedLedgerVolumesLimitMessageRate(t *testing.T) {
	const messageCount, messageInterval, roundTrip, latencyLimit = 500, 10 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second
	c := createCluster(t, clusterOptions{})
	var delay atomic.Int64
	c.delayPeerTraffic(&delay)
	var volumes []*volume
	for id := range c.nodes {
		volumes = append(volumes, createVolume(t, c.buildPath("ledger-%d", id), 96, "defaults"))
	}
	c.startNodes()
	sender := c.enrolUser("alice")
	groups := sender.createGroups(messageCount)
	c.waitForPreferredLeader("group-0")
	delay.Store(int64(roundTrip / 2))
	for _, ledgerVolume := range volumes {
		ledgerVolume.cutPower(false)
	}
	var sends sync.WaitGroup
	latencies, errs := make([]time.Duration, messageCount), make([]error, messageCount)
	for index, group := range groups {
		sends.Go(func() {
			start := time.Now()
			_, errs[index] = sender.sendMessage(latencyLimit, group, "message", 0)
			latencies[index] = time.Since(start)
		})
		time.Sleep(messageInterval)
	}
	sends.Wait()
	t.Logf("the slowest send took %v", slices.Max(latencies))
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		t.Errorf("%d of %d sends failed within %v, the first with: %v", len(errs), messageCount, latencyLimit, errs[0])
	}
}
