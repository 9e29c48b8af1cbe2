package main

import (
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/node"
)

func newNodeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one delivery node",
		Long:  "Run one delivery node. SIGTERM stops it gracefully. SIGHUP reloads its certificates and keys.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return node.Run(command.Context(), configPath) },
	}
	command.Flags().StringVar(&configPath, "config", "/etc/korvel/node.toml", "configuration `file`")
	return command
}
