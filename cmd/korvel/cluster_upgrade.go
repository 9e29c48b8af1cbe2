package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/deployment"
)

func newClusterUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "upgrade DIRECTORY", Short: "Convert the directory of a cluster from a release before 0.4.0", Args: cobra.ExactArgs(1),
	}
	requiredACR := command.Flags().StringSlice("required-acr", nil,
		`for each provider without required_acr: the levels that need a second factor, or "any" to accept every sign-in`)
	archiveLocation := command.Flags().String("archive", "", archiveUsage)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := deployment.Directory(arguments[0])
		archive, err := parseArchiveLocation(*archiveLocation)
		if err != nil {
			return err
		}
		if err := directory.Upgrade(*requiredACR, archive); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(),
			"Back up %s again: it has a root key now. Stop all nodes, install the files of each %s over its old ones, and start them.\n",
			directory.GetSecrets(), filepath.Join(arguments[0], "node-N"))
		return nil
	}
	return command
}
