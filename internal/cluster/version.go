package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// VersionRange lists the cluster versions at which a program can run.
type VersionRange struct {
	Min shard.Version `json:"min"`
	Max shard.Version `json:"max"`
}

// supportedVersions is the range of this program.
var supportedVersions = VersionRange{Min: shard.Version4, Max: shard.LatestVersion}

// String returns the range in the form "4-5", or "4".
func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Max)
	}
	return fmt.Sprintf("%d-%d", r.Min, r.Max)
}

// GetClusterVersion returns the version with which leaders stamp their entries. A topology of an
// earlier release has none, and all its nodes have stopped for the upgrade to shard.Version4.
func (t *Topology) GetClusterVersion() shard.Version { return cmp.Or(t.ClusterVersion, shard.Version4) }

func (r VersionRange) checkSupport(topology *Topology) error {
	switch version := topology.GetClusterVersion(); {
	case version > r.Max:
		return fmt.Errorf("the cluster version is %d, but this program supports at most %d; start a later release", version, r.Max)
	case version < r.Min:
		return fmt.Errorf("the cluster version is %d, but this program needs at least %d; "+
			"finalize the upgrade to the previous release first", version, r.Min)
	}
	return nil
}

// FinalizeUpgrade raises the cluster version to the highest that the nodes support, and returns it.
// Afterwards no node starts with a program that lacks that version.
func (n *Node) FinalizeUpgrade(ctx context.Context) (version shard.Version, err error) {
	// A new placement leader, as after the restart of the last node, has yet to receive the reports.
	err = n.repeatWhileRefused(ctx, notReportingText, func() error { return n.callPlacement(ctx, placementFinalize, nil, &version) })
	return version, err
}

// notReportingText identifies a refusal of placementFinalize.
const notReportingText = "is not reporting; start or remove it"

// finalizeUpgrade requires a current report of every node, since a stopped one may return with any program.
func (l *placementLeader) finalizeUpgrade(any) (any, error) {
	var version shard.Version
	err := l.updateTopology(func(next *Topology, observed observations) error {
		reports := l.copyReports()
		version = next.GetClusterVersion()
		for _, report := range reports {
			version = max(version, report.Versions.Max)
		}
		var refusals []error
		for _, id := range next.listNodeIDs() {
			if liveness := observed.liveness[id]; liveness != LivenessLive && liveness != LivenessDiskFull {
				refusals = append(refusals, fmt.Errorf("node %d %s", id, notReportingText))
			} else if supported := reports[id].Versions; supported.Max < version {
				refusals = append(refusals, fmt.Errorf("node %d supports version %s, expected %d; upgrade it", id, supported, version))
			}
		}
		next.ClusterVersion = version
		return errors.Join(refusals...)
	})
	return version, err
}

// CheckBeforeConversion refuses a start that would convert the data directory while another node still runs the
// release that wrote it. This node could then neither join nor go back. It changes no file.
func CheckBeforeConversion(config Config) error {
	config.applyDefaults()
	if config.GatewayOnly || !rafthost.NeedsConversion(rafthost.HostConfig{DataFS: config.DataFS, DataDirectory: config.DataDirectory}) {
		return nil
	}
	members := slices.Concat(config.InitialMembers, config.SeedMembers)
	var stored topologyFile
	if found, _ := durable.ReadJSON(config.DataFS, config.DataFS.PathJoin(config.DataDirectory, topologyFileName), &stored); found {
		members = nil // A retired machine may run anything.
		for _, record := range stored.Nodes {
			members = append(members, record.Member)
		}
	}
	transport := peer.NewTransport(peer.Config{
		NodeID: clientNodeID, TLS: config.TLS, Logger: config.Logger, Environment: config.Environment,
	})
	defer transport.Close()
	var probes errgroup.Group
	for _, member := range members {
		probes.Go(func() error {
			address := cmp.Or(config.AddressOverrides[member.ID], member.Address)
			if member.ID == config.NodeID || !transport.HasEarlierProtocol(address) {
				return nil
			}
			return fmt.Errorf("node %d at %s still runs an earlier release; stop all nodes before you start this one. "+
				"The data directory %s is unchanged", member.ID, address, config.DataDirectory)
		})
	}
	return probes.Wait()
}
