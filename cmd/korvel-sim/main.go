// Command korvel-sim runs workloads against a Korvel cluster and checks the recorded client
// histories against the promises P1-P9. See docs/workloads.md.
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
