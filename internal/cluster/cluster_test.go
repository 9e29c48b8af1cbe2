package cluster

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

var faultSeedCount = flag.Int("fault-seeds", 2, "number of seeds for TestRandomFaults")

func TestRouterPreservesErrorsAndReachesNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	gateway, data := c.gateway.Router(), c.machines[1].node.Router()
	requireNoError(t, c.gateway.WaitReady(t.Context()))
	gateway.RegisterNodeHandler(shard.FirstNodeMethod, func(request shard.Request) {
		request.Reply(fmt.Appendf(nil, "%s from %d", request.Payload, request.From), nil)
	})
	for _, router := range []shard.Router{gateway, data} {
		if _, err := router.Call(t.Context(), accountShard, ledgerRefuse, nil); status.Code(err) != codes.PermissionDenied {
			t.Errorf("refused call returned %v, expected PermissionDenied", err)
		}
		if _, err := router.Call(t.Context(), accountShard, ledgerAppend, make([]byte, shard.MaxCommandBytes+1)); !errors.Is(err, shard.ErrTooLarge) {
			t.Errorf("oversized call returned %v, expected ErrTooLarge", err)
		}
		if _, err := router.CallNode(t.Context(), 1, shard.FirstNodeMethod, nil); !errors.Is(err, shard.ErrNotApplied) {
			t.Errorf("call without a handler returned %v, expected ErrNotApplied", err)
		}
		reply, err := router.CallNode(t.Context(), gatewayID, shard.FirstNodeMethod, []byte("ping"))
		if expected := fmt.Sprint("ping from ", router.NodeID()); err != nil || string(reply) != expected {
			t.Errorf("CallNode returned %q, %v, expected %q", reply, err, expected)
		}
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(c.machines[1].node.Collector())
	if families, err := registry.Gather(); err != nil || len(families) == 0 {
		t.Errorf("gathered %d metrics, error %v", len(families), err)
	}
}

func TestLargeRepliesDoNotShareTheLaneOfMessages(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	requireNoError(t, c.gateway.WaitReady(t.Context()))
	leader := c.machines[1].node
	leader.transport.RegisterHandler(methodShardRequest, func(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		if shard.ID(message.Tag>>32) == accountShard {
			reply([]byte{byte(message.Lane)}, nil)
		} else {
			leader.router.handleShardRequest(from, message, reply)
		}
	})
	largeReplyContext := traffic.WithLargeReplies(t.Context())
	for expected, ctx := range map[peer.Lane]context.Context{
		peer.LaneRequest:    t.Context(),
		peer.LaneLargeReply: largeReplyContext,
		peer.LaneRevocation: traffic.WithClass(largeReplyContext, traffic.Revocation),
	} {
		reply, err := c.gateway.Router().Call(ctx, accountShard, ledgerCount, nil)
		if err != nil || peer.Lane(reply[0]) != expected {
			t.Errorf("the call used lane %v, error %v, expected lane %d", reply, err, expected)
		}
	}
}

func TestStartRejectsInvalidConfig(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"node ID is 0":            func(c *Config) { c.NodeID = 0 },
		"lists node 1 twice":      func(c *Config) { c.InitialMembers = []Member{{ID: 1}, {ID: 1}} },
		"is inside DataDirectory": func(c *Config) { c.RuntimeDirectory = c.DataDirectory + "/run" },
		"gateway-only node 1":     func(c *Config) { c.GatewayOnly = true },
		"requires Archive":        func(c *Config) { c.Archive = nil },
		"shard counts":            func(c *Config) { c.Layout.GroupShardCount = -1 },
		"of node 1, expected":     func(c *Config) { c.NodeID = 2 },
		"the cluster has layout":  func(c *Config) { c.Layout.GroupShardCount = 5 },
		"a replica of node 1, expected node 2": func(c *Config) {
			c.NodeID = 2
			truncated, err := c.DataFS.Create(c.DataDirectory+"/format.json", vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			requireNoError(t, truncated.Close())
		},
	} {
		config := Config{
			NodeID: 1, ListenAddress: "127.0.0.1:0", TLS: peertest.NewTLSConfig(t.Name()),
			InitialMembers: []Member{{ID: 1}}, Archive: archivetest.NewStore().Open(), Logger: slog.New(slog.DiscardHandler),
			DataFS: vfs.NewMem(), DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Services: newLedgerServices(&sync.Map{}),
		}
		node, err := Start(config)
		requireNoError(t, err)
		requireNoError(t, node.WaitReady(t.Context()), node.Close())
		modify(&config)
		if _, err := Start(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start returned %v, expected an error containing %q", err, expected)
		}
	}
}

