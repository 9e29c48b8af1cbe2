package main

import (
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
	command := &cobra.Command{Use: "backup", Short: "Back up a cluster; korvel recover restores it", Args: cobra.NoArgs, RunE: printHelp}
	command.PersistentFlags().StringVar(&options.configPath, "config", "/etc/korvel/node.toml", "configuration `file` of the operator or of a data node")
	command.AddCommand(options.newBackupCreateCommand(), newBackupVerifyCommand())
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
