package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// RestoreOptions configures RestoreNode.
type RestoreOptions struct {
	// PrepareShard, if set, edits each shard after it has been loaded. It must do the same on every node.
	PrepareShard func(id shard.ID, store shard.Store)
	// ReportProgress may be nil.
	ReportProgress backup.ProgressFunc
	// IsClone gives the cluster chains of its own in the archive, so that it never replaces production.
	IsClone bool
	// NewMachine returns the state machine with which RestoreNodeFromArchive replays the entries of a shard.
	NewMachine func(id shard.ID) shard.StateMachine
}

func (o RestoreOptions) finishShard(id shard.ID, store shard.Store, byteCount int64) {
	if o.PrepareShard != nil {
		o.PrepareShard(id, store)
	}
	if o.ReportProgress != nil {
		o.ReportProgress(id, byteCount)
	}
}

// buildOrigin takes an ID of the restored rows.
func (o RestoreOptions) buildOrigin(sourceID string) string {
	if o.IsClone {
		return cloneOriginPrefix + sourceID
	}
	return sourceID
}

// ListRestoredShards checks that source fits config, and returns the shards that RestoreNode loads.
func ListRestoredShards(config Config, source *backup.Backup) ([]shard.ID, error) {
	return config.listRestoredShards(source.Layout)
}

func (c *Config) listRestoredShards(expected shard.Layout) ([]shard.ID, error) {
	ids, err := c.listInitialShards()
	if actual := c.Layout; err == nil && actual != expected {
		return nil, fmt.Errorf("the backup has %d account and %d group shards, but the node is configured with %d and %d",
			expected.AccountShardCount, expected.GroupShardCount, actual.AccountShardCount, actual.GroupShardCount)
	}
	return ids, err
}

// listInitialShards applies the defaults, and returns the node's account and group shards in a new cluster.
func (c *Config) listInitialShards() ([]shard.ID, error) {
	c.applyDefaults()
	if err := c.validateMembers(); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(c.InitialMembers, func(member Member) bool { return member.ID == c.NodeID }) {
		return nil, fmt.Errorf("node %d is not an initial member; start it with an empty data directory instead", c.NodeID)
	}
	targets := createTopology(c, nil).Targets
	isElsewhere := func(id shard.ID) bool { return !slices.Contains(targets[id], c.NodeID) }
	return slices.DeleteFunc(c.Layout.ListShards(shard.KindAccount, shard.KindGroup), isElsewhere), nil
}

// RestoreNode loads a stopped initial member's shards from source. When all initial members have
// been restored and started, they create a new cluster. It returns the directory to which the
// node's previous data was moved, or "".
func RestoreNode(ctx context.Context, config Config, source *backup.Backup, options RestoreOptions) (string, error) {
	if _, err := ListRestoredShards(config, source); err != nil {
		return "", err
	}
	return config.importShards(ctx, rafthost.Import{
		Origin: options.buildOrigin(source.ID), CopySegment: source.CopySegment, ReadRows: source.ReadRows,
		FinishShard: func(id shard.ID, store shard.Store) {
			shard.ReassignSegments(store, func(uint64) uint64 { return 0 }) // The new cluster uploads the files.
			options.finishShard(id, store, source.Shards[id.String()].CountBytes())
		},
	})
}

// ImportNode is RestoreNode for shards without segments whose rows readRows computes. Nodes with equal
// origins must get equal rows.
func ImportNode(
	ctx context.Context, config Config, origin string, readRows func(shard.Layout, shard.ID, shard.RowFunc) error,
) error {
	_, err := config.importShards(ctx, rafthost.Import{
		Origin: origin, FinishShard: func(shard.ID, shard.Store) {},
		ReadRows: func(id shard.ID, visit shard.RowFunc) error { return readRows(config.Layout, id, visit) },
	})
	return err
}

// importShards completes source with the node's shards and the initial placement.
func (c *Config) importShards(ctx context.Context, source rafthost.Import) (string, error) {
	ids, err := c.listInitialShards()
	if err != nil {
		return "", err
	}
	host := rafthost.HostConfig{Tuning: c.Tuning, DataFS: c.DataFS, DataDirectory: c.DataDirectory, Logger: c.Logger}
	return rafthost.ImportShards(ctx, host, rafthost.Import{
		Origin:        source.Origin + c.buildOriginSuffix(),
		Shards:        append(ids, placementShard), // empty; it records the origin on a node without other shards
		ReplacedNames: []string{topologyFileName, successorFileName},
		CopySegment:   source.CopySegment, ReadEntries: source.ReadEntries, NewMachine: source.NewMachine,
		ReadRows: func(id shard.ID, visit shard.RowFunc) error {
			if id == placementShard {
				return nil
			}
			return source.ReadRows(id, visit)
		},
		FinishShard: func(id shard.ID, store shard.Store) {
			if id != placementShard {
				source.FinishShard(id, store)
			}
		},
	})
}

// buildOriginSuffix identifies the initial placement, which decides the shards that each node loads.
func (c *Config) buildOriginSuffix() string {
	hash := sha256.Sum256(fmt.Append(nil, createTopology(c, nil).Targets))
	return fmt.Sprintf("-%x", hash[:8])
}

// getOrigin returns the origin of the shards that the node has imported and not yet started, or "".
func (n *Node) getOrigin() string {
	if n.host == nil {
		return ""
	}
	return n.host.GetOrigin()
}

// checkRestoredPlacement keeps a restored node from voting with an empty replica.
func (n *Node) checkRestoredPlacement() error {
	if origin := n.getOrigin(); origin == "" {
		return nil
	} else if !strings.HasSuffix(origin, n.config.buildOriginSuffix()) {
		return errors.New("the initial members, shard counts or replication factor changed after the restore; repeat it")
	}
	for id, nodes := range createTopology(&n.config, nil).Targets {
		if slices.Contains(nodes, n.config.NodeID) && !n.host.HasImportedShard(id) {
			return fmt.Errorf("the data directory lacks shard %s, so it was restored for another node; "+
				"repeat the restore with the configuration of node %d", id, n.config.NodeID)
		}
	}
	return nil
}

// checkOrigin keeps a restored node from joining a cluster that has other data.
func (n *Node) checkOrigin(topology *Topology) error {
	if origin := n.getOrigin(); origin != "" && origin != topology.Origin {
		return errors.New("this node was restored from a backup, but a running node belongs to a cluster that was not " +
			"created from it; stop all nodes and restore every initial member")
	}
	return nil
}
