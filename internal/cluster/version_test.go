package cluster

import (
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

const nextVersion = shard.LatestVersion + 1

// restartWithVersions restarts nodes as a program that supports the cluster versions up to maxVersion.
func (c *testCluster) restartWithVersions(maxVersion shard.Version, ids ...shard.NodeID) {
	c.template.Versions = VersionRange{Min: shard.Version4, Max: maxVersion}
	for _, id := range ids {
		c.killNode(id)
		if started := c.startNode(id); id == gatewayID {
			c.gateway = started
		}
		c.waitUntilStatus("the restarted node's report", func(status Status) bool {
			return status.Healthy && slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool {
				return node.ID == id && node.Versions.Max == maxVersion
			})
		})
	}
}

// proposeAndReadStamp returns the version under which the leader applies a new command.
func (c *testCluster) proposeAndReadStamp() (stamp shard.Version) {
	waitUntil(c.t, "an applied command", func() (bool, any) {
		replica, _ := c.machines[c.findLeader(accountShard)].replicas.Load(accountShard)
		result, err := replica.(shard.Replica).Propose(c.t.Context(), []byte(ledgerVersionCommand))
		stamp, _ = result.(shard.Version)
		return err == nil, err
	})
	return stamp
}

func (c *testCluster) waitForFinalizeError(expected string) {
	c.t.Helper()
	waitUntil(c.t, expected, func() (bool, any) {
		version, err := c.gateway.FinalizeUpgrade(c.t.Context())
		if err == nil {
			c.t.Fatalf("FinalizeUpgrade returned version %d, expected the error %q", version, expected)
		}
		return strings.Contains(err.Error(), expected), err
	})
}

func TestClusterVersionRisesOnlyOnceEveryNodeSupportsIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.restartWithVersions(nextVersion, firstNodes...)
	c.waitForFinalizeError("node 1000 supports version")
	c.restartWithVersions(shard.LatestVersion, 1) // a rollback
	c.restartWithVersions(nextVersion, gatewayID)
	c.waitForFinalizeError("node 1 supports version")
	c.killNode(1)
	c.waitForFinalizeError("node 1 is not reporting")
	if stamp := c.proposeAndReadStamp(); stamp != shard.LatestVersion {
		t.Fatalf("the stamp is %d before the finalization, expected %d", stamp, shard.LatestVersion)
	}

	c.restartWithVersions(nextVersion, 1)
	waitUntil(t, "the finalization", func() (bool, any) {
		version, err := c.gateway.FinalizeUpgrade(t.Context())
		return err == nil && version == nextVersion, err
	})
	for _, id := range firstNodes {
		waitUntil(t, "the new version on each node", func() (bool, any) {
			return c.machines[id].node.topology.Load().GetClusterVersion() == nextVersion, id
		})
	}
	if stamp := c.proposeAndReadStamp(); stamp != nextVersion {
		t.Fatalf("the stamp is %d after the finalization, expected %d", stamp, nextVersion)
	}

	c.killNode(1)
	config := c.buildConfig(1)
	config.Versions, config.Services = VersionRange{}, newLedgerServices(c.machines[1].replicas)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	config.Listener = listener
	if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "start a later release") {
		t.Fatalf("Start of the previous program returned %v, expected a refusal", err)
	}
}

func TestLeaderWithAnOldTopologyKeepsTheShardsVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.restartWithVersions(nextVersion, firstNodes...)
	var leader shard.NodeID
	waitUntil(t, "an entry of the next version", func() (bool, any) {
		leader = c.findLeader(accountShard)
		c.machines[leader].node.host.SetClusterVersion(nextVersion)
		return c.proposeAndReadStamp() == nextVersion, leader
	})
	for _, id := range firstNodes {
		c.machines[id].node.host.SetClusterVersion(shard.LatestVersion)
	}
	c.killNode(leader)
	if stamp := c.proposeAndReadStamp(); stamp != nextVersion {
		t.Fatalf("the next leader's stamp is %d, expected %d", stamp, nextVersion)
	}
}

func TestNodeStopsAtAnEntryOfALaterVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.restartWithVersions(nextVersion, 1, 2)
	c.killNode(3)
	for _, id := range []shard.NodeID{1, 2} {
		c.machines[id].node.host.SetClusterVersion(nextVersion)
	}
	c.proposeAndReadStamp()
	c.template.Versions = VersionRange{}
	if err := <-c.startNode(3).Failed(); !regexp.MustCompile("needs cluster version.*start a later release").MatchString(err.Error()) {
		t.Fatalf("node 3 failed with %v, expected the entry's version", err)
	}
}
