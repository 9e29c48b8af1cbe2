package localcluster

import (
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/freeport"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster/network"
)

// Simulation replaces the sockets, processes and data directories of a Cluster. Operator commands, and so
// backups, do not work in it.
type Simulation interface {
	// Network serves the issuer and the status requests. No fault affects it.
	env.Network
	AddMachine(id shard.NodeID, isGatewayOnly bool) Machine
	// The rest are the methods of network.Emulator.
	SetBlocking(network.Blocking, *bool) error
	SetBandwidth(network.Bandwidth, *bool) error
	SetJitter(network.Jitter, *bool) error
	CountSentBytes(network.Endpoint, *int64) error
}

// Machine runs one node of a Simulation.
type Machine interface {
	// StartNode closes log when the node has ended.
	StartNode(config *node.Config, log io.WriteCloser) Process
	// GetFS returns the current disk, which the end of a process replaces.
	GetFS() vfs.FS
	// CopyDirectory makes a crash-consistent copy.
	CopyDirectory(destination, source string) error
}

// Process is one run of a node.
type Process interface {
	Signal(os.Signal) error
	SetPaused(isPaused bool) error
	// Wait returns the cause of the exit.
	Wait() error
	// GetID returns the ID of the operating system's process in which the node runs.
	GetID() int
}

func (c *Cluster) getNetwork() env.Network {
	if c.options.Simulation != nil {
		return c.options.Simulation
	}
	return env.System
}

func (c *Cluster) allocateAddress() string {
	if c.options.Simulation == nil {
		address := freeport.ReserveAddress()
		c.reservedAddresses.Store(address, struct{}{})
		return address
	}
	return fmt.Sprintf("127.0.0.1:%d", freeport.FirstPort+c.simulatedPortCount.Add(1))
}

func (c *Cluster) releaseAddresses() {
	for address := range c.reservedAddresses.Range {
		c.reservedAddresses.Delete(address)
		freeport.ReleaseAddresses(address.(string))
	}
}

func (c *Cluster) connectSimulatedEmulator() error {
	server := rpc.NewServer()
	clientEnd, serverEnd := net.Pipe()
	c.emulator = &emulatorProcess{client: rpc.NewClient(clientEnd)}
	go server.ServeConn(serverEnd)
	return server.RegisterName("Emulator", c.options.Simulation)
}

// GetFS returns the file system of the node's data and ledger directories.
func (n *Node) GetFS() vfs.FS {
	if n.machine != nil {
		return n.machine.GetFS()
	}
	return vfs.Default
}

func (n *Node) copyDirectory(destination, source string) error {
	if n.machine != nil {
		return n.machine.CopyDirectory(destination, source)
	}
	return os.CopyFS(destination, os.DirFS(source))
}
