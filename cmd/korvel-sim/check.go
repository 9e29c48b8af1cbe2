package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/plot"
	"korvel.example/korvel/internal/sim/report"
)

// historyBytesPerPass bounds the compressed history that the checker holds in memory at once.
const historyBytesPerPass = 256 << 20

var errViolation = errors.New("a promise was broken")

func newCheckCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use: "check HISTORY...", Short: "Merge and check saved histories, one from each worker", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return checkHistories(command.OutOrStdout(), reportPath, paths...)
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to this file")
	return command
}

func checkHistories(output io.Writer, reportPath string, historyPaths ...string) error {
	merged, result, err := check.CheckFiles(historyBytesPerPass, historyPaths...)
	if err != nil {
		return err
	}
	r := report.Build(merged, result)
	r.WriteSummary(output)
	if reportPath != "" {
		var data []byte
		if data, err = json.MarshalIndent(r, "", "  "); err == nil {
			err = os.WriteFile(reportPath, append(data, '\n'), 0o666)
		}
	}
	if len(r.Violations) > 0 {
		err = errors.Join(err, errViolation)
	}
	if len(r.Errors) > 0 {
		err = errors.Join(err, fmt.Errorf("%d steps of the workload failed, the first: %s", len(r.Errors), r.Errors[0]))
	}
	return err
}

func newPlotCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use: "plot REPORT.json", Short: "Draw revocation progress and latency as SVG files", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			data, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			var r report.Report
			if err := json.Unmarshal(data, &r); err != nil {
				return fmt.Errorf("%s is not a report: %w", arguments[0], err)
			}
			paths, err := plot.WriteFiles(&r, outputDirectory)
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", ".", "directory for the SVG files")
	return command
}
