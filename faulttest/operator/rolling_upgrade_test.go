//go:build faulttest

package operator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	nextVersion = int(shard.LatestVersion) + 1
	// changedApplyMarker is in the log of a node that has applied a command by the rules of nextVersion.
	changedApplyMarker = "applied by the next version's rules in"
)

// changedApply wraps a state machine's Apply. From nextVersion it also keeps a checksum of the commands in a row.
const changedApply = `
func (%[1]s %[2]s) Apply(store shard.Store, command []byte) any {
	if store.GetCommandVersion() >= shard.LatestVersion {
		key := []byte("\xf0checksum")
		previous, found := store.Get(key)
		if !found {
			println("` + changedApplyMarker + ` %[3]s")
			previous = []byte{0}
		}
		store.Set(key, []byte{31*previous[0] + byte(len(command))})
	}
	return %[1]s.applyPreviousVersion(store, command)
}
`

// buildNextRelease builds this source with a higher cluster version and a changed Apply of accounts and groups.
func buildNextRelease(t *testing.T) (binaryPath string) {
	directory, replacements := t.TempDir(), map[string]string{}
	replaceSource := func(path, pattern string, edit func(source string, match []string) string) {
		path, err := filepath.Abs("../../" + path)
		harness.RequireSuccess(t, "resolve a source path", err)
		source := string(harness.ReadFile(t, path))
		match := regexp.MustCompile(pattern).FindStringSubmatch(source)
		if match == nil {
			t.Fatalf("%s has no match of %s", path, pattern)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		harness.WriteFile(t, replacements[path], edit(source, match))
	}
	replaceSource("internal/cluster/shard/version.go", `LatestVersion = \w+`, func(source string, match []string) string {
		return strings.Replace(source, match[0], match[0]+" + 1", 1)
	})
	replaceSource("internal/protocol/release/release.go", `const Version = ".*"`, func(source string, match []string) string {
		return strings.Replace(source, match[0], `const Version = "next"`, 1)
	})
	for kind, path := range map[string]string{"accounts": "account/accountservice/service.go", "groups": "group/machine.go"} {
		replaceSource("internal/service/"+path, `func \((\w+) (\*\w+)\) Apply\(`, func(source string, match []string) string {
			renamed := strings.Replace(match[0], "Apply", "applyPreviousVersion", 1)
			return strings.Replace(source, match[0], renamed, 1) + fmt.Sprintf(changedApply, match[1], match[2], kind)
		})
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // A map of strings encodes.
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "korvel-next")
	harness.WriteFile(t, overlayPath, overlay)
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binaryPath, "../../cmd/korvel").CombinedOutput()
	if err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return binaryPath
}

// rollingUpgrade replaces the programs of a cluster under load. Its commands stay on this release.
type rollingUpgrade struct {
	*cluster
	load *revocationLoad
	// revocationsPerStep is the number of revocations that finish while a node is down, and again before the next one stops.
	revocationsPerStep int
}

func (u rollingUpgrade) startProgram(binary string, id int) {
	withBinary := *u.cluster
	withBinary.binary = binary
	withBinary.startNodes(id)
}

// replacePrograms follows "Restart and upgrade" in docs/operations.md.
func (u rollingUpgrade) replacePrograms(binary string, signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		u.signalNodes(signal, id)
		u.load.waitForRevocations(u.revocationsPerStep)
		u.startProgram(binary, id)
		u.waitUntilHealthy()
		u.load.waitForRevocations(u.revocationsPerStep)
	}
}

func (u rollingUpgrade) expectRefusedFinalization(expected string) {
	u.t.Helper()
	if output, err := u.runOperator("membership", "finalize"); err == nil || !strings.Contains(output, expected) {
		u.t.Fatalf("finalize printed %q with error %v, expected the refusal %q", output, err, expected)
	}
}

