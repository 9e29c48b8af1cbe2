package localcluster

import (
	"context"
	"errors"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"time"

	"korvel.example/korvel/internal/platform/piperpc"
	"korvel.example/korvel/internal/sim/localcluster/network"
)

// emulatorVariable is set in the environment of the network emulator's process.
const emulatorVariable = "KORVEL_LOCAL_NETWORK"

// emulatorProcess runs a network.Emulator apart from the calling process, whose load would otherwise
// delay all traffic.
type emulatorProcess struct {
	command *exec.Cmd // nil in a Simulation
	client  *rpc.Client
}

// serveEmulator returns when the parent process exits.
func serveEmulator() error {
	return piperpc.ServeRequests(network.NewEmulator(context.Background()), os.Stdin, os.Stdout)
}

func (c *Cluster) startEmulator() error {
	if c.options.Simulation != nil {
		return c.connectSimulatedEmulator()
	}
	if !c.options.EnablePartitions {
		return nil
	}
	command := exec.Command(c.options.Executable, "network-emulator")
	command.Env, command.Stderr = append(os.Environ(), emulatorVariable+"=1"), os.Stderr
	client, err := piperpc.StartServer(command, startChild)
	if err == nil {
		c.emulator = &emulatorProcess{command, client}
	}
	return err
}

func (p *emulatorProcess) callMethod(method string, arguments, reply any) error {
	if p == nil {
		return errors.New("a network fault requires Options.EnablePartitions")
	}
	return p.client.Call("Emulator."+method, arguments, reply)
}

func (p *emulatorProcess) close() error {
	if p == nil || p.client.Close() != nil || p.command == nil {
		return nil
	}
	return p.command.Wait()
}

// routeAddress returns the address that link.From dials to reach target.
func (c *Cluster) routeAddress(link network.Link, target string) (address string, err error) {
	if c.emulator == nil || c.options.Simulation != nil {
		return target, nil
	}
	err = c.emulator.callMethod("StartProxy", network.Proxy{Link: link, Target: target}, &address)
	return address, err
}

func (n *Node) getEndpoint() network.Endpoint { return network.Endpoint(n.ID) }

// listLinks returns both directions between each of nodes and each of endpoints.
func listLinks(nodes []*Node, endpoints ...network.Endpoint) (links []network.Link) {
	for _, n := range nodes {
		for _, endpoint := range endpoints {
			link := network.Link{From: n.getEndpoint(), To: endpoint}
			links = append(links, link, link.Reverse())
		}
	}
	return links
}

// listEndpoints returns the endpoints of all nodes except excluded.
func (c *Cluster) listEndpoints(excluded []*Node) (endpoints []network.Endpoint) {
	for _, n := range c.Nodes() {
		if !slices.Contains(excluded, n) {
			endpoints = append(endpoints, n.getEndpoint())
		}
	}
	return endpoints
}

func (c *Cluster) setBlocking(isBlocked bool, links ...network.Link) error {
	return c.emulator.callMethod("SetBlocking", network.Blocking{Links: links, IsBlocked: isBlocked}, nil)
}

// Block stops the bytes that the node from sends to the node to, on the connections of both.
func (c *Cluster) Block(from, to *Node) error {
	return c.setBlocking(true, network.Link{From: from.getEndpoint(), To: to.getEndpoint()})
}

// Isolate blocks both directions between nodes and all other nodes. Clients still reach every node.
func (c *Cluster) Isolate(nodes ...*Node) error {
	return c.setBlocking(true, listLinks(nodes, c.listEndpoints(nodes)...)...)
}

// BlockClients blocks both directions between nodes and clients.
func (c *Cluster) BlockClients(nodes ...*Node) error {
	return c.setBlocking(true, listLinks(nodes, network.Clients)...)
}

// Reconnect unblocks every link from or to nodes.
func (c *Cluster) Reconnect(nodes ...*Node) error {
	return c.setBlocking(false, listLinks(nodes, append(c.listEndpoints(nil), network.Clients)...)...)
}

// Heal unblocks every link.
func (c *Cluster) Heal() {
	_ = c.Reconnect(c.Nodes()...) // Without an emulator no link is blocked, and Close reports its exit.
}

// LimitBandwidth caps each direction of the node's traffic with nodes and clients. Zero removes the cap.
func (n *Node) LimitBandwidth(bytesPerSecond float64) error {
	bandwidth := network.Bandwidth{Endpoint: n.getEndpoint(), BytesPerSecond: bytesPerSecond}
	return n.cluster.emulator.callMethod("SetBandwidth", bandwidth, nil)
}

// SetJitter delays each direction of the node's traffic by a random time below maxDelay, in order.
func (n *Node) SetJitter(maxDelay time.Duration) error {
	return n.cluster.emulator.callMethod("SetJitter", network.Jitter{Endpoint: n.getEndpoint(), MaxDelay: maxDelay}, nil)
}

// CountSentBytes returns the bytes that the node has sent through the network emulator.
func (n *Node) CountSentBytes() (byteCount int64, err error) {
	err = n.cluster.emulator.callMethod("CountSentBytes", n.getEndpoint(), &byteCount)
	return byteCount, err
}
