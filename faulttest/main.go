//go:build faulttest

// Command faulttest runs the tests of its subdirectories side by side, each in a process with its own network,
// mount and PID namespaces, and compares their results with known_issues.toml. It needs root.
// docs/fault-tests.md describes it.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	runPattern      = flag.String("run", "", "run only the tests whose `PACKAGE/TEST` name matches this regular expression")
	skipPattern     = flag.String("skip", "^$", "omit the tests whose name matches this regular expression")
	firstPattern    = flag.String("first", "^$", "start the tests whose name matches this regular expression before the others")
	processCount    = flag.Int("parallel", max(1, runtime.NumCPU()/2), "number of tests that run at once")
	testTimeout     = flag.Duration("timeout", 25*time.Minute, "timeout of one test")
	outputDirectory = flag.String("output", "", "`directory` that receives each test's output")
)

func main() {
	flag.Parse()
	if err := runSuite(); err != nil {
		fmt.Fprintln(os.Stderr, "faulttest:", err)
		os.Exit(1)
	}
}

func runSuite() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	included, err := regexp.Compile(*runPattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	excluded, err := regexp.Compile(*skipPattern)
	if err != nil {
		return fmt.Errorf("-skip: %w", err)
	}
	prioritized, err := regexp.Compile(*firstPattern)
	if err != nil {
		return fmt.Errorf("-first: %w", err)
	}
	binaryDirectory, err := os.MkdirTemp("", "korvel-faulttest-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	names, err := buildTests(ctx, binaryDirectory)
	if err != nil {
		return err
	}
	symptoms, err := parseSymptoms(knownIssuesFile, names)
	if err != nil {
		return err
	}

	firstNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !prioritized.MatchString(name) })
	names = append(firstNames, slices.DeleteFunc(names, prioritized.MatchString)...)

	var group errgroup.Group
	var mutex sync.Mutex
	counts := map[verdict]int{}
	group.SetLimit(*processCount)
	for _, name := range names {
		if !included.MatchString(name) || excluded.MatchString(name) || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			start := time.Now()
			output, testErr := runTest(ctx, binaryDirectory, name)
			result := classifyResult(output, testErr == nil, symptoms[name])
			mutex.Lock()
			counts[result]++
			mutex.Unlock()
			report := fmt.Sprintf("--- %s: %s (%.0fs)\n", result, name, time.Since(start).Seconds())
			if result == verdictFailed {
				report += "    | " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n    | ") + "\n"
			}
			fmt.Print(report)
			return saveOutput(name, output)
		})
	}
	err = group.Wait()
	fmt.Println("faulttest:", counts)
	switch {
	case len(counts) == 0:
		return fmt.Errorf("no test matches -run %q and -skip %q", *runPattern, *skipPattern)
	case counts[verdictFailed] > 0:
		return fmt.Errorf("%d tests failed", counts[verdictFailed])
	}
	return err
}
