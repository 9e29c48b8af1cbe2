// Package cluster joins nodes into a cluster, places shard replicas on them,
// and routes requests to shard leaders.
//
// The placement shard holds the Topology: the nodes, and the target nodes of
// each shard. Every node caches it and each shard's leader moves its own
// replicas towards the targets, so requests never wait for the placement shard.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// The peer methods of this package.
const (
	methodShardRequest = rafthost.FirstClusterMethod + iota
	methodFindLeader
	methodDiscover
	methodRestartShard
	methodGetSpeeds
	methodGetWallClock
	methodReadChunk
	methodClaimChain
	methodFindRecoveryPoint
	methodLoadArchive
	methodFindShardPoint
	methodAnnounceRegistration
)

const (
	handOverTimeout   = 3 * time.Second
	maxReadinessDelay = 250 * time.Millisecond
)

// Node is one running member of a cluster.
type Node struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	transport  *peer.Transport
	router     *router
	host       *rafthost.Host      // nil on a gateway-only node
	backups    *continuous.Backups // likewise
	failure    chan error
	closeOnce  func() error
	speed      *speedMonitor
	// initialReplicaID is this node's Raft ID if the cluster is created now. It
	// is not stored in the data directory beforehand, so no restored disk can claim it again (I8).
	initialReplicaID rafthost.ReplicaID
	// earlierOfferedIDs are those of the processes that stopped before they had created their replicas.
	earlierOfferedIDs []rafthost.ReplicaID

	placementLeader     atomic.Pointer[placementLeader] // of the latest term in which this node has led
	isCheckingSuccessor atomic.Bool
	clockCorrection     atomic.Pointer[clockCorrection]

	generation directoryGeneration
	// publishedAddresses maps a shard.NodeID to the address that findMovedPeers has read.
	publishedAddresses sync.Map
	// announcedRegistrations maps a shard.NodeID to its latest registration, from announceRegistration.
	announcedRegistrations sync.Map

	topologyMutex sync.Mutex               // serializes updates
	topology      atomic.Pointer[Topology] // nil until the node has joined
}

// Start opens the node's storage and returns without waiting for other nodes.
// It takes ownership of config.Listener.
func Start(config Config) (*Node, error) {
	config.applyDefaults()
	err := config.validate()
	if err == nil && config.Listener == nil {
		config.Listener, err = config.Environment.Listen(config.ListenAddress)
	} else if err != nil && config.Listener != nil {
		err = errors.Join(err, config.Listener.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("start node %d: %w", config.NodeID, err)
	}
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.Listener.Addr().String())
	n := newNode(config)
	if err := n.openStorage(); err != nil {
		return nil, errors.Join(err, n.Close(), config.Listener.Close())
	}
	n.recordOfferedID()
	n.registerHandlers()
	n.transport.StartAccepting(config.Listener)
	n.goroutines.Go(n.runMembership)
	n.goroutines.Go(n.speed.runChecks)
	return n, nil
}

