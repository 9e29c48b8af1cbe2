package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/node"
)

const unsafeRecoveryWarning = `Unsafe recovery restarts a shard from its most current reachable replica.
Acknowledged messages and commits that only the lost replicas held are gone. The shard then
serves nothing until "korvel backup resume" has repeated its lost revocations and removals.
Never start the lost disks again.`

// membershipOptions holds the flags that the membership subcommands share.
type membershipOptions struct{ configPath string }

func newMembershipCommand() *cobra.Command {
	options := &membershipOptions{}
	command := &cobra.Command{
		Use:   "membership",
		Short: "Inspect, drain, remove and recover delivery nodes",
		Long:  "Inspect, drain, remove and recover delivery nodes, with the operator's or a data node's certificate. To add a node, start it.",
		Args:  cobra.NoArgs,
		RunE:  printHelp,
	}
	command.PersistentFlags().StringVar(&options.configPath, "config", "/etc/korvel/node.toml", "configuration `file` of the operator or of a data node")
	command.AddCommand(
		options.newStatusCommand(),
		options.newEvacuationCommand("drain", "Move all replicas off a node", (*cluster.Node).DrainNode),
		options.newEditCommand("resume", "Let a drained node hold replicas again", (*cluster.Node).ResumeNode),
		options.newEvacuationCommand("remove", "Rebuild a stopped node's replicas elsewhere and delete it from the cluster",
			(*cluster.Node).RemoveNode),
		options.newMaintenanceCommand(),
		options.newRecoverCommand(),
		options.newFinalizeCommand(),
	)
	return command
}

func (o *membershipOptions) runWithClient(ctx context.Context, run func(*cluster.Node) error) error {
	return node.RunAsOperator(ctx, o.configPath, run)
}

func (o *membershipOptions) newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show nodes and waiting shards; exit with 1 if any shard is unhealthy", Args: cobra.NoArgs,
	}
	useJSON := command.Flags().Bool("json", false, "print all nodes and shards as JSON")
	command.RunE = func(*cobra.Command, []string) error {
		return node.RunWithAnyRole(command.Context(), o.configPath, func(client *cluster.Node) (err error) {
			status := client.GetStatus(command.Context())
			if *useJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(status)
			} else {
				err = printMembershipStatus(command.OutOrStdout(), status)
			}
			if err == nil && !status.Healthy {
				return errors.New("the cluster is not healthy")
			}
			return err
		})
	}
	return command
}

func printMembershipStatus(output io.Writer, status cluster.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tREPLICAS\tLEADERS\tVERSION")
	for _, member := range status.Nodes {
		state := string(member.Liveness)
		if member.Draining {
			state += ", draining"
		}
		if member.MaintenanceEndUnixMs != 0 {
			state += ", maintenance until " + time.UnixMilli(member.MaintenanceEndUnixMs).UTC().Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%s\n",
			member.ID, member.Address, member.Zone, state, member.ReplicaCount, member.LeaderCount, member.Version)
	}
	fmt.Fprintf(table, "\nThe cluster version is %d\n", status.ClusterVersion)
	if len(status.Nodes) > 0 && !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Versions.Max <= status.ClusterVersion }) {
		fmt.Fprintln(table, `All nodes support a higher one; "korvel membership finalize" raises it, and ends the possibility of a rollback`)
	}
	waiting := slices.DeleteFunc(slices.Clone(status.Shards), func(s cluster.ShardStatus) bool { return s.WaitReason == "" })
	fmt.Fprintf(table, "%d of %d shards are healthy\n", len(status.Shards)-len(waiting), len(status.Shards))
	for _, s := range waiting {
		state := "serving"
		if s.IsFenced {
			state = "fenced"
		} else if s.Leader == 0 {
			state = "unavailable"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", s.Name, state, s.WaitReason)
	}
	return table.Flush()
}

func parseNodeID(text string) (shard.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("NODE_ID is %q, expected a positive integer", text)
	}
	return shard.NodeID(id), nil
}

func parseNodeIDs(texts []string) (ids []shard.NodeID, _ error) {
	for _, text := range texts {
		id, err := parseNodeID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

type nodeEdit func(*cluster.Node, context.Context, shard.NodeID) error

func (o *membershipOptions) newEditCommand(name, description string, edit nodeEdit) *cobra.Command {
	return &cobra.Command{
		Use: name + " NODE_ID", Short: description, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parseNodeID(arguments[0])
			if err != nil {
				return err
			}
			return o.runWithClient(command.Context(), func(client *cluster.Node) error {
				return edit(client, command.Context(), id)
			})
		},
	}
}

func (o *membershipOptions) newFinalizeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "finalize", Short: "Raise the cluster version once every node runs the new release", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return o.runWithClient(command.Context(), func(client *cluster.Node) error {
				version, err := client.FinalizeUpgrade(command.Context())
				if err == nil {
					fmt.Fprintf(command.OutOrStdout(), "The cluster version is %d\n", version)
				}
				return err
			})
		},
	}
}

func (o *membershipOptions) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover-unsafely SHARD...", Short: "Restart shards whose quorum is permanently lost", Long: unsafeRecoveryWarning,
		Args: cobra.MinimumNArgs(1),
	}
	isAccepted := command.Flags().Bool("accept-data-loss", false, "perform the recovery instead of describing it")
	command.RunE = func(_ *cobra.Command, names []string) error {
		return o.runWithClient(command.Context(), func(client *cluster.Node) error {
			return recoverShards(command.Context(), command.OutOrStdout(), client, names, *isAccepted)
		})
	}
	return command
}

func recoverShards(ctx context.Context, output io.Writer, client *cluster.Node, names []string, isAccepted bool) error {
	shards, ids := client.GetStatus(ctx).Shards, make([]shard.ID, 0, len(names))
	for _, name := range names {
		index := slices.IndexFunc(shards, func(s cluster.ShardStatus) bool { return s.Name == name })
		if index < 0 {
			return fmt.Errorf("the cluster has no shard %q", name)
		}
		source, err := client.SelectRecoverySource(ctx, shards[index].ID)
		if err != nil {
			return err
		}
		ids = append(ids, shards[index].ID)
		fmt.Fprintf(output, "%s: the source is node %d (disk %s); any entry after index %d is lost\n",
			name, source.ID.NodeID(), source.Trust, source.Tail.Index)
	}
	fmt.Fprintln(output, unsafeRecoveryWarning)
	if !isAccepted {
		return errors.New("nothing was changed; repeat with --accept-data-loss to proceed")
	}
	for _, id := range ids {
		if err := client.RecoverShardUnsafely(ctx, id); err != nil {
			return err
		}
		fmt.Fprintf(output, "%s: recovered\n", id)
	}
	return nil
}
