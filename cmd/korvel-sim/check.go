package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plot"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/workload"
)

var errViolation = errors.New("a promise was broken")

// reportFlags are the flags of the commands that turn histories into a report.
type reportFlags struct{ reportPath, faultsPath string }

func newReportCommand(use, description string, buildReport func(reportFlags, io.Writer, ...string) error) *cobra.Command {
	var f reportFlags
	command := &cobra.Command{
		Use: use, Short: description, Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return buildReport(f, command.OutOrStdout(), paths...)
		},
	}
	command.Flags().StringVar(&f.reportPath, "report", "", "write the JSON report to this file")
	command.Flags().StringVar(&f.faultsPath, "faults", "", "JSON file of the faults that were injected into an external cluster")
	return command
}

func newCheckCommand() *cobra.Command {
	return newReportCommand("check HISTORY...", "Merge and check saved histories, one from each worker", reportFlags.checkHistories)
}

func newSummarizeCommand() *cobra.Command {
	return newReportCommand("summarize FILE...", "Report the measurements of any of a run's workers, with no check", reportFlags.summarizeHistories)
}

func (f reportFlags) checkHistories(output io.Writer, paths ...string) error {
	return f.writeReport(output, check.CheckRestoredFiles, paths)
}

func (f reportFlags) summarizeHistories(output io.Writer, paths ...string) error {
	fmt.Fprintln(output, "no promise is checked")
	return f.writeReport(output, readUnchecked, paths)
}

// readFunc returns the common entries of the histories in paths, with restores added, and the result of any check.
type readFunc func(restores []*history.Fault, paths ...string) (*history.History, *check.Result, error)

func readUnchecked(restores []*history.Fault, paths ...string) (*history.History, *check.Result, error) {
	files, err := history.OpenFiles(paths...)
	if err != nil {
		return nil, nil, err
	}
	defer files.Close()
	common, err := files.ReadCommon()
	if err != nil {
		return nil, nil, err
	}
	common.Faults = append(common.Faults, restores...)
	return common, &check.Result{Revocations: make([]check.RevocationResult, len(common.Revocations))}, nil
}

func (f reportFlags) writeReport(output io.Writer, readFiles readFunc, paths []string) error {
	restores, faults, err := readExternalFaults(f.faultsPath)
	if err != nil {
		return err
	}
	common, result, err := readFiles(restores, paths...)
	if err != nil {
		return err
	}
	// Other external faults are timed by another clock, so they excuse nothing in the check.
	common.Faults = append(common.Faults, faults...)
	r := report.Build(common, result)
	r.WriteSummary(output)
	if f.reportPath != "" {
		var data []byte
		if data, err = json.MarshalIndent(r, "", "  "); err == nil {
			err = os.WriteFile(f.reportPath, append(data, '\n'), 0o666)
		}
	}
	return errors.Join(err, judgeReport(r))
}

// judgeReport returns the error that decides the exit code.
func judgeReport(r *report.Report) (err error) {
	if len(r.Violations) > 0 {
		err = errViolation
	}
	if len(r.Errors) > 0 {
		err = errors.Join(err, fmt.Errorf("%d steps of the workload failed, the first: %s", len(r.Errors), r.Errors[0]))
	}
	probeFailureCount := r.Probe.FailureCount - r.Probe.RolledBackCount
	if r.Traffic.FailedRequestCount > 0 || probeFailureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d calls and %d messages of the probe failed: %v",
			r.Traffic.FailedRequestCount, probeFailureCount, r.Traffic.Failures))
	}
	return err
}

// readExternalFaults returns no faults for an empty path.
func readExternalFaults(path string) (restores, faults []*history.Fault, err error) {
	if path == "" {
		return nil, nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var entries []struct {
		Kind, Target string
		Nodes        []uint32
		Start, End   float64
		BackupStart  float64 `json:"backup_start"`
	}
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entries); err != nil {
		return nil, nil, fmt.Errorf("%s is not a list of faults: %w", path, err)
	}
	for index, e := range entries {
		if e.Start <= 0 || e.End < e.Start {
			return nil, nil, fmt.Errorf("%s: fault %d has start %f and end %f, expected Unix times in ascending order", path, index, e.Start, e.End)
		}
		interval := &history.Interval{Start: int64(e.Start * 1e6), End: int64(e.End * 1e6)}
		fault := &history.Fault{Kind: e.Kind, Target: e.Target, Nodes: e.Nodes, Interval: interval, BackupTime: int64(e.BackupStart * 1e6)}
		switch {
		case e.Kind != workload.FaultRestore:
			faults = append(faults, fault)
		case e.BackupStart <= 0 || e.BackupStart > e.Start:
			return nil, nil, fmt.Errorf("%s: restore %d has backup_start %f, expected a Unix time before start", path, index, e.BackupStart)
		default:
			restores = append(restores, fault)
		}
	}
	return restores, faults, nil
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