func newNode(config Config) *Node {
	n := &Node{config: config, failure: make(chan error, 1), initialReplicaID: rafthost.NewReplicaID(config.NodeID)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.closeOnce = sync.OnceValue(n.shutDown)
	n.transport = peer.NewTransport(peer.Config{
		NodeID: config.NodeID, AdvertiseAddress: config.AdvertiseAddress, TLS: config.TLS,
		ListAddresses: n.listAddresses, Logger: config.Logger, Environment: config.Environment,
		HandleSuccessor: n.handleSuccessor, GetRegisteredAddress: n.getRegisteredAddress,
		IsPermitted: n.isPermitted, ClientNodeID: clientNodeID,
	})
	n.router, n.speed = newRouter(n), newSpeedMonitor(n)
	n.goroutines.Go(n.router.monitorCalls)
	return n
}

func (n *Node) openStorage() (err error) {
	if n.config.GatewayOnly {
		return nil
	}
	services := map[shard.Kind]shard.ServiceFactory{shard.KindPlacement: n.newPlacementService}
	maps.Copy(services, n.config.Services)
	n.backups = continuous.NewBackups(n.config.Archive.GetBulkStore())
	hostConfig := rafthost.HostConfig{
		NewBackupWriter: n.newBackupWriter, SegmentObjects: n.config.Archive.GetBulkStore(),
		GetClusterID: func() uint64 { return n.topology.Load().ClusterID },
		Tuning:       n.config.Tuning, Transport: n.transport, Router: n.router, Services: services, Logger: n.config.Logger,
		DataFS: n.config.DataFS, DataDirectory: n.config.DataDirectory, RuntimeDirectory: n.config.RuntimeDirectory,
		RuntimeFS: n.config.Environment.RuntimeFS, RepairMetadata: n.repairTopologyFile,
		LedgerFS: n.config.Environment.FS, LedgerDirectory: n.config.LedgerDirectory, OpenChain: n.openChain, MaxVersion: n.config.Versions.Max,
	}
	if err := n.prepareExchangedVolume(hostConfig); err != nil {
		return err
	}
	n.host, err = rafthost.OpenHost(hostConfig)
	if err != nil {
		return err
	}
	n.goroutines.Go(func() {
		select {
		case err := <-n.host.Failed():
			n.fail(err)
		case <-n.ctx.Done():
		}
	})
	if err := cmp.Or(n.checkSuccessor(), n.checkRestoredPlacement()); err != nil {
		return errors.Join(err, n.config.recordCluster(&Topology{}))
	}
	return n.loadTopology()
}

func (n *Node) registerHandlers() {
	n.transport.RegisterHandler(methodDiscover, n.handleDiscover)
	n.transport.RegisterHandler(methodAnnounceRegistration, n.handleAnnounceRegistration)
	n.transport.RegisterHandler(methodGetSpeeds, n.speed.handleGetSpeeds)
	if n.host != nil {
		n.transport.RegisterHandler(methodGetWallClock, handleGetWallClock)
		n.transport.RegisterHandler(methodShardRequest, n.router.handleShardRequest)
		n.transport.RegisterHandler(methodFindLeader, n.router.handleFindLeader)
		n.transport.RegisterHandler(methodReadChunk, buildRecoveryHandler(n, n.serveReadChunk))
		n.transport.RegisterHandler(methodFindRecoveryPoint, n.handleFindRecoveryPoint)
		n.transport.RegisterHandler(methodLoadArchive, n.handleLoadArchive)
		n.transport.RegisterHandler(methodFindShardPoint, buildRecoveryHandler(n, n.serveFindShardPoint))
		n.transport.RegisterHandler(methodClaimChain, buildRecoveryHandler(n, n.serveClaimChain))
		n.transport.RegisterHandler(methodRestartShard, buildRecoveryHandler(n, n.serveRestartShard))
	}
}

func (n *Node) getRegisteredAddress(id shard.NodeID) string { return n.findRegistration(id).address }

// listAddresses includes the configured addresses, because the topology is outdated after all nodes have moved.
func (n *Node) listAddresses(id shard.NodeID, announced string) (addresses []string) {
	if address := cmp.Or(n.config.AddressOverrides[id], announced); address != "" {
		return []string{address}
	}
	if topology := n.topology.Load(); topology != nil && topology.Nodes[id].Address != "" {
		addresses = append(addresses, topology.Nodes[id].Address)
	}
	if address, found := n.publishedAddresses.Load(id); found && !slices.Contains(addresses, address.(string)) {
		addresses = append(addresses, address.(string))
	}
	for _, member := range slices.Concat(n.config.SeedMembers, n.config.InitialMembers) {
		if member.ID == id && !slices.Contains(addresses, member.Address) {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// Router returns the node's router.
func (n *Node) Router() shard.Router { return n.router }

// IsIsolated reports whether the node is cut off from most of its peers.
func (n *Node) IsIsolated() bool { return n.transport.IsIsolated() }

// GetLink returns the budget of everything that the node sends.
func (n *Node) GetLink() *traffic.Link { return n.transport.GetLink() }

// MeasureQueueDelay is peer.Transport.MeasureQueueDelay.
func (n *Node) MeasureQueueDelay() time.Duration {
	return n.transport.MeasureQueueDelay(n.speed.usesProcessors.Load())
}

// MeasureInputDelay is peer.Transport.MeasureInputDelay.
func (n *Node) MeasureInputDelay() time.Duration { return n.transport.MeasureInputDelay() }

// ExchangePushLag is peer.Transport.ExchangePushLag.
func (n *Node) ExchangePushLag(lag time.Duration) time.Duration {
	return n.transport.ExchangePushLag(lag)
}

// Failed delivers an error that the node cannot continue from, such as a disk
// failure. The process should close the node and exit.
func (n *Node) Failed() <-chan error { return n.failure }

func (n *Node) fail(err error) {
	select {
	case n.failure <- err:
	default:
	}
}

// WaitReady blocks until the topology lists this node and a leader of every
// shard has been reached.
func (n *Node) WaitReady(ctx context.Context) error {
	for !n.isRegistered() {
		if !shard.SleepContext(ctx, discoveryInterval) {
			return fmt.Errorf("node %d has not joined the cluster: %w", n.config.NodeID, ctx.Err())
		}
	}
	pending := slices.Collect(maps.Values(n.router.routes))
	for delay := discoveryInterval; ; delay = min(2*delay, maxReadinessDelay) {
		if pending = slices.DeleteFunc(pending, (*route).hasLeader); len(pending) == 0 {
			return nil
		}
		for _, route := range pending {
			route.probeTargets()
		}
		if !shard.SleepContext(ctx, delay) {
			return fmt.Errorf("shard %s has no leader: %w", pending[0].id, ctx.Err())
		}
	}
}

// Close hands over the node's leaderships and stops it.
func (n *Node) Close() error {
	if n.host != nil {
		ctx, cancel := context.WithTimeout(n.ctx, handOverTimeout)
		defer cancel()
		n.host.HandOverLeadership(ctx)
	}
	return n.closeOnce()
}

func (n *Node) shutDown() error {
	n.cancel()
	n.transport.Close()
	n.goroutines.Wait()
	if n.host == nil {
		return nil
	}
	return n.host.Close()
}
