package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
)

func (o *membershipOptions) newMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "maintenance [NODE_ID...]", Short: "Announce a planned outage, during which no replica is rebuilt",
		Example: "  korvel membership maintenance --zone zone-a --duration 2h\n  korvel membership maintenance --zone zone-a --end",
	}
	zones := command.Flags().StringArray("zone", nil, "select all nodes of this `zone`")
	duration := command.Flags().Duration("duration", time.Hour, "time after which the maintenance ends by itself")
	isEnd := command.Flags().Bool("end", false, "end the maintenance now")
	command.MarkFlagsMutuallyExclusive("duration", "end")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ids, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		if len(ids)+len(*zones) == 0 {
			return errors.New("expected a NODE_ID or --zone")
		} else if *isEnd {
			*duration = 0
		}
		return o.runWithClient(command.Context(), func(client *cluster.Node) error {
			selected, err := client.SetMaintenance(command.Context(), ids, *zones, *duration)
			if err == nil && *duration == 0 {
				fmt.Fprintf(command.OutOrStdout(), "The maintenance of nodes %v has ended\n", selected)
			} else if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Nodes %v are in maintenance for %v\n", selected, *duration)
			}
			return err
		})
	}
	return command
}

// newEvacuationCommand is newEditCommand for an edit that moves a node's replicas.
func (o *membershipOptions) newEvacuationCommand(name, description string, evacuate nodeEdit) *cobra.Command {
	var allowsZoneMajority bool
	command := o.newEditCommand(name, description, func(client *cluster.Node, ctx context.Context, id shard.NodeID) error {
		if allowsZoneMajority {
			if err := client.StartDrainAcrossZones(ctx, id); err != nil {
				return err
			}
		}
		return evacuate(client, ctx, id)
	})
	command.Flags().BoolVar(&allowsZoneMajority, "allow-zone-majority", false,
		"move the replicas even if one zone then holds a majority of a shard")
	return command
}
