package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/internal/backup"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
)

// RestoreOptions configures RestoreNode.
type RestoreOptions struct {
	// PrepareShard, if set, edits each shard after it has been loaded. It must do the same on every node.
	PrepareShard func(id shard.ID, store shard.Store)
	// ReportProgress may be nil.
	ReportProgress backup.ProgressFunc
}

// ListRestoredShards checks that source fits config, and returns the shards that RestoreNode loads.
func ListRestoredShards(config Config, source *backup.Backup) ([]shard.ID, error) {
	config.applyDefaults()
	if err := config.validateMembers(); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(config.InitialMembers, func(member Member) bool { return member.ID == config.NodeID }) {
		return nil, fmt.Errorf("node %d is not an initial member; start it with an empty data directory instead", config.NodeID)
	}
	if actual, expected := config.Layout, source.Layout; actual != expected {
		return nil, fmt.Errorf("the backup has %d account and %d group shards, but the node is configured with %d and %d",
			expected.AccountShardCount, expected.GroupShardCount, actual.AccountShardCount, actual.GroupShardCount)
	}
	targets := createTopology(&config, nil).Targets
	isElsewhere := func(id shard.ID) bool { return !slices.Contains(targets[id], config.NodeID) }
	return slices.DeleteFunc(source.ListShards(), isElsewhere), nil
}

// RestoreNode loads a stopped initial member's shards from source. When all initial members have
// been restored and started, they create a new cluster. It returns the directory to which the
// node's previous data was moved, or "".
func RestoreNode(ctx context.Context, config Config, source *backup.Backup, options RestoreOptions) (string, error) {
	config.applyDefaults()
	ids, err := ListRestoredShards(config, source)
	if err != nil {
		return "", err
	}
	host := rafthost.HostConfig{
		Tuning: config.Tuning, DataFS: config.DataFS, DataDirectory: config.DataDirectory, Logger: config.Logger,
	}
	return rafthost.ImportShards(ctx, host, rafthost.Import{
		Origin:        source.ID + config.buildOriginSuffix(),
		Shards:        append(ids, placementShard), // empty; it records the origin on a node without other shards
		ReplacedNames: []string{topologyFileName},
		CopySegment:   source.CopySegment,
		ReadRows: func(id shard.ID, visit shard.RowFunc) error {
			if id == placementShard {
				return nil
			}
			return source.ReadRows(id, visit)
		},
		FinishShard: func(id shard.ID, store shard.Store) {
			if id != placementShard && options.PrepareShard != nil {
				options.PrepareShard(id, store)
			}
			if id != placementShard && options.ReportProgress != nil {
				options.ReportProgress(id, source.Shards[id.String()].CountBytes())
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

func (n *Node) checkRestoredPlacement() error {
	if origin := n.getOrigin(); origin != "" && !strings.HasSuffix(origin, n.config.buildOriginSuffix()) {
		return errors.New("the initial members, shard counts or replication factor changed after the restore; repeat it")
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
