//go:build faulttest

package operator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	regionCount     = 3
	regionRoundTrip = 60 * time.Millisecond
)

// dialOtherRegion delays the handshake and the outgoing data by a round trip each.
func dialOtherRegion(ctx context.Context, network, address string) (net.Conn, error) {
	time.Sleep(regionRoundTrip)
	return harness.DialWithDelay(regionRoundTrip)(ctx, network, address)
}

// startRegionProxy returns an address that leads to address with a round trip of regionRoundTrip.
func startRegionProxy(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireSuccess(t, "listen", err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for local, err := listener.Accept(); err == nil; local, err = listener.Accept() {
			if remote, err := net.Dial("tcp", address); err != nil {
				local.Close()
			} else {
				harness.RelayWithDelay(local, remote, regionRoundTrip)
			}
		}
	}()
	return listener.Addr().String()
}

// separateRegions restarts the nodes with a delay between those of different zones.
func (c *cluster) separateRegions() {
	c.stopAllNodes()
	for _, id := range c.listNodes() {
		var overrides []string
		for _, other := range c.listNodes() {
			if other%regionCount != id%regionCount {
				overrides = append(overrides, fmt.Sprintf("{ id = %d, address = %q }", other, startRegionProxy(c.t, c.getAddress(other, 1))))
			}
		}
		c.replaceConfigText(id, `\[cluster\]`, "[cluster]\ndead_node_timeout = \"5s\"\naddress_overrides = ["+strings.Join(overrides, ", ")+"]")
	}
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
}

func (c *cluster) listPlacements() (placements []string) {
	for _, status := range c.listShards() {
		placements = append(placements, fmt.Sprint(status.Name, slices.Sorted(slices.Values(status.Targets))))
	}
	return placements
}

func TestLostRegionFailsNoCallAndCopiesNothing(t *testing.T) {
	c := startCluster(t, clusterOptions{
		nodeCount: 2 * regionCount, zoneCount: regionCount, replicationFactor: 5, extraConfig: "[quotas]\nlinks_per_day = 100000",
	})
	c.separateRegions()
	load := startRevocationLoad(c, 4, 1)
	load.waitForRevocations(3)
	expected := c.listPlacements()

	c.signalNodes(syscall.SIGKILL, 1, 1+regionCount)
	harness.RequireSuccess(t, "wait for dead nodes", retryCall(2*callTimeout, func() error {
		if output, _ := c.runOperator("membership", "status"); strings.Count(output, " dead ") != 2 {
			return fmt.Errorf("the status is %q, expected two dead nodes", output)
		}
		return nil
	}))
	load.waitForRevocations(3)
	if actual := c.listPlacements(); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the placement is %v without a region, expected %v", actual, expected)
	}
	c.startNodes(1, 1+regionCount)
	c.waitUntilHealthy()
	load.waitForRevocations(1)
	load.stopAndVerify()
	harness.CompareReplicas(t, c.getConfigPath(2))
}

func TestDeviceMovesToTheNearestRegion(t *testing.T) {
	c := startCluster(t, clusterOptions{zoneCount: regionCount})
	for index, address := range c.addresses { // A node becomes a home with its first session.
		resident := c.installApplication(fmt.Sprint("resident", index), "phone")
		resident.transport.Addresses = []string{address}
		harness.RequireSuccess(t, "enrol", resident.startDevice(device.Enrol))
	}
	nearAddress, phone := c.addresses[2], c.installApplication("ama", "phone")
	phone.transport.PreferredAddress, phone.transport.RebalancePeriod = c.addresses[0], 4*time.Second
	phone.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == nearAddress {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return dialOtherRegion(ctx, network, address)
	}
	harness.RequireSuccess(t, "enrol", phone.startDevice(device.Enrol))
	checkMove := func() error {
		response, err := http.Get("http://" + c.getAddress(3, 3) + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		if preferred := phone.config.Client.GetPreferredAddress(); preferred != nearAddress || !bytes.Contains(metrics, []byte("korvel_gateway_sessions 2\n")) {
			return fmt.Errorf("the device prefers %s, expected a session at %s", preferred, nearAddress)
		}
		return err
	}
	// A client searches once, and a new cluster may at first name only some of the homes.
	harness.RequireSuccess(t, "wait for the move", retryCall(4*callTimeout, func() error {
		phone.closeDevice()
		phone.openDevice()
		return retryCall(2*phone.transport.RebalancePeriod, checkMove)
	}))
}
