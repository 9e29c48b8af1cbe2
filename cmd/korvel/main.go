// Command korvel runs delivery nodes and local clusters, and is the client for devices and administrators.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/protocol/release"
	"korvel.example/korvel/internal/sim/localcluster"
)

// exitCodeError is an error that chooses the exit code of the process.
type exitCodeError interface {
	error
	ExitCode() int
}

func main() {
	localcluster.RunNodeIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal terminates the process immediately
	command, err := newRootCommand().ExecuteContextC(ctx)
	if err == nil {
		return
	}
	if command.Name() == "node" {
		// A failed node must exit, and so be restarted, even if nothing reads its standard error.
		time.AfterFunc(time.Second, func() { os.Exit(1) })
	}
	fmt.Fprintln(os.Stderr, "korvel:", err)
	if coded, ok := errors.AsType[exitCodeError](err); ok {
		os.Exit(coded.ExitCode())
	}
	os.Exit(1)
}

// printHelp is the RunE of a command group. Without one, cobra accepts an unknown subcommand.
func printHelp(command *cobra.Command, _ []string) error { return command.Help() }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "korvel",
		Short:         "A replicated MLS delivery service with fast device revocation",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       release.Version,
	}
	root.AddCommand(
		newNodeCommand(),
		newDevCommand(),
		newDevIssuerCommand(),
		newClusterCommand(),
		newMembershipCommand(),
		newBackupCommand(),
		newRecoverCommand(),
		newQuotaCommand(),
		newDemoCommand(),
		newDeviceCommand(),
		newAdminCommand(),
	)
	return root
}
