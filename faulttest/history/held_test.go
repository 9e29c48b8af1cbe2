//go:build faulttest

package history

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	restartActions = "crash,crash,restart,stop,long_stop,disconnect,drop_responses,link,link"
	theftActions   = restartActions + ",link,link,revoke,evict"
	allActions     = theftActions + "," + theftActions + ",recover,deactivate"
	shortTimeouts  = "sibling_timeout = \"1s\"\neviction_delay = \"20s\""
)

// TestHeldHistories runs each configuration for HISTORY_DURATION (default 60s). With HISTORY_OUTPUT_DIRECTORY it
// saves each history as text. HISTORY_FEW_COMMITS=1 makes epochs long.
func TestHeldHistories(t *testing.T) {
	duration, _ := time.ParseDuration(os.Getenv("HISTORY_DURATION"))
	buildOptions := func(userCount, groupCount int, faultKinds, deviceActions string) workloadOptions {
		return workloadOptions{cmp.Or(duration, time.Minute), userCount, groupCount, 24, faultKinds, deviceActions, 300 * time.Millisecond, 4 * time.Second, os.Getenv("HISTORY_FEW_COMMITS") != ""}
	}
	sparse := buildOptions(12, 60, "kill,kill,pause,partition,partition_inbound,partition_outbound,wipe", theftActions)
	sparse.workerCount, sparse.actionDelay = 6, 15*time.Second
	large := buildOptions(60, 8, "kill,pause,partition", theftActions+",revoke,revoke")
	large.workerCount, large.actionDelay = 12, 8*time.Second
	for _, config := range []struct {
		name     string
		cluster  clusterOptions
		workload workloadOptions
	}{
		{"no_node_faults", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(10, 12, "", allActions)},
		{"three_nodes", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(10, 12, losslessFaults, theftActions)},
		{"five_nodes", clusterOptions{5, 0, 5, ""}, buildOptions(10, 12, losslessFaults, allActions)},
		{"five_nodes_three_replicas", clusterOptions{5, 1, 3, shortTimeouts}, buildOptions(10, 12, losslessFaults, theftActions)},
		{"gateways", clusterOptions{3, 4, 3, shortTimeouts}, buildOptions(10, 12, losslessFaults, theftActions)},
		{"small_groups", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(4, 40, losslessFaults, theftActions)},
		{"quiet_groups", clusterOptions{3, 4, 3, shortTimeouts}, sparse},
		{"large_groups", clusterOptions{3, 0, 3, shortTimeouts}, large},
		{"many_groups", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(5, 700, "kill,pause,partition", theftActions)},
		{"busy_groups", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(14, 2, losslessFaults, theftActions)},
		{"restored_stores", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(8, 12, "", theftActions+",restore_store,restore_store")},
		{"rolling_restart", clusterOptions{3, 2, 3, ""}, buildOptions(10, 12, "rolling_restart", restartActions+",revoke")},
		{"replica_moves", clusterOptions{5, 1, 3, shortTimeouts}, buildOptions(10, 12, "kill_until_dead,pause,wipe", theftActions)},
		{"unsafe_recoveries", clusterOptions{5, 0, 3, shortTimeouts}, buildOptions(8, 12, "unsafe_recovery", theftActions)},
		{"restores_and_recoveries", clusterOptions{3, 0, 3, shortTimeouts}, buildOptions(8, 16, "restore", allActions)},
		{"restores", clusterOptions{3, 1, 3, shortTimeouts}, buildOptions(8, 12, "restore,restore,kill,pause", theftActions)},
	} {
		t.Run(config.name, func(t *testing.T) {
			c := startCluster(t, config.cluster)
			runWorkload(c, config.workload)
			reportResults(t, checkHistory(c.history))
			harness.CompareReplicas(t, c.nodes[0].getPath("node.toml"))
		})
	}
}

// lostLinkViolation is documented in docs/restore.md#what-survives.
var lostLinkViolation = regexp.MustCompile(`^C9 .*CALL link.*(EXPIRED|already ACTIVE)`)

func reportResults(t *testing.T, k *checker) {
	k.counts["(faults)"], k.counts["(devices)"], k.counts["(revocations)"], k.counts["(transmissions)"] = len(k.faults), len(k.clients), len(k.revocations), len(k.attempts)
	for _, name := range slices.Sorted(maps.Keys(k.counts)) {
		violations := k.violations[name]
		t.Logf("RESULT\t%s\t%d\t%d", name, k.counts[name], len(violations))
		violations = slices.DeleteFunc(slices.Clone(violations), func(violation string) bool {
			return k.overlapsFault("restore", interval{0, never}) && lostLinkViolation.MatchString(name+": "+violation)
		})
		if len(violations) > 0 {
			t.Errorf("VIOLATED %s:\n%s", name, strings.Join(violations[:min(len(violations), 4)], "\n"))
		}
	}
	directory := os.Getenv("HISTORY_OUTPUT_DIRECTORY")
	if directory == "" {
		return
	}
	files := map[string][]string{"timeline": slices.Clone(k.notes)}
	addLine := func(name, format string, values ...any) {
		files[name] = append(files[name], strings.ReplaceAll(fmt.Sprintf(format, values...), "\n", " "))
	}
	for _, a := range k.attempts {
		addLine("timeline", "%s", a)
	}
	for _, c := range k.calls {
		addLine("timeline", "%s", c)
	}
	for _, c := range k.clients {
		for _, event := range c.deliveries {
			addLine("timeline", "%8.3f %s %s EVENT", event.time.Seconds(), c, formatEvent(event.Event))
		}
	}
	slices.SortStableFunc(files["timeline"], func(a, b string) int { return strings.Compare(a[:8], b[:8]) })
	for _, log := range k.logs {
		for _, e := range log.replayedEntries {
			addLine("logs", "%s sequence=%d %v epoch=%d %v sent=%.3f %v %s %v", log, e.Sequence, e.Kind, e.Epoch, e.submitter, e.start.Seconds(), e.changes, e.removedUser, e.after)
		}
	}
	for name, violations := range k.violations {
		for _, violation := range violations {
			addLine("violations", "%s: %s", name, violation)
		}
	}
	for name, lines := range files {
		harness.RequireSuccess(t, "save the history", os.WriteFile(filepath.Join(directory, name), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	}
}

// W2. A pending revocation wakes at once, after 15 s and after a leader change, and no more once it is done.
func TestHeldRevocationWakes(t *testing.T) {
	c := startCluster(t, defaultCluster)
	phone := c.enrolUser("alice")
	id := phone.createGroup()
	countWakes := func() int {
		return len(slices.DeleteFunc(copyEntries(c.history, &c.history.wakes), func(entry *wake) bool {
			return !slices.Contains(entry.Reasons, "revocation") || !slices.Equal(entry.Devices, []string{phone.id.String()})
		}))
	}
	expectWake := func(step string, isExpected bool, delay time.Duration, run func()) {
		previousCount := countWakes()
		run()
		if time.Sleep(delay); countWakes() > previousCount != isExpected {
			t.Errorf("%s: the wake count went from %d to %d", step, previousCount, countWakes())
		}
	}
	expectWake("revocation", true, 500*time.Millisecond, func() { prepareEviction(phone) })
	expectWake("repetition", true, 17*time.Second, func() {})
	expectWake("leader change", true, 2*time.Second, func() {
		harness.RequireSuccess(t, "restart", cmp.Or(applyToNodes(c.nodes, (*node).killProcess, (*node).startProcess), c.waitUntilHealthy()))
	})
	expectWake("done", false, 18*time.Second, func() { phone.openDevice(); phone.sendMessage(id, "refreshed") })
}
