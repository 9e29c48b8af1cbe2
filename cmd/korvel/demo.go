package main

import (
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"korvel.example/korvel/internal/sim/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Revoke a stolen laptop on a temporary local cluster and verify the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Output = command.OutOrStdout()
			options.IsTerminal = term.IsTerminal(int(os.Stdout.Fd()))
			return demo.Run(command.Context(), options)
		},
	}
	command.Flags().IntVar(&options.GroupCount, "groups", 150, "number of groups that the laptop's owner is in")
	return command
}
