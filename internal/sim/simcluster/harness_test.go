package simcluster

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/test/bubble"
	"korvel.example/korvel/internal/test/tier"
)

var (
	seedCount       = flag.Int("seeds", 0, "run every scenario with this many seeds")
	sizeFraction    = flag.Float64("size", 1, "with -seeds, the fraction of each scenario's full size")
	firstSeed       = flag.Int("first-seed", 1, "the first of those seeds")
	roundTrip       = flag.Duration("round-trip", 0, "replaces the round trip of each scenario's background devices")
	outputDirectory = flag.String("output-directory", "", "keep the logs, history and report of each run here")
)

// directoryVariable is set in the process of one run.
const directoryVariable = "KORVEL_SIMCLUSTER_DIRECTORY"

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runScenario(t *testing.T, scenario Scenario) *Result {
	return runInBubble(t, func(t *testing.T, directory string) *Result {
		result, err := Run(t.Context(), scenario, directory, os.Stdout)
		requireSuccess(t, err)
		return result
	})
}

// runInBubble repeats the calling test in a process of its own, where it calls run and does not return.
func runInBubble[T any](t *testing.T, run func(t *testing.T, directory string) T) (result T) {
	tier.SkipIfShort(t)
	if directory := os.Getenv(directoryVariable); directory != "" {
		go exitIfStalled()
		bubble.RunTest(t, func(t *testing.T) {
			encoded, err := json.Marshal(run(t, directory))
			requireSuccess(t, err)
			requireSuccess(t, os.WriteFile(filepath.Join(directory, "report.json"), encoded, 0o600))
			pprof.StopCPUProfile()
			os.Exit(0)
		})
	}
	directory := filepath.Join(cmp.Or(*outputDirectory, t.TempDir()), t.Name())
	requireSuccess(t, os.RemoveAll(directory))
	requireSuccess(t, os.MkdirAll(directory, 0o700))
	log, err := os.Create(filepath.Join(directory, "progress.log"))
	requireSuccess(t, err)
	defer log.Close()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$",
		fmt.Sprint("-seeds=", *seedCount), fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-size=", *sizeFraction),
		fmt.Sprint("-round-trip=", *roundTrip))
	if *outputDirectory != "" {
		command.Args = append(command.Args, "-test.cpuprofile="+filepath.Join(directory, "cpu.prof"))
	}
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), directoryVariable+"="+directory), log, log
	if err := command.Run(); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("the run failed: %v\n%.30000s", err, output)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(encoded, &result))
	return result
}

// exitIfStalled runs outside the bubble. Virtual time stops while a goroutine waits for a sync.Mutex, so a run
// becomes idle if the holder waits for the network.
func exitIfStalled() {
	const interval, minRunDuration = 20 * time.Second, 50 * time.Millisecond
	for {
		before := resourceusage.ReadRunDuration()
		time.Sleep(interval)
		if before > 0 && resourceusage.ReadRunDuration()-before < minRunDuration {
			break
		}
	}
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1)
	fmt.Println("virtual time has stopped; these goroutines wait for a lock:")
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if strings.Contains(stack, "Mutex") {
			fmt.Println(stack)
		}
	}
	os.Exit(1)
}
