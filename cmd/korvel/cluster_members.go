package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/deployment"
)

func newRemoveNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "remove-node DIRECTORY NODE_ID", Args: cobra.ExactArgs(2),
		Short: `Delete a node from the seed members and the profile, after "korvel membership remove"`,
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parseNodeID(arguments[1])
			if err == nil {
				err = deployment.Directory(arguments[0]).RemoveNode(id)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), `Distribute profile.json, and run "korvel cluster install --replace-config" before the nodes' next start.`)
			}
			return err
		},
	}
}

func newSetAddressCommand() *cobra.Command {
	return &cobra.Command{
		Use: "set-address DIRECTORY NODE_ID HOST[:PORT]", Args: cobra.ExactArgs(3),
		Short: "Move a node to another host name or port, in its certificate, the seed members and the profile",
		RunE: func(command *cobra.Command, arguments []string) error {
			id, idErr := parseNodeID(arguments[1])
			host, hostErr := deployment.ParseHost(arguments[2])
			if err := errors.Join(idErr, hostErr); err != nil {
				return err
			}
			err := deployment.Directory(arguments[0]).SetAddress(id, host)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), `Stop the node, run "korvel cluster install --replace-config", and distribute profile.json.`)
			}
			return err
		},
	}
}

func newSetInitialMembersCommand() *cobra.Command {
	return &cobra.Command{
		Use: "set-initial-members DIRECTORY NODE_ID...", Args: cobra.MinimumNArgs(2),
		Short: "Choose the data nodes that found the cluster of a restore",
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseNodeIDs(arguments[1:])
			if err != nil {
				return err
			}
			err = deployment.Directory(arguments[0]).SetInitialMembers(ids)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), `Start these nodes empty with "korvel cluster install --replace-config", and then run "korvel recover".`)
			}
			return err
		},
	}
}
