// Command korvel-sim runs workloads against a Korvel cluster and checks the recorded client
// histories against the promises P1-P9. See docs/workloads.md.
//
// # Saved populations
//
// --save-population DIRECTORY builds a population and exits, and --load-population DIRECTORY runs on a copy of it. Only
// duration, [traffic] and the faults may differ between the two. Runs from one directory use the same ports, so they
// cannot overlap.
//
// With --profile, only the workers' shares are saved, and the worker counts must not change. Copy the stopped nodes'
// data and ledger directories and the archive after saving, and restore them before each later run, with empty runtime
// directories. That discards revocations, so never do it to a real deployment.
//
// # External faults
//
// The file of --faults lists the faults that were injected into an external cluster, with times in Unix seconds:
//
//	[{"kind": "kill", "target": "account_leader", "nodes": [3], "start": 1799389023.1, "end": 1799389043.4}]
//
// A restore also needs backup_start, a restore fault in the workload, an end within the measured phase, and times from
// the clock of the run's only worker.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/probe"
	"korvel.example/korvel/internal/sim/sibling"
)

const (
	exitViolation = 1
	exitError     = 2
)

func main() {
	localcluster.RunNodeIfRequested()
	sibling.RunIfRequested()
	probe.RunIfRequested()
	limitResources()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "korvel-sim:", err)
	if errors.Is(err, errViolation) {
		os.Exit(exitViolation)
	}
	os.Exit(exitError)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "korvel-sim", Short: "Run workloads and check Korvel's promises", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newPopulateCommand(), newCheckCommand(), newSummarizeCommand(), newExplainCommand(),
		newPlanCommand(), newPlotCommand())
	return root
}
