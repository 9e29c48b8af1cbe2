package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/service/node"
)

const unverifiedLedgerAdvice = `No shard was opened. Start the nodes that have the ledgers, or pass their ledger directories with --ledger.
If they are lost, choose one:
  --revoke-all-devices  Reverses no revocation. Every user of those shards must sign in and recover their account.
  --trust-ledger        A device that was revoked after the newest copy GETS ITS ACCESS BACK.
                        The archive that the cluster last used has every acknowledged revocation; see its line above.
                        Without it, even the copy of "backup ledger --follow" can lack the last moment before the loss.`

func (o *membershipOptions) newBackupResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume", Short: "Return rolled-back shards to service", Args: cobra.NoArgs,
		Long: "Return shards to service after a restore, an unsafe recovery, or data directories copied back by hand. " +
			"It repeats the lost revocations and removals from the ledgers. After a failure, run it again.",
	}
	flags := command.Flags()
	directories := flags.StringArray("ledger", nil, "also read the ledgers in `directory`, of a backup or of a stopped node")
	isTrusted := flags.Bool("trust-ledger", false,
		"treat the newest copy of each ledger as complete; a device that was revoked after it gets its access back")
	revokesAll := flags.Bool("revoke-all-devices", false, "revoke all devices of each shard whose ledger may be incomplete")
	includesAll := flags.Bool("all-shards", false, "treat every shard as rolled back, even if none is fenced")
	isTrial := flags.Bool("trial", false, "this restore runs beside production, which then refuses only the devices that have connected to it")
	command.MarkFlagsMutuallyExclusive("trial", "all-shards")
	command.MarkFlagsMutuallyExclusive("trust-ledger", "revoke-all-devices")
	command.RunE = func(*cobra.Command, []string) error {
		options := restore.Options{IncludesAllShards: *includesAll, IsTrial: *isTrial, Progress: command.OutOrStdout()}
		if *isTrusted {
			options.Policy = restore.TrustNewestCopy
		} else if *revokesAll {
			options.Policy = restore.RevokeAllDevices
		}
		for _, directory := range *directories {
			store, err := ledger.OpenStoreForReading(vfs.Default, directory)
			if err != nil {
				return err
			}
			defer store.Close()
			options.Sources = append(options.Sources, store)
		}
		return o.runWithClient(command.Context(), func(client *cluster.Node) error {
			_, err := restore.Resume(command.Context(), client, options)
			if errors.Is(err, restore.ErrUnverifiedLedger) {
				return fmt.Errorf("%w\n%s", err, unverifiedLedgerAdvice)
			}
			return err
		})
	}
	return command
}

func (o *membershipOptions) newBackupLedgerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ledger DIRECTORY", Short: "Copy the ledgers of revocations and removals to a directory", Args: cobra.ExactArgs(1),
	}
	follows := command.Flags().Bool("follow", false, "keep copying new entries until interrupted")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		store, err := ledger.OpenStore(vfs.Default, arguments[0], 0, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		if err != nil {
			return err
		}
		ctx := command.Context()
		if *follows {
			return errors.Join(o.followLedgers(ctx, command.ErrOrStderr(), store), store.Close())
		}
		err = o.runWithClient(ctx, func(client *cluster.Node) error {
			if err := restore.CopyLedgers(ctx, client, store); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The ledgers in %s are current.\n", arguments[0])
			return nil
		})
		return errors.Join(err, store.Close())
	}
	return command
}

// followLedgers prints a line whenever the copy becomes current or stops being so.
func (o *membershipOptions) followLedgers(ctx context.Context, output io.Writer, store *ledger.Store) error {
	if _, err := node.LoadOperatorConfig(o.configPath); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var refusal error
	wasCurrent, isFirst := false, true
	restore.FollowLedgers(ctx, o.runWithClient, store, func(err error) {
		now := time.Now().Format(time.RFC3339)
		if errors.Is(err, ledger.ErrOtherDeployment) {
			refusal = err
			cancel()
		} else if err == nil && !wasCurrent {
			fmt.Fprintf(output, "%s the copy is current\n", now)
		} else if err != nil && (wasCurrent || isFirst) {
			failures := strings.Split(err.Error(), "\n")
			fmt.Fprintf(output, "%s the copy is not current: %s (failure 1 of %d)\n", now, failures[0], len(failures))
		}
		wasCurrent, isFirst = err == nil, false
	})
	return refusal
}
