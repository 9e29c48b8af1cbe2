package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

func newBackupCommand() *cobra.Command {
	options := &membershipOptions{}
	command := &cobra.Command{Use: "backup", Short: "Back up and restore a cluster", Args: cobra.NoArgs, RunE: printHelp}
	command.PersistentFlags().StringVar(&options.configPath, "config", "/etc/korvel/node.toml", "configuration `file` of the operator or of a data node")
	command.AddCommand(options.newBackupCreateCommand(), newBackupVerifyCommand(), options.newBackupRestoreCommand())
	command.AddCommand(options.newBackupResumeCommand(), options.newBackupLedgerCommand())
	return command
}

// newProgressPrinter returns a function that prints one line for each of shardCount shards.
func newProgressPrinter(output io.Writer, action string, shardCount int) backup.ProgressFunc {
	var mutex sync.Mutex
	start, doneCount, totalBytes := time.Now(), 0, int64(0)
	return func(id shard.ID, byteCount int64) {
		mutex.Lock()
		defer mutex.Unlock()
		doneCount, totalBytes = doneCount+1, totalBytes+byteCount
		fmt.Fprintf(output, "%s %s (%d of %d shards, %.1f MB, %.1f s)\n",
			action, id, doneCount, shardCount, float64(totalBytes)/1e6, time.Since(start).Seconds())
	}
}

func (o *membershipOptions) newBackupCreateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "create DIRECTORY", Short: "Copy all shards of the running cluster to a directory", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return o.runWithClient(command.Context(), func(client *cluster.Node) error {
				keys, err := loadOperatorKeys(o.configPath)
				if err != nil {
					return err
				}
				output, layout := command.OutOrStdout(), client.Router().Layout()
				printProgress := newProgressPrinter(output, "copied", layout.AccountShardCount+layout.GroupShardCount)
				deploymentID, err := restore.FindDeployment(command.Context(), client)
				if err != nil {
					return err
				}
				if err := node.CheckServiceKeys(command.Context(), client, keys); err != nil {
					return err
				}
				key := keys.DeriveStorageKey(backup.KeyLabel)
				if err := client.CreateBackup(command.Context(), arguments[0], deploymentID, key, printProgress); err != nil {
					return err
				}
				created, err := backup.Open(arguments[0])
				if err != nil {
					return err
				}
				printLostSegments(output, created)
				fmt.Fprintf(output, "The backup in %s is complete.\n", arguments[0])
				return nil
			})
		},
	}
}

func printLostSegments(output io.Writer, source *backup.Backup) {
	for _, id := range source.ListShards() {
		if numbers := source.Shards[id.String()].LostSegments; len(numbers) > 0 {
			fmt.Fprintf(output, "Warning: the backup lacks the segments %v of %s, which the archive had lost.\n", numbers, id)
		}
	}
}

func loadOperatorKeys(configPath string) (*pki.ServiceKeys, error) {
	config, err := node.LoadOperatorConfig(configPath)
	if err != nil {
		return nil, err
	}
	return pki.LoadServiceKeys(filepath.Join(config.SecretsDirectory, pki.ServiceKeysFile))
}

func newBackupVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "verify DIRECTORY", Short: "Check that a backup is complete and undamaged", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := backup.Open(arguments[0])
			if err != nil {
				return err
			}
			return verifyBackup(command.Context(), command.OutOrStdout(), source)
		},
	}
}

func verifyBackup(ctx context.Context, output io.Writer, source *backup.Backup) error {
	ids := source.ListShards()
	if err := source.VerifyShards(ctx, ids, newProgressPrinter(output, "verified", len(ids))); err != nil {
		return fmt.Errorf("verify the backup: %w", err)
	}
	printLostSegments(output, source)
	fmt.Fprintf(output, "The backup of %s is intact.\n", source.StartTime.Format(time.RFC3339))
	return nil
}

func (o *membershipOptions) newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore DIRECTORY", Short: "Load one stopped node's shards from a backup", Args: cobra.ExactArgs(1),
		Long: "Load one stopped node's shards from a backup. Run it for every node in cluster.initial_members.",
	}
	dataDirectory := command.Flags().String("data-directory", "", "override data_directory")
	isOwnOnly := command.Flags().Bool("own-shards-only", false, "do not verify the files that only other nodes load")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		config, err := node.LoadConfig(o.configPath)
		if err != nil {
			return err
		}
		config.DataDirectory = cmp.Or(*dataDirectory, config.DataDirectory)
		return restoreNode(command.Context(), command.OutOrStdout(), config, arguments[0], *isOwnOnly)
	}
	return command
}

func restoreNode(ctx context.Context, output io.Writer, nodeConfig *node.Config, directory string, isOwnOnly bool) error {
	source, err := backup.Open(directory)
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
	if err == nil && !isOwnOnly {
		err = verifyBackup(ctx, output, source)
	}
	if err != nil {
		return err
	}
	replacedDirectory, err := cluster.RestoreNode(ctx, config, source, cluster.RestoreOptions{
		PrepareShard:   func(_ shard.ID, store shard.Store) { shard.MarkRolledBack(store, shard.CauseRestore) },
		ReportProgress: newProgressPrinter(output, "loaded", len(ids)),
	})
	if err != nil {
		return fmt.Errorf("restore %s: %w", config.DataDirectory, err)
	}
	if replacedDirectory != "" {
		fmt.Fprintf(output, "The previous data is in %s. Delete it when the cluster is healthy.\n", replacedDirectory)
	}
	fmt.Fprintf(output, "Node %d is restored. Restore the other initial members, start all nodes, "+
		"then run `korvel backup resume`.\n", config.NodeID)
	return nil
}
