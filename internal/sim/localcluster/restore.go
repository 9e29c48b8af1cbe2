package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/node"
)

// RunAsOperator calls run with the connection that the membership and backup commands use. Unlike them, it tries to
// connect until ctx ends, because Restart does not wait for a node's start.
func (c *Cluster) RunAsOperator(ctx context.Context, run func(*cluster.Node) error) error {
	for isConnected := false; ; {
		err := node.RunAsOperator(ctx, c.Nodes()[0].ConfigPath, func(client *cluster.Node) error {
			isConnected = true
			return run(client)
		})
		if isConnected || ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

// ResumeShards does what korvel recover does on a running cluster.
func (c *Cluster) ResumeShards(ctx context.Context, options restore.Options) (incarnation uint64, err error) {
	err = c.RunAsOperator(ctx, func(client *cluster.Node) (err error) {
		incarnation, err = restore.Recover(ctx, client, options)
		return err
	})
	return incarnation, err
}

// ListDataNodes returns the nodes that are not gateway-only.
func (c *Cluster) ListDataNodes() (nodes []*Node) {
	for _, n := range c.Nodes() {
		if !n.gatewayOnly {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// RollBackDisks kills all data nodes and starts them on their copies from SaveDisk, as after a reboot.
// It calls each of edits for each stopped node.
func (c *Cluster) RollBackDisks(edits ...func(*Node) error) error {
	return c.RestartDataNodes(append(edits, (*Node).RestoreDisk, (*Node).EraseRuntimeDirectory)...)
}

// EraseRuntimeDirectory makes the next start of a stopped node one after a reboot.
func (n *Node) EraseRuntimeDirectory() error {
	return os.RemoveAll(filepath.Join(n.Directory, runtimeDirectoryName))
}

// RestartDataNodes kills all data nodes, calls each of edits for all of them in turn, and starts them.
func (c *Cluster) RestartDataNodes(edits ...func(*Node) error) error {
	for _, step := range append(append([]func(*Node) error{(*Node).Kill}, edits...), (*Node).Restart) {
		for _, n := range c.ListDataNodes() {
			if err := step(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// EraseLedger deletes the ledger directory of a stopped node.
func (n *Node) EraseLedger() error {
	config, err := node.LoadConfig(n.ConfigPath)
	if err != nil {
		return err
	}
	return n.GetFS().RemoveAll(config.GetLedgerDirectory())
}

// EraseArchive empties the archive, which the node shares with the others.
func (n *Node) EraseArchive() error {
	return errors.Join(os.RemoveAll(n.cluster.GetArchiveDirectory()), n.cluster.createArchive())
}

// CreateBackup does what korvel backup create does.
func (c *Cluster) CreateBackup(ctx context.Context, directory string) error {
	return c.RunAsOperator(ctx, func(client *cluster.Node) error {
		deploymentID, err := restore.FindDeployment(ctx, client)
		if err != nil {
			return err
		}
		return client.CreateBackup(ctx, directory, deploymentID, c.GetBackupKey(), func(shard.ID, int64) {})
	})
}

// RestoreBackup kills all data nodes, calls each of edits for each, loads the backup and starts them.
func (c *Cluster) RestoreBackup(ctx context.Context, directory string, edits ...func(*Node) error) error {
	return c.loadBackup(ctx, directory, false, edits)
}

// RestoreClone is RestoreBackup for korvel recover --clone.
func (c *Cluster) RestoreClone(ctx context.Context, directory string, edits ...func(*Node) error) error {
	return c.loadBackup(ctx, directory, true, edits)
}

func (c *Cluster) loadBackup(ctx context.Context, directory string, isClone bool, edits []func(*Node) error) error {
	source, err := backup.Open(directory)
	if err == nil {
		err = source.SetKey(c.GetBackupKey())
	}
	if err != nil {
		return err
	}
	return c.RestartDataNodes(append(edits, func(n *Node) error {
		config, err := node.LoadConfig(n.ConfigPath)
		if err == nil {
			_, err = cluster.RestoreNode(ctx, config.BuildClusterConfig(), source, cluster.RestoreOptions{
				PrepareShard:   func(_ shard.ID, store shard.Store) { shard.MarkRolledBack(store, shard.CauseRestore) },
				ReportProgress: func(shard.ID, int64) {}, IsClone: isClone,
			})
		}
		return err
	})...)
}

// EraseContinuousBackup leaves the archive's ledgers, so a recovery continues from the disks.
func (n *Node) EraseContinuousBackup() error {
	return os.RemoveAll(filepath.Join(n.cluster.GetArchiveDirectory(), "objects", "backup"))
}