func TestLeaderPartition(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string][2]bool{"both ways": {true, true}, "outbound": {true, false}, "inbound": {false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			w, leader := c.startWorkload(), c.findLeader(accountShard)
			replica, _ := c.machines[leader].replicas.Load(accountShard)
			c.setBlocked(leader, blocked[0], blocked[1])
			if err := replica.(shard.Replica).ReadBarrier(t.Context()); !errors.Is(err, shard.ErrNotLeader) {
				t.Errorf("the partitioned leader's read barrier returned %v, expected ErrNotLeader", err)
			}
			w.waitForProgress()
			c.setBlocked(leader, false, false)
			w.stopAndVerify()
		})
	}
}

func TestPredecessorEndFollowsTheLastReadAndPrecedesTheElection(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	findReplica := func(id shard.NodeID) shard.Replica {
		replica, _ := c.machines[id].replicas.Load(accountShard)
		return replica.(shard.Replica)
	}
	var leader shard.NodeID
	var readStart time.Time
	waitUntil(t, "a read", func() (bool, any) {
		leader, readStart = c.findLeader(accountShard), time.Now()
		err := findReplica(leader).ReadBarrier(t.Context())
		return err == nil, err
	})
	c.setBlocked(leader, true, true)
	var successor context.Context
	waitUntil(t, "a successor", func() (bool, any) {
		successor = cmp.Or(findReplica(leader%3+1).LeaderContext(), findReplica((leader+1)%3+1).LeaderContext())
		return successor != nil, nil
	})
	if end := shard.GetPredecessorEnd(successor); end.Before(readStart) || time.Since(end) < c.template.Tuning.TickInterval {
		t.Errorf("the predecessor ended %v after its last read and %v ago", end.Sub(readStart), time.Since(end))
	}
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	for _, id := range firstNodes {
		node := c.machines[id].node
		node.host.HandOverLeadership(t.Context())
		waitUntil(t, "the handover", func() (bool, any) { return node.host.GetStatistics().LeaderCount == 0, lazyStatus{c} })
		requireNoError(t, node.Close())
		w.waitForProgress()
		c.startNode(id)
		c.waitUntilHealthy()
	}
	w.stopAndVerify()
	if w.failureCount.Load() != 0 {
		t.Errorf("%d calls failed, expected 0", w.failureCount.Load())
	}
}

func TestAddDrainAndRemoveNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	client, err := Connect(t.Context(), c.template.TLS, []Member{{ID: 2, Address: c.getProxy(gatewayID, 2).Address}})
	requireNoError(t, err)
	defer func() { requireNoError(t, client.Close()) }()
	if err := client.DrainNode(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "add a node first") {
		t.Fatalf("draining one of three nodes returned %v, expected a refusal", err)
	}
	c.startNode(4)
	c.waitUntilStatus("leaders on the new node", func(s Status) bool { return s.Healthy && s.Nodes[3].LeaderCount > 0 })
	requireNoError(t, client.DrainNode(t.Context(), 1))
	drained := c.machines[1].node.host
	waitUntil(t, "deletion of the drained replicas", func() (bool, any) {
		return drained.GetStatistics().ReplicaCount == 0, drained.GetStatistics()
	})
	c.killNode(1)
	if err := client.RemoveNode(t.Context(), 1); err != nil {
		t.Fatalf("removing the node right after its stop failed: %v", err)
	}
	c.waitUntilStatus("a topology without node 1", func(s Status) bool { return s.Nodes[0].ID == 2 })
	w.stopAndVerify()
}

