package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

const recoverDescription = `Return a cluster to service after it has lost a quorum or all its machines, or was started on old volumes.

First start every node that still has a disk, or all of cluster.initial_members on empty ones. Empty nodes
load the archive. A shard that cannot elect a leader continues from the archive or from its most current
replica. The command then repeats the lost revocations and removals, and stops any other cluster that uses
the same archive. After a failure, run it again.

With --backup, it only loads one stopped node. Do that for each of cluster.initial_members, start them,
and run it once more without.`

const unverifiedLedgerAdvice = `No shard was opened. If the nodes have the wrong [archive], correct it. If the archive is lost, choose one:
  --revoke-all-devices  Reverses no revocation. Every user of those shards must sign in and recover their account.
  --new-archive         Trusts the disks and the ledgers above. A device that was revoked after them GETS ITS ACCESS BACK.`

const otherClusterAdvice = `Nothing was changed. Revocations and removals are kept either way. Choose whose messages and groups to keep:
  that cluster's  Stop it and these nodes, move these data directories aside, start the nodes, and run korvel recover.
  these nodes'    Pass --keep-disks, for example after a trial that lacked --clone.`

type recoverOptions struct {
	configPath, backupDirectory, dataDirectory string
	ledgerDirectories                          []string
	isClone, isOwnOnly, isNew, revokesAll      bool
	restore.Options
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover", Short: "Return a cluster to service after a loss of data", Long: recoverDescription, Args: cobra.NoArgs,
	}
	o, flags := &recoverOptions{}, command.Flags()
	flags.StringVar(&o.configPath, "config", "/etc/korvel/node.toml", "configuration `file` of the operator or of a data node")
	flags.BoolVar(&o.IsDryRun, "dry-run", false, "describe the recovery, and change nothing")
	flags.BoolVar(&o.isClone, "clone", false, "create a cluster that runs beside production and only reads its archive")
	flags.BoolVar(&o.isNew, "new-archive", false,
		"the archive is lost or old, so trust the disks; a device that was revoked after them gets its access back")
	flags.BoolVar(&o.revokesAll, "revoke-all-devices", false, "revoke all devices of each recovered shard")
	flags.BoolVar(&o.KeepsDisks, "keep-disks", false, "continue these nodes' data, although another cluster has since served with the archive")
	flags.BoolVar(&o.IncludesAllShards, "all-shards", false, "treat every shard as rolled back, even if none is fenced")
	flags.BoolVar(&o.AcceptsLostSegments, "accept-lost-segments", false, "let devices report a gap for the records that the archive has lost")
	flags.StringArrayVar(&o.ledgerDirectories, "ledger", nil, "also read the ledgers that a release before 0.4.0 has written to `directory`")
	flags.StringVar(&o.backupDirectory, "backup", "", "load the stopped node of --config from the backup in `directory`")
	flags.StringVar(&o.dataDirectory, "data-directory", "", "with --backup, override data_directory")
	flags.BoolVar(&o.isOwnOnly, "own-shards-only", false, "with --backup, do not verify the files that only other nodes load")
	command.MarkFlagsMutuallyExclusive("new-archive", "revoke-all-devices")
	for _, name := range []string{"dry-run", "new-archive", "revoke-all-devices", "keep-disks", "all-shards", "accept-lost-segments", "ledger"} {
		command.MarkFlagsMutuallyExclusive("backup", name)
	}
	command.RunE = func(*cobra.Command, []string) error {
		switch o.Progress = command.OutOrStdout(); {
		case flags.Changed("backup"):
			return o.loadBackup(command.Context(), o.Progress)
		case o.dataDirectory != "" || o.isOwnOnly:
			return errors.New("--data-directory and --own-shards-only need --backup")
		case o.isNew:
			o.Policy = restore.TrustNewestCopy
		case o.revokesAll:
			o.Policy = restore.RevokeAllDevices
		}
		return o.loadAndRecover(command.Context())
	}
	return command
}

func (o *recoverOptions) loadAndRecover(ctx context.Context) error {
	printLine := func(format string, arguments ...any) { fmt.Fprintf(o.Progress, format+"\n", arguments...) }
	wereEmpty, err := node.LoadEmptyNodes(ctx, o.configPath, cluster.LoadOptions{IsClone: o.isClone, IsDryRun: o.IsDryRun, PrintProgress: printLine})
	if err == nil && (!wereEmpty || !o.IsDryRun) {
		err = node.RunAsOperator(ctx, o.configPath, func(client *cluster.Node) error { return o.recoverCluster(ctx, client) })
	}
	if errors.Is(err, restore.ErrUnverifiedLedger) {
		return fmt.Errorf("%w\n%s", err, unverifiedLedgerAdvice)
	} else if errors.Is(err, restore.ErrOtherCluster) {
		return fmt.Errorf("%w\n%s", err, otherClusterAdvice)
	} else if err == nil && o.IsDryRun {
		printLine("Nothing was changed")
	}
	return err
}

func (o *recoverOptions) recoverCluster(ctx context.Context, client *cluster.Node) error {
	if o.isClone && client.GetCloneID() == 0 {
		return errors.New("these nodes were not loaded with --clone, so their recovery would replace production; nothing was changed")
	}
	for _, directory := range o.ledgerDirectories {
		deploymentID, err := restore.FindDeployment(ctx, client)
		if err != nil {
			return err
		}
		store, err := ledger.OpenLegacyStore(vfs.Default, directory, deploymentID)
		if err != nil {
			return err
		}
		defer store.Close()
		o.Sources = append(o.Sources, store)
	}
	_, err := restore.Recover(ctx, client, o.Options)
	return err
}

func (o *recoverOptions) loadBackup(ctx context.Context, output io.Writer) error {
	nodeConfig, err := node.LoadConfig(o.configPath)
	if err != nil {
		return err
	}
	nodeConfig.DataDirectory = cmp.Or(o.dataDirectory, nodeConfig.DataDirectory)
	source, err := backup.Open(o.backupDirectory)
	if err != nil {
		return err
	}
	keys, err := pki.LoadServiceKeys(filepath.Join(nodeConfig.SecretsDirectory, pki.ServiceKeysFile))
	if err != nil {
		return err
	} else if err := source.CheckDeployment(keys.ComputeDeploymentID()); err != nil {
		return err
	} else if err := source.SetKey(keys.DeriveStorageKey(backup.KeyLabel)); err != nil {
		return err
	}
	if !source.IsEncrypted() {
		fmt.Fprintf(output, "The backup has format %d, from a release before 0.4.0. Nothing proves who wrote it.\n", source.Version)
	}
	config := nodeConfig.BuildClusterConfig()
	ids, err := cluster.ListRestoredShards(config, source)
	if err == nil && !o.isOwnOnly {
		err = verifyBackup(ctx, output, source)
	}
	if err != nil {
		return err
	}
	replacedDirectory, err := cluster.RestoreNode(ctx, config, source, cluster.RestoreOptions{
		PrepareShard:   func(_ shard.ID, store shard.Store) { shard.MarkRolledBack(store, shard.CauseRestore) },
		ReportProgress: newProgressPrinter(output, "loaded", len(ids)), IsClone: o.isClone,
	})
	if err != nil {
		return fmt.Errorf("restore %s: %w", config.DataDirectory, err)
	}
	if replacedDirectory != "" {
		fmt.Fprintf(output, "The previous data is in %s. Delete it when the cluster is healthy.\n", replacedDirectory)
	}
	fmt.Fprintf(output, "Node %d is restored. Restore the other initial members, start all nodes, then run `korvel recover`.\n", config.NodeID)
	return nil
}
