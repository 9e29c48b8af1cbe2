package main

import (
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/timing"
)

func newExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use: "explain HISTORY...", Short: "Show where the revocations of saved histories spent their time", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			files, err := history.OpenFiles(paths...)
			if err != nil {
				return err
			}
			defer files.Close()
			revocations, common, err := timing.Analyze(files)
			if err != nil {
				return err
			}
			return timing.WriteTables(command.OutOrStdout(), revocations, common.Summaries)
		},
	}
}
