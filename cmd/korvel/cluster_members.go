package main

import (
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
				fmt.Fprintln(command.OutOrStdout(), "Distribute profile.json. Install each node.toml before that node's next start.")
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
				fmt.Fprintln(command.OutOrStdout(), `Install each node.toml, start these nodes empty, and then run "korvel recover".`)
			}
			return err
		},
	}
}