func (u rollingUpgrade) hasChangedApply(id int, kind string) bool {
	return bytes.Contains(harness.ReadFile(u.t, u.buildPath("node-%d.log", id)), []byte(changedApplyMarker+" "+kind))
}

// compareReplicas pauses the load, because the comparison needs a moment without writes.
func (u rollingUpgrade) compareReplicas() {
	u.load.pause.Lock()
	defer u.load.pause.Unlock()
	harness.CompareReplicas(u.t, u.getConfigPath(1))
}

// runRollingUpgrade takes three data nodes and a gateway to the next release, back and forward again, and finalizes.
func runRollingUpgrade(t *testing.T, shardCount, groupCount, ownerCount, revocationsPerStep int) *revocationLoad {
	const gateway = 4
	current, next := os.Getenv("KORVEL_BINARY"), buildNextRelease(t)
	c := startCluster(t, clusterOptions{shardCount: shardCount, extraConfig: "[quotas]\nlinks_per_day = 100000"})
	c.startNodes(c.addNode("--gateway-only"))
	u := rollingUpgrade{c, startRevocationLoad(c, groupCount, ownerCount), revocationsPerStep}

	u.replacePrograms(next, syscall.SIGTERM, 1)
	u.compareReplicas()
	u.replacePrograms(next, syscall.SIGTERM, 2, 3)
	u.expectRefusedFinalization("node 4 supports version")
	u.replacePrograms(next, syscall.SIGTERM, gateway)
	u.replacePrograms(current, syscall.SIGTERM, gateway, 3, 2, 1)
	u.replacePrograms(next, syscall.SIGTERM, gateway, 1)
	u.replacePrograms(next, syscall.SIGKILL, 2)
	u.compareReplicas()
	u.replacePrograms(next, syscall.SIGTERM, 3)
	for id := 1; id < gateway; id++ {
		if u.hasChangedApply(id, "") {
			t.Errorf("node %d has used the next version's rules before the finalization", id)
		}
	}

	expected := fmt.Sprint("The cluster version is ", nextVersion)
	if output := c.requireOperator("membership", "finalize"); output != expected {
		t.Fatalf("finalize printed %q, expected %q", output, expected)
	}
	for id := 1; id < gateway; id++ {
		harness.RequireSuccess(t, "wait for the changed Apply", retryCall(callTimeout, func() error {
			if !u.hasChangedApply(id, "accounts") || !u.hasChangedApply(id, "groups") {
				return fmt.Errorf("node %d has not used the next version's rules", id)
			}
			return nil
		}))
	}
	for _, id := range []int{1, gateway} { // A mistaken rollback is refused, and harms no data.
		c.signalNodes(syscall.SIGTERM, id)
		output, err := c.runCommand("node", "--config", c.getConfigPath(id),
			"--data-directory", c.getDataDirectory(id), "--runtime-directory", c.buildPath("%s/runtime-%d", c.site, id))
		if err == nil || !strings.Contains(output, "start a later release") || strings.Contains(output, "storage failed") {
			t.Errorf("the previous program of node %d printed %q with error %v, expected a refusal", id, output, err)
		}
		u.replacePrograms(next, syscall.SIGTERM, id)
	}
	c.signalNodes(syscall.SIGKILL, 2) // Its replicas are rebuilt from snapshots with the new row.
	harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(2)))
	u.replacePrograms(next, syscall.SIGTERM, 2)
	u.load.stopAndVerify()
	u.compareReplicas()
	return u.load
}

func TestRollingUpgrade(t *testing.T) { runRollingUpgrade(t, 2, 4, 1, 1) }

func TestHeldRollingUpgrade(t *testing.T) {
	const maxLockoutDuration = 5 * time.Second
	if slowest := runRollingUpgrade(t, 8, 48, 4, 8).slowestLockout; slowest > maxLockoutDuration {
		t.Errorf("the slowest lockout took %v, expected at most %v", slowest, maxLockoutDuration)
	}
}
