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

// membershipOptions holds the flags that the membership subcommands share.
type membershipOptions struct{ configPath string }

func newMembershipCommand() *cobra.Command {
	options := &membershipOptions{}
	command := &cobra.Command{
		Use:   "membership",
		Short: "Inspect, drain and remove delivery nodes",
		Long:  "Inspect, drain and remove delivery nodes, with the operator's or a data node's certificate. To add a node, start it.",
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
