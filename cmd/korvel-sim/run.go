package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // Served with --pprof-address.
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/runner"
	"korvel.example/korvel/internal/sim/workload"
)

type runFlags struct {
	runner.Options
	profilePath                               string
	reportPath, parentDirectory, pprofAddress string
	workersPerMachine                         int
	skipFaults                                bool
}

func newRunCommand() *cobra.Command {
	var f runFlags
	var loadWorkload func(path string) (*workload.Workload, error)
	command := &cobra.Command{
		Use: "run WORKLOAD.toml", Short: "Run a workload and check its history", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if f.Workload, err = loadWorkload(arguments[0]); err != nil {
				return err
			}
			if f.profilePath != "" {
				f.External = &profile.Profile{}
				if *f.External, err = profile.Load(f.profilePath); err != nil {
					return err
				}
			}
			if err := errors.Join(f.validateFlags(), startProfiler(f.pprofAddress)); err != nil {
				return err
			}
			if f.workersPerMachine > 1 {
				shareMachine(f.workersPerMachine)
			}
			return f.runWorkload(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.reportPath, "report", "", "write the JSON report to this file")
	flags.StringVar(&f.HistoryPath, "history", "", "keep the history in this file")
	flags.StringVar(&f.parentDirectory, "directory", "", "keep node data, stores and logs in a new subdirectory of this directory (default: temporary)")
	loadWorkload = addSeedFlag(command)
	flags.StringVar(&f.profilePath, "profile", "", "use the running cluster of this client profile, which must trust a development issuer")
	flags.BoolVar(&f.skipFaults, "skip-faults", false, "with --profile: run without injecting the workload's faults")
	flags.StringVar(&f.SavePopulation, "save-population", "", "only build the population, and save it in this directory")
	flags.StringVar(&f.LoadPopulation, "load-population", "", "start from the population saved in this directory")
	flags.BoolVar(&f.DerivesPopulation, "derive-population", false, "compute the population from the seed instead of building it through the API")
	flags.StringVar(&f.SecretsDirectory, "secrets", "", "with --derive-population and --profile: the secrets directory of the cluster or of a data node")
	flags.IntVar(&f.WorkerIndex, "worker-index", 0, "this worker's index, from 0")
	flags.IntVar(&f.Workers.Count, "worker-count", 1, "number of workers")
	flags.IntVar(&f.workersPerMachine, "workers-per-machine", 1, "number of workers that share this machine's cores and memory")
	flags.IntVar(&f.Workers.SiblingCount, "sibling-worker-count", 0, "reserve this many of the first workers for revoked users and their siblings")
	flags.IntVar(&f.Workers.FirstOrganizationCount, "first-organization-worker-count", 0, "workers for the other users of the first organization (default: by expected load)")
	flags.BoolVar(&f.Workers.ReservesProbeWorker, "probe-worker", false, "reserve the last worker for the latency probe")
	flags.DurationVar(&f.MinSetupDuration, "min-setup-duration", 0, "extend a shorter set-up to this duration")
	flags.DurationVar(&f.StartDelay, "start-delay", 0, "wait this long between announcing and starting the measured phase")
	flags.StringVar(&f.MeasurementsPath, "measurements", "", "write the measurements to this file before verification, for the summarize command")
	flags.StringVar(&f.pprofAddress, "pprof-address", "", "serve this worker's /debug/pprof at host:port")
	return command
}

// addSeedFlag returns a function that loads a workload and applies the flag to it.
func addSeedFlag(command *cobra.Command) func(path string) (*workload.Workload, error) {
	seed := command.Flags().Int64("seed", 0, "replace the workload's seed")
	return func(path string) (*workload.Workload, error) {
		w, err := workload.Load(path)
		if err == nil && command.Flags().Changed("seed") {
			w.Seed = *seed
		}
		return w, err
	}
}

func (f *runFlags) validateFlags() error {
	switch hasFaults := len(f.Workload.Faults) > 0 || f.Workload.RandomFaults != nil; {
	case f.WorkerIndex < 0 || f.WorkerIndex >= f.Workers.Count:
		return fmt.Errorf("--worker-index is %d, expected at least 0 and less than --worker-count %d", f.WorkerIndex, f.Workers.Count)
	case f.Workers.SiblingCount < 0 || f.Workers.CountBackgroundWorkers() < 1:
		return fmt.Errorf("--sibling-worker-count %d and --probe-worker must reserve from 0 to %d workers", f.Workers.SiblingCount, f.Workers.Count-1)
	case f.Workers.FirstOrganizationCount < 0 || f.Workers.FirstOrganizationCount >= f.Workers.CountBackgroundWorkers():
		return fmt.Errorf("--first-organization-worker-count is %d, expected 0 to %d", f.Workers.FirstOrganizationCount, f.Workers.CountBackgroundWorkers()-1)
	case f.workersPerMachine < 1:
		return fmt.Errorf("--workers-per-machine is %d, expected at least 1", f.workersPerMachine)
	case f.MinSetupDuration < 0:
		return fmt.Errorf("--min-setup-duration %v is negative", f.MinSetupDuration)
	case f.StartDelay < 0:
		return fmt.Errorf("--start-delay %v is negative", f.StartDelay)
	case f.SavePopulation != "" && f.LoadPopulation+f.HistoryPath+f.reportPath != "":
		return errors.New("--save-population excludes --load-population, --history and --report")
	case f.DerivesPopulation && f.SavePopulation+f.LoadPopulation != "":
		return errors.New("--derive-population excludes --save-population and --load-population")
	case (f.DerivesPopulation && f.External != nil) != (f.SecretsDirectory != ""):
		return errors.New("--secrets is needed exactly when --derive-population and --profile are both set")
	case f.Workers.Count > 1 && (f.External == nil || f.HistoryPath+f.SavePopulation == "" || f.reportPath != ""):
		return errors.New("--worker-count above 1 needs --profile and --history, and no --report: `korvel-sim check` merges the histories")
	case f.skipFaults && f.External == nil:
		return errors.New("--skip-faults needs --profile")
	case hasFaults && f.External != nil && !f.skipFaults:
		return errors.New("faults cannot be injected into the cluster of --profile: pass --skip-faults and inject them by other means")
	case f.reportPath != "":
		_, err := os.Stat(filepath.Dir(f.reportPath))
		return err
	}
	return nil
}

func startProfiler(address string) error {
	if address == "" {
		return nil
	}
	const mutexSampleInterval, blockSampleInterval = 100, 10 * time.Millisecond
	runtime.SetBlockProfileRate(int(blockSampleInterval))
	runtime.SetMutexProfileFraction(mutexSampleInterval)
	listener, err := net.Listen("tcp", address)
	if err == nil {
		go func() { _ = (&http.Server{ReadHeaderTimeout: time.Minute}).Serve(listener) }()
	}
	return err
}

func (f *runFlags) runWorkload(command *cobra.Command) (err error) {
	if err = os.MkdirAll(cmp.Or(f.parentDirectory, os.TempDir()), 0o700); err != nil {
		return err
	}
	if f.Directory, err = os.MkdirTemp(f.parentDirectory, "korvel-sim-"); err != nil {
		return err
	}
	if f.parentDirectory == "" {
		defer os.RemoveAll(f.Directory)
	}
	f.HistoryPath, f.Progress = cmp.Or(f.HistoryPath, filepath.Join(f.Directory, "history")), command.ErrOrStderr()
	if err := runner.Run(command.Context(), f.Options); err != nil || f.Workers.Count > 1 || f.SavePopulation != "" {
		return err
	}
	return reportFlags{reportPath: f.reportPath}.checkHistories(command.OutOrStdout(), f.HistoryPath)
}

func newPlanCommand() *cobra.Command {
	return &cobra.Command{
		Use: "plan WORKLOAD.toml", Short: "Validate a workload and print its size and faults", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			w, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			p, groupCount, membershipCount := plan.New(w), 0, 0
			for _, organization := range p.Organizations {
				p.BuildGroups(organization)
				groupCount += len(organization.Groups)
			}
			for _, user := range p.Users {
				membershipCount += user.GroupCount
			}
			fmt.Fprintf(command.OutOrStdout(), "%q: %d users, %d devices, %d groups, %d memberships, %d revocations, %d faults\n",
				w.Name, len(p.Users), p.DeviceCount, groupCount, membershipCount, len(p.Revocations), len(p.ListFaults()))
			return nil
		},
	}
}
