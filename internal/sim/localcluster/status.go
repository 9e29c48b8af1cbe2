package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/node"
)

const (
	pollInterval   = 20 * time.Millisecond
	waitTimeout    = 2 * time.Minute
	maxPolledNodes = 5
)

// FetchEndpoint returns the body of an operations endpoint, such as "/metrics".
func (n *Node) FetchEndpoint(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.OperationsAddress+path, nil)
	if err != nil {
		return nil, err
	}
	// Unlike the default transport, this one ignores the environment's proxy settings.
	transport := &http.Transport{DisableKeepAlives: true, DialContext: n.cluster.getNetwork().DialContext}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("node %d: %s: %s: %s", n.ID, path, response.Status, body)
	}
	return body, err
}

// GetStatus returns the cluster's status as this node sees it.
func (n *Node) GetStatus(ctx context.Context) (status node.Status, err error) {
	body, err := n.FetchEndpoint(ctx, "/status")
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// waitUntil polls check until it returns nil, ctx ends or a node exits by itself.
func (c *Cluster) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if !shard.SleepContext(ctx, pollInterval) || c.failure.Err() != nil {
			return errors.Join(ctx.Err(), context.Cause(c.failure), err)
		}
	}
}

// WaitReady waits until the node accepts clients.
func (n *Node) WaitReady(ctx context.Context) error {
	return n.cluster.waitUntil(ctx, func(ctx context.Context) error {
		_, err := n.FetchEndpoint(ctx, "/readyz")
		return err
	})
}

// WaitReady waits until every running node accepts clients.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, n := range c.Nodes() {
		if !n.IsRunning() {
			continue
		}
		if err := n.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// WaitHealthy is WaitReady, and also waits until every shard has a leader and all its replicas.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	return c.waitForStatus(ctx, func(status node.Status) error {
		for _, s := range status.Shards {
			if s.WaitReason != "" {
				return fmt.Errorf("shard %s: %s", s.Name, s.WaitReason)
			}
		}
		return nil
	})
}

// waitForStatus waits until check accepts the status of some node.
func (c *Cluster) waitForStatus(ctx context.Context, check func(node.Status) error) error {
	return c.waitUntil(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
		defer cancel()
		nodes := c.Nodes()
		rand.Shuffle(len(nodes), reflect.Swapper(nodes))
		nodes = nodes[:min(len(nodes), maxPolledNodes)]
		statuses := make(chan node.Status, len(nodes))
		for _, n := range nodes {
			go func() {
				status, _ := n.GetStatus(ctx)
				statuses <- status
			}()
		}
		err := errors.New("no node reports a status")
		for range nodes {
			if status := <-statuses; len(status.Shards) > 0 {
				if err = check(status); err == nil {
					break
				}
			}
		}
		return err
	})
}

// Placement names the voters of a shard.
type Placement struct {
	Leader    *Node
	Followers []*Node
}

// FindAccountShard waits until the shard of user's account has a leader, and returns its nodes.
func (c *Cluster) FindAccountShard(ctx context.Context, user string) (Placement, error) {
	return c.findShard(ctx, shard.KindAccount, []byte(user))
}

// FindGroupShard waits until the shard of a group has a leader, and returns its nodes.
func (c *Cluster) FindGroupShard(ctx context.Context, groupID []byte) (Placement, error) {
	return c.findShard(ctx, shard.KindGroup, groupID)
}

func (c *Cluster) findShard(ctx context.Context, kind shard.Kind, key []byte) (placement Placement, err error) {
	err = c.waitForStatus(ctx, func(status node.Status) error {
		id, nodes := status.Layout.LocateKey(kind, key), c.Nodes()
		for _, s := range status.Shards {
			if s.ID != id || s.Leader == 0 {
				continue
			}
			placement.Leader = nodes[s.Leader-1]
			for _, follower := range rafthost.SubtractNodes(s.Replicas, []shard.NodeID{s.Leader}) {
				placement.Followers = append(placement.Followers, nodes[follower-1])
			}
			return nil
		}
		return fmt.Errorf("shard %s has no leader", id)
	})
	return placement, err
}
