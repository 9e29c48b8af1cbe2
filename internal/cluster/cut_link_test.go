package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

// waitForCalls waits until each of nodes has called every shard and every other of nodes.
func (c *testCluster) waitForCalls(nodes []shard.NodeID) {
	for _, id := range nodes {
		c.machines[id].node.Router().RegisterNodeHandler(shard.FirstNodeMethod, func(request shard.Request) {
			request.Reply(fmt.Append(nil, request.From), nil)
		})
	}
	for _, from := range nodes {
		router := c.machines[from].node.Router()
		for _, to := range nodes {
			waitUntil(c.t, fmt.Sprintf("a call from node %d to node %d", from, to), func() (bool, any) {
				reply, err := router.CallNode(c.t.Context(), to, shard.FirstNodeMethod, nil)
				return string(reply) == fmt.Sprint(from), err
			})
		}
		for _, id := range listAllShards(c.template.Layout) {
			if id == placementShard {
				continue
			}
			waitUntil(c.t, fmt.Sprintf("a call from node %d to shard %s", from, id), func() (bool, any) {
				ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
				defer cancel()
				_, err := router.Call(ctx, id, ledgerCount, nil)
				return err == nil, err
			})
		}
	}
}

func hasWaitReason(text string) func(Status) bool {
	return func(status Status) bool {
		return !status.Healthy &&
			slices.ContainsFunc(status.Shards, func(s ShardStatus) bool { return strings.Contains(s.WaitReason, text) })
	}
}

func TestEveryNodeReachesEveryLeaderDespiteCutLinks(t *testing.T) {
	t.Parallel()
	for name, pairs := range map[string][][2]shard.NodeID{
		"both ways":    {{1, 2}, {2, 1}},
		"one way":      {{2, 1}},
		"gateway only": {{gatewayID, 1}, {1, gatewayID}, {gatewayID, 2}, {2, gatewayID}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			setCut := func(isCut bool) {
				for _, pair := range pairs {
					c.getProxy(pair[0], pair[1]).IsBlocked.Store(isCut)
				}
			}
			w := c.startWorkload()
			setCut(true)
			c.waitForCalls([]shard.NodeID{1, 2, 3, gatewayID})
			w.waitForProgress()
			if pairs[0][0] != gatewayID {
				c.waitUntilStatus("a report of the cut link", hasWaitReason("only through another node"))
			}
			setCut(false)
			c.waitUntilHealthy()
			w.stopAndVerify()
		})
	}
}

// A replica that hears its leader and cannot answer considers itself healthy.
func TestStatusReportsVoterThatCannotAnswerItsLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.setBlocked(2, true, false)
	c.waitUntilStatus("a report of the silent voter", hasWaitReason("nodes [2] are silent or behind"))
	c.setBlocked(2, false, false)
	c.waitUntilHealthy()
}
