package main

import (
	"cmp"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/service/node"
)

func newNodeCommand() *cobra.Command {
	var configPath, dataDirectory, runtimeDirectory string
	var printConfig bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one delivery node",
		Long:  "Run one delivery node. SIGTERM stops it gracefully. SIGHUP reloads its certificates and keys.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if err != nil {
				return err
			}
			config.DataDirectory = cmp.Or(dataDirectory, config.DataDirectory)
			config.RuntimeDirectory = cmp.Or(runtimeDirectory, config.RuntimeDirectory)
			if printConfig {
				return toml.NewEncoder(command.OutOrStdout()).Encode(config.RedactSecrets())
			}
			return node.RunProcess(command.Context(), config)
		},
	}
	command.Flags().StringVar(&configPath, "config", "/etc/korvel/node.toml", "configuration `file`")
	command.Flags().StringVar(&dataDirectory, "data-directory", "", "override data_directory")
	command.Flags().StringVar(&runtimeDirectory, "runtime-directory", "", "override runtime_directory")
	command.Flags().BoolVar(&printConfig, "print-config", false, "validate the configuration, print it without its secrets and exit")
	return command
}
