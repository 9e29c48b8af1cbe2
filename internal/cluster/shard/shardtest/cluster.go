// Package shardtest runs shard services in memory, without Raft, disks or
// sockets, and injects the faults that a replicated cluster exposes them to.
package shardtest

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// DataNode is the node that hosts every shard.
const DataNode shard.NodeID = 1

// Fault is the treatment of one shard request.
type Fault int

// The faults that an Interceptor can select.
const (
	NoFault Fault = iota
	// DropRequest fails the call with shard.ErrNotApplied.
	DropRequest
	// DropReply serves the request and fails the call with shard.ErrOutcomeUnknown.
	DropReply
	// DuplicateRequest serves the request twice and returns the second reply.
	DuplicateRequest
)

// Interceptor selects the fault for a request. It runs on the caller's goroutine.
type Interceptor func(id shard.ID, method shard.Method, payload []byte) Fault

// Cluster holds one replica of every shard.
type Cluster struct {
	ctx    context.Context
	layout shard.Layout

	mutex       sync.Mutex
	replicas    map[shard.ID]*replica
	routers     map[shard.NodeID]*router
	interceptor Interceptor
}

// NewCluster starts the shards of each kind in factories, and stops them when
// the test ends.
func NewCluster(t testing.TB, layout shard.Layout, factories map[shard.Kind]shard.ServiceFactory) *Cluster {
	c := &Cluster{ctx: t.Context(), layout: layout, replicas: map[shard.ID]*replica{}, routers: map[shard.NodeID]*router{}}
	for kind, factory := range factories {
		for _, id := range layout.ListShards(kind) {
			c.replicas[id] = newReplica(id, shard.NewMemoryStore(), factory, c.Router(DataNode))
		}
	}
	for id, replica := range c.replicas {
		replica.start()
		t.Cleanup(func() { c.getReplica(id).stop() })
	}
	return c
}

func (c *Cluster) getReplica(id shard.ID) *replica {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replicas[id]
}

// Replica returns the current leader of a shard.
func (c *Cluster) Replica(id shard.ID) shard.Replica { return c.getReplica(id) }

// Disk returns the disk of a shard, which is the same for all its leaders.
func (c *Cluster) Disk(id shard.ID) *Disk { return c.getReplica(id).Disk }

// Service returns the service of the current leader of a shard.
func (c *Cluster) Service(id shard.ID) shard.Service { return c.getReplica(id).service }

// Router returns the router of a node. Nodes other than DataNode hold no data.
func (c *Cluster) Router(node shard.NodeID) shard.Router { return c.getRouter(node) }

func (c *Cluster) getRouter(node shard.NodeID) *router {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.routers[node] == nil {
		c.routers[node] = &router{cluster: c, node: node}
	}
	return c.routers[node]
}

// ChangeLeader deposes a shard's leader and starts a new Service on a copy of
// its store.
func (c *Cluster) ChangeLeader(id shard.ID) {
	previous := c.getReplica(id)
	previous.stop()
	next := newReplica(id, previous.cloneStore(), previous.factory, c.Router(DataNode))
	next.Disk = previous.Disk
	c.mutex.Lock()
	c.replicas[id] = next
	c.mutex.Unlock()
	next.start()
}

// SetAvailable simulates the loss or the return of a shard's quorum.
func (c *Cluster) SetAvailable(id shard.ID, available bool) {
	if current := c.getReplica(id); !available {
		current.stop()
	} else if current.LeaderContext() == nil {
		c.ChangeLeader(id)
	}
}

// SetInterceptor replaces the interceptor. Nil removes it.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptor = interceptor
}

func (c *Cluster) selectFault(id shard.ID, method shard.Method, payload []byte) Fault {
	c.mutex.Lock()
	interceptor := c.interceptor
	c.mutex.Unlock()
	if interceptor == nil {
		return NoFault
	}
	return interceptor(id, method, payload)
}

type router struct {
	cluster  *Cluster
	node     shard.NodeID
	handlers sync.Map // shard.Method to func(shard.Request)
}

func (r *router) NodeID() shard.NodeID { return r.node }

func (r *router) Layout() shard.Layout { return r.cluster.layout }

func (r *router) Call(ctx context.Context, id shard.ID, method shard.Method, payload []byte) ([]byte, error) {
	return shard.AwaitCallback(ctx, func(callback func([]byte, error)) { r.CallAsync(ctx, id, method, payload, callback) })
}

func (r *router) CallAsync(ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func([]byte, error)) {
	fault := r.cluster.selectFault(id, method, payload)
	leader := r.cluster.getReplica(id)
	if fault == DropRequest || leader == nil || leader.LeaderContext() == nil {
		callback(nil, fmt.Errorf("%w: shard %s is unreachable", shard.ErrNotApplied, id))
		return
	}
	deliver := func(reply func([]byte, error)) {
		leader.service.HandleRequest(shard.Request{
			Context: leader.ctx, From: r.node, Method: method, Payload: payload, Reply: reply,
			Class: traffic.GetClass(ctx), Deadline: traffic.GetDeadline(ctx),
		})
	}
	switch fault {
	case DropReply:
		deliver(func([]byte, error) { callback(nil, fmt.Errorf("%w: reply dropped", shard.ErrOutcomeUnknown)) })
	case DuplicateRequest:
		shard.ReportRepetition(ctx)
		deliver(func([]byte, error) { go deliver(callback) })
	default:
		deliver(callback)
	}
}

func (r *router) RegisterNodeHandler(method shard.Method, handler func(shard.Request)) {
	r.handlers.Store(method, handler)
}

func (r *router) CallNode(ctx context.Context, node shard.NodeID, method shard.Method, payload []byte) ([]byte, error) {
	return shard.AwaitCallback(ctx, func(callback func([]byte, error)) {
		if err := r.deliverToNode(node, method, payload, callback); err != nil {
			callback(nil, err)
		}
	})
}

func (r *router) SendToNode(node shard.NodeID, _ traffic.Class, method shard.Method, payload []byte) error {
	return r.deliverToNode(node, method, payload, func([]byte, error) {})
}

func (r *router) deliverToNode(node shard.NodeID, method shard.Method, payload []byte, reply func([]byte, error)) error {
	handler, found := r.cluster.getRouter(node).handlers.Load(method)
	if !found {
		return fmt.Errorf("%w: node %d has no handler for method %d", shard.ErrNotApplied, node, method)
	}
	handler.(func(shard.Request))(shard.Request{Context: r.cluster.ctx, From: r.node, Method: method, Payload: payload, Reply: reply})
	return nil
}