func TestDeadNodesAreRebuilt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.DeadNodeTimeout = 2 * time.Second })
	w := c.startWorkload()
	for _, id := range []shard.NodeID{1, 2} {
		c.killNode(id)
		c.startNode(id + 3)
		c.waitUntilStatus("the rebuild", func(s Status) bool { return s.Healthy && s.Nodes[id-1].ReplicaCount == 0 })
	}
	w.stopAndVerify()
}

// A rebooted replica cannot be verified while a voter is down, but three of
// five replicas can replace it.
func TestQuorumReadmitsUnverifiableReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, func(config *Config) { config.ReplicationFactor = 5 })
	w := c.startWorkload()
	c.killNode(5)
	c.cutPower(4)
	rebooted := c.startNode(4).host
	waitUntil(t, "readmission", func() (bool, any) { return rebooted.GetStatistics().InstalledSnapshotCount >= 5, lazyStatus{c} })
	c.startNode(5)
	w.stopAndVerify()
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			nodeCount := 3 + 2*(seed%2)
			c := startTestCluster(t, nodeCount, func(config *Config) { config.DeadNodeTimeout = time.Second })
			random, w := rand.New(rand.NewPCG(uint64(seed), 0)), c.startWorkload()
			for range 3 {
				// A round loses one disk or reboots other nodes. Both at once can need an operator (I8), and come last.
				losesDisk, lossy := random.IntN(2) == 0, shard.NodeID(1+random.IntN(nodeCount))
				replacement := []*vfs.MemFS{c.copyDisk(lossy), vfs.NewCrashableMem()}[random.IntN(2)]
				for step := range 8 {
					c.injectRandomFault(random, shard.NodeID(1+random.IntN(nodeCount)), !losesDisk)
					if step == 4 && losesDisk {
						c.stopAtRandom(random, lossy, true)
						c.machines[lossy].disk = replacement
						c.startNode(lossy)
					}
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				}
				for index := range nodeCount {
					c.healNode(shard.NodeID(index + 1))
				}
				c.waitUntilHealthy()
				w.waitForProgress()
			}
			c.injectFaultsBesideACutLink(w, c.shuffleMembers(random)[:2]...)
			c.injectFaultsBesideACutLink(w, gatewayID, c.findLeader(accountShard))
			w.stopAndVerify() // An unsafe recovery could overwrite a divergence.
			w.startClients()
			c.injectRebootBesideALostDisk(random, w)
			// An unsafe recovery may lose the writes that race it, but none from before it while a majority is intact.
			w.cancel()
			w.clients.Wait()
			c.recoverUnavailableShards()
			w.startClients()
			w.stopAndVerify()
		})
	}
}

func (c *testCluster) injectRandomFault(random *rand.Rand, id shard.NodeID, mayReboot bool) {
	switch choice := random.IntN(4); {
	case c.machines[id].node == nil || choice == 0:
		c.healNode(id)
	case choice == 1:
		c.setBlocked(id, random.IntN(3) > 0, random.IntN(3) > 0)
	default:
		c.stopAtRandom(random, id, mayReboot)
	}
}

func (c *testCluster) stopAtRandom(random *rand.Rand, id shard.NodeID, mayReboot bool) {
	if random.IntN(2) == 0 && mayReboot {
		c.cutPower(id)
	}
	c.killNode(id)
}

func (c *testCluster) healNode(id shard.NodeID) {
	c.setBlocked(id, false, false)
	if c.machines[id].node == nil {
		c.startNode(id)
	}
}

func TestPacedNodesKeepAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	for _, failing := range firstNodes {
		for _, id := range firstNodes {
			pacer := c.machines[id].node.transport.Pacer()
			for range 1 << 20 { // keeps the node paced for several seconds
				pacer.RecordRequest()
			}
			waitUntil(t, "a pacing period", func() (bool, any) { return pacer.GetPeriod() > 0, pacer.GetPeriod() })
		}
		w.waitForProgress()
		c.cutPower(failing)
		w.waitForProgress()
		c.startNode(failing)
		c.waitUntilHealthy()
	}
	w.stopAndVerify()
}
