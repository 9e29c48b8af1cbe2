package localcluster

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"

	"korvel.example/korvel/internal/shard"
)

// link is one direction of the traffic between two nodes.
type link struct{ from, to shard.NodeID }

// network holds the proxies between nodes. A blocked link delivers its bytes only after it is
// unblocked, as TCP does when packets are dropped.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc

	mutex     sync.Mutex
	unblocked sync.Cond
	blocked   map[link]bool
}

func (n *network) initialize() {
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.unblocked.L, n.blocked = &n.mutex, map[link]bool{}
}

func (n *network) close() {
	n.cancel()
	n.unblockLinks(func(link) bool { return true })
}

// startProxy returns the address that direction.from dials instead of target.
func (n *network) startProxy(direction link, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go n.relayConnection(client, direction, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) relayConnection(client net.Conn, direction link, target string) {
	server, err := net.Dial("tcp", target)
	if err != nil {
		_ = client.Close()
		return
	}
	go n.copyBytes(server, client, direction)
	n.copyBytes(client, server, link{direction.to, direction.from})
}

func (n *network) copyBytes(destination, source net.Conn, direction link) {
	defer destination.Close()
	_, _ = io.Copy(destination, blockableReader{source, n, direction})
}

// blockableReader withholds bytes and errors while its link is blocked.
type blockableReader struct {
	source    io.Reader
	network   *network
	direction link
}

func (r blockableReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.network.mutex.Lock()
	defer r.network.mutex.Unlock()
	for r.network.blocked[r.direction] {
		r.network.unblocked.Wait()
	}
	return count, err
}

func (n *network) unblockLinks(matches func(link) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	maps.DeleteFunc(n.blocked, func(l link, _ bool) bool { return matches(l) })
	n.unblocked.Broadcast()
}

// Block stops the bytes that the node from sends to the node to, on the connections of both.
func (c *Cluster) Block(from, to *Node) error {
	if !c.options.EnablePartitions {
		return errors.New("a partition requires Options.EnablePartitions")
	}
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.blocked[link{from.ID, to.ID}] = true
	return nil
}

// Isolate blocks both directions between nodes and all other nodes. Clients still reach every node.
func (c *Cluster) Isolate(nodes ...*Node) error {
	for _, outside := range slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return slices.Contains(nodes, n) }) {
		for _, inside := range nodes {
			if err := cmp.Or(c.Block(inside, outside), c.Block(outside, inside)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Reconnect unblocks every link from or to nodes.
func (c *Cluster) Reconnect(nodes ...*Node) {
	c.network.unblockLinks(func(l link) bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.ID == l.from || n.ID == l.to })
	})
}

// Heal unblocks every link.
func (c *Cluster) Heal() { c.Reconnect(c.Nodes()...) }
