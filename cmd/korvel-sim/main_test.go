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

	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/sim/probe"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/sibling"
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

// runForReport runs a command that writes a report, and requires a verified revocation in it.
func runForReport(t *testing.T, arguments ...string) (r report.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	err := runCommand(t.Context(), append(arguments, "--report", path)...)
	data, _ := os.ReadFile(path)
	if decodeErr := json.Unmarshal(data, &r); err != nil || decodeErr != nil {
		t.Fatalf("%v: %v, %v, violations %+v", arguments, err, decodeErr, r.Violations)
	}
	if v := r.Revocations[0]; v.DoneMs == nil || v.GroupCount < 5 || v.VerifiedGroupCount != v.GroupCount || r.Population.UserCount != 16 {
		t.Errorf("revocation = %+v, population = %+v; expected at least 5 groups, all verified, and 16 users", v, r.Population)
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
	historyPath := filepath.Join(t.TempDir(), "history")
	expected := runForReport(t, "run", tinyWorkload, "--history", historyPath)
	if actual := runForReport(t, "check", historyPath); !reflect.DeepEqual(actual, expected) {
		t.Errorf("check = %+v, expected %+v", actual, expected)
	}
}

func TestWorkersShareAnExternalCluster(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	workers, ctx := errgroup.WithContext(t.Context())
	historyPaths := []string{filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "history")}
	for index, path := range historyPaths {
		workers.Go(func() error {
			return runCommand(ctx, "run", tinyWorkload, "--skip-faults", "--history", path, "--worker-count=2", "--worker-index", strconv.Itoa(index),
				"--profile", cluster.ProfilePath())
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	if r := runForReport(t, "check", historyPaths[0], historyPaths[1]); r.LoadGenerator.WorkerCount != 2 {
		t.Errorf("workers = %d, expected 2", r.LoadGenerator.WorkerCount)
	}
}

func TestRunRefusesInconsistentFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"--worker-index=1":       "less than --worker-count",
		"--worker-count=2":       "needs --profile",
		"--report=absent/r.json": "absent",
	} {
		if err := runCommand(t.Context(), "run", tinyWorkload, flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected it to contain %q", flags, err, expected)
		}
	}
}
