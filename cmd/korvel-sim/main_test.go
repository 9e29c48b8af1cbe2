package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/probe"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/test/tier"
)

const tinyWorkload = "testdata/tiny.toml"

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	sibling.RunIfRequested()
	probe.RunIfRequested()
	os.Exit(m.Run())
}

func runCommand(ctx context.Context, arguments ...string) error {
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return command.ExecuteContext(ctx)
}

// readReport runs a command that writes a report.
func readReport(t *testing.T, arguments ...string) (r report.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	err := runCommand(t.Context(), append(arguments, "--report", path)...)
	data, _ := os.ReadFile(path)
	if decodeErr := json.Unmarshal(data, &r); err != nil || decodeErr != nil {
		t.Fatalf("%v: %v, %v, violations %+v", arguments, err, decodeErr, r.Violations)
	}
	return r
}

// runForReport is readReport, and requires a verified revocation.
func runForReport(t *testing.T, arguments ...string) report.Report {
	t.Helper()
	r := readReport(t, arguments...)
	if v := r.Revocations[0]; v.DoneMs == nil || v.UsableMs == nil || v.GroupCount < 5 ||
		v.VerifiedGroupCount != v.GroupCount || r.Population.UserCount != 16 {
		t.Errorf("revocation = %+v, population = %+v; expected at least 5 groups, all usable and verified, and 16 users",
			v, r.Population)
	}
	if p := r.Probe; p.FailureCount > 0 || p.AckMs.SampleCount != 16 || p.DeliveryMs.SampleCount != 16 {
		t.Errorf("probe = %+v, expected 16 acknowledgements, 16 deliveries and no failure", p)
	}
	for promise, count := range r.Checked {
		if count == 0 {
			t.Errorf("%s was not checked", promise)
		}
	}
	return r
}

func TestRunAndCheckGiveTheSameReport(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	historyPath := filepath.Join(t.TempDir(), "history")
	expected := runForReport(t, "run", tinyWorkload, "--history", historyPath)
	if actual := runForReport(t, "check", historyPath); !reflect.DeepEqual(actual, expected) {
		t.Errorf("check = %+v, expected %+v", actual, expected)
	}
}

const workerCount = 4

// runWorkers runs tinyWorkload on cluster. listFlags receives a path prefix in directory for each worker.
func runWorkers(t *testing.T, cluster *localcluster.Cluster, workloadPath, directory string, listFlags func(path string) []string) {
	t.Helper()
	workers, ctx := errgroup.WithContext(t.Context())
	for index := range workerCount {
		arguments := []string{
			"run", workloadPath, "--profile", cluster.ProfilePath(), "--skip-faults", "--sibling-worker-count=1", "--probe-worker",
			"--worker-count", strconv.Itoa(workerCount), "--worker-index", strconv.Itoa(index),
		}
		workers.Go(func() error {
			return runCommand(ctx, append(arguments, listFlags(filepath.Join(directory, strconv.Itoa(index)))...)...)
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestWorkersShareAnExternalCluster(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	directory := t.TempDir()
	runWorkers(t, cluster, tinyWorkload, directory, func(string) []string { return []string{"--save-population", directory} })
	runWorkers(t, cluster, tinyWorkload, directory, func(path string) []string {
		return []string{"--load-population", directory, "--history", path + ".history", "--measurements", path + ".measurements"}
	})
	historyPaths, _ := filepath.Glob(filepath.Join(directory, "*.history"))
	checked := runForReport(t, append([]string{"check"}, historyPaths...)...)
	if checked.LoadGenerator.WorkerCount != workerCount {
		t.Errorf("workers = %d, expected %d", checked.LoadGenerator.WorkerCount, workerCount)
	}

	faultsPath := filepath.Join(directory, "faults.json")
	if err := os.WriteFile(faultsPath, []byte(`[{"kind": "kill", "nodes": [2], "start": 1, "end": 1e10}]`), 0o600); err != nil {
		t.Fatal(err)
	}
	r := readReport(t, "summarize", filepath.Join(directory, "3.measurements"), "--faults", faultsPath)
	if r.Probe.Latencies != checked.Probe.Latencies || len(r.Faults) != 1 ||
		r.Probe.OutsideFaults.AckMs.SampleCount > 0 || len(r.Checked) > 0 {
		t.Errorf("summarize = %+v, expected the probe's latencies, all within one fault, and no check", r)
	}
}

func TestRunRefusesInconsistentFlags(t *testing.T) {
	t.Parallel()
	for flags, expected := range map[string]string{
		"--worker-index=1":       "less than --worker-count",
		"--worker-count=2":       "needs --profile",
		"--probe-worker":         "must reserve",
		"--report=absent/r.json": "absent",
	} {
		if err := runCommand(t.Context(), "run", tinyWorkload, flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected it to contain %q", flags, err, expected)
		}
	}
}
