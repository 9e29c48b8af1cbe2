//go:build faulttest

package revocation

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

type dialFunction = func(context.Context, string, string) (net.Conn, error)

type throttledConnection struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConnection) Write(data []byte) (writtenCount int, err error) {
	start := time.Now()
	for chunk := range slices.Chunk(data, 1400) {
		time.Sleep(time.Until(start.Add(time.Duration(writtenCount+len(chunk)) * time.Second / time.Duration(c.bytesPerSecond))))
		count, err := c.Conn.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func dialWithUplinkRate(bytesPerSecond int) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		remote, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return throttledConnection{remote, bytesPerSecond}, nil
	}
}

// startProxy calls relay with each accepted connection and a new one to target.
func (c *cluster) startProxy(target string, relay func(local, remote net.Conn)) (address string) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", harness.FindFreePorts()))
	harness.RequireSuccess(c.t, "listen", err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for local, err := listener.Accept(); err == nil; local, err = listener.Accept() {
			if remote, err := net.Dial("tcp", target); err != nil {
				local.Close()
			} else {
				relay(local, remote)
			}
		}
	}()
	return listener.Addr().String()
}

// addPeerProxies routes the connections that the node at nodeIndex opens after its next start through proxies.
// While isPartitioned is set, their bytes stall, as with packet loss.
func (c *cluster) addPeerProxies(nodeIndex int, isPartitioned *atomic.Bool) {
	copyBytes := func(source, target net.Conn) {
		defer source.Close()
		defer target.Close()
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			for isPartitioned.Load() && c.t.Context().Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
			if _, writeErr := target.Write(buffer[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	path := c.buildPath("config/node-%d/node.toml", nodeIndex+1)
	config := harness.ReadFile(c.t, path)
	for index, clientAddress := range c.addresses {
		if index == nodeIndex {
			continue
		}
		peer, _ := net.ResolveTCPAddr("tcp", clientAddress)
		peer.Port++
		config = fmt.Appendf(config, "\n[[cluster.address_overrides]]\nid = %d\naddress = %q\n", index+1, c.startProxy(peer.String(), func(local, remote net.Conn) {
			go copyBytes(local, remote)
			go copyBytes(remote, local)
		}))
	}
	harness.WriteFile(c.t, path, config)
}

// startGateway adds a gateway-only node with addPeerProxies.
func (c *cluster) startGateway(isPartitioned *atomic.Bool) (address string) {
	address = fmt.Sprintf("127.0.0.1:%d", harness.FindFreePorts())
	_, err := c.runCommand(callTimeout, "cluster", "add-node", c.buildPath("config"), address, "--gateway-only")
	harness.RequireSuccess(c.t, "add a gateway", err)
	c.addPeerProxies(nodeCount, isPartitioned)
	c.startNode(nodeCount)
	c.t.Cleanup(func() { c.killNode(nodeCount) })
	return address
}
