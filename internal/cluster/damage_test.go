package cluster

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/wal"
)

// damageFunc damages the file at path.
type damageFunc func(disk vfs.FS, path string) error

// readFile counts an empty file, which the store has yet to write, as absent.
func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	contents, err := io.ReadAll(file)
	if err == nil && len(contents) == 0 {
		err = fs.ErrNotExist
	}
	return contents, errors.Join(err, file.Close())
}

// readUsedBytes is readFile, but omits what follows the last record in a recycled log segment, where damage has no effect.
func readUsedBytes(disk vfs.FS, path string) ([]byte, error) {
	if !strings.HasSuffix(path, ".wal") {
		return readFile(disk, path)
	}
	const segmentHeaderBytes = 32
	scratch, records := vfs.NewMem(), wal.Batch{}
	if err := errors.Join(scratch.MkdirAll(disk.PathDir(path), 0o700), vfs.CopyAcrossFS(disk, path, scratch, path)); err != nil {
		return nil, err
	}
	contents, err := readFile(scratch, path)
	if err != nil {
		return nil, err
	}
	log, err := wal.Open(scratch, disk.PathDir(path), len(contents), func(_ uint64, record []byte) error {
		records.AppendRecord(nil, record)
		return nil
	})
	if err != nil {
		return nil, err
	} else if records.Len() == 0 {
		return nil, errors.Join(fs.ErrNotExist, log.Close())
	}
	return contents[:segmentHeaderBytes+records.Len()], log.Close()
}

// flipBit returns a damageFunc that inverts one bit of the byte at selectOffset(used size of the file).
func flipBit(selectOffset func(size int) int) damageFunc {
	return func(disk vfs.FS, path string) error {
		contents, err := readUsedBytes(disk, path)
		if err != nil {
			return err
		}
		offset := selectOffset(len(contents))
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{contents[offset] ^ 1}, int64(offset))
		return errors.Join(err, file.Sync(), file.Close())
	}
}

var (
	flipEarlyBit  = flipBit(func(int) int { return 16 })
	flipMiddleBit = flipBit(func(size int) int { return size / 2 })
	flipFooterBit = flipBit(func(size int) int { return size - 14 })
)

func truncateFile(disk vfs.FS, path string) error {
	contents, err := readUsedBytes(disk, path)
	if err != nil {
		return err
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(contents[:len(contents)/3])
	return errors.Join(err, file.Sync(), file.Close())
}

func deleteFile(disk vfs.FS, path string) error { return disk.Remove(path) }

// listFiles returns the sorted paths that match pattern, which is relative to the data directory.
func (c *testCluster) listFiles(id shard.NodeID, pattern string) (paths []string) {
	directory, namePattern := path.Split("/data/" + pattern)
	names, _ := c.machines[id].disk.List(directory) // a missing directory has no files
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isMatch, _ := path.Match(namePattern, name); isMatch {
			paths = append(paths, directory+name)
		}
	}
	return paths
}

// storeUnreadValues writes values that no request reads, until the log has been truncated.
func (c *testCluster) storeUnreadValues() {
	writeCount := 0
	// A node that caught up by a snapshot has no blob file, so the values are written again until it has.
	waitUntil(c.t, "a truncated log and a blob file on every node", func() (bool, any) {
		for limit := max(100, writeCount+5); writeCount < limit; writeCount++ {
			payload := append([]byte{ledgerValuePrefix, byte(writeCount % 100)}, make([]byte, 8<<10)...)
			_, err := c.gateway.Router().Call(c.t.Context(), accountShard, ledgerAppend, payload)
			requireNoError(c.t, err)
		}
		return !slices.ContainsFunc(firstNodes, func(id shard.NodeID) bool {
			return len(c.listFiles(id, "log/0000000000000010.wal")) > 0 || len(c.listFiles(id, "state/*.blob")) == 0
		}), nil
	})
}

func (c *testCluster) waitForNodeFailure(id shard.NodeID) {
	c.t.Helper()
	select {
	case err := <-c.machines[id].node.Failed():
		c.t.Logf("node %d failed: %v", id, err)
	case <-time.After(conditionTimeout):
		c.t.Fatalf("timeout waiting for node %d to fail", id)
	}
}

// restartUntilHealthy restarts a node when it fails, as its supervisor would.
func (c *testCluster) restartUntilHealthy(id shard.NodeID) {
	c.waitUntilStatus("a healthy cluster", func(status Status) bool {
		if len(c.machines[id].node.Failed()) > 0 {
			c.killNode(id)
			c.startNode(id)
		}
		return status.Healthy
	})
}

type damageCase struct {
	pattern, quarantined string
	damage               damageFunc
}

// damageFiles returns the sorted paths when each matching file has been damaged once. A running node creates and deletes
// files meanwhile.
func (d damageCase) damageFiles(c *testCluster, id shard.NodeID) []string {
	damaged := map[string]bool{}
	waitUntil(c.t, "damage to every file that matches "+d.pattern, func() (bool, any) {
		intact := slices.DeleteFunc(c.listFiles(id, d.pattern), func(path string) bool { return damaged[path] })
		isComplete := len(intact) > 0 || len(damaged) > 0
		for _, path := range intact {
			if err := d.damage(c.machines[id].disk, path); errors.Is(err, fs.ErrNotExist) {
				isComplete = false
			} else {
				requireNoError(c.t, err)
				damaged[path] = true
			}
		}
		// A node that has already failed leaves its empty files as they are.
		node := c.machines[id].node
		return isComplete || len(damaged) > 0 && (node == nil || len(node.Failed()) > 0), intact
	})
	return slices.Sorted(maps.Keys(damaged))
}

// waitForLogFailure damages the log again if a truncation drops all damaged segments before the node has read one.
func (d damageCase) waitForLogFailure(c *testCluster, id shard.NodeID, damagedPaths []string) {
	waitUntil(c.t, "the failure of a node with a damaged log", func() (bool, any) {
		node := c.machines[id].node
		if len(node.Failed()) == 0 && !slices.Contains(c.listFiles(id, d.pattern), slices.Max(damagedPaths)) {
			damagedPaths = d.damageFiles(c, id)
		}
		return len(node.Failed()) > 0, damagedPaths
	})
}

// getQuarantinedLogName returns what a start quarantines if each segment of the log has a damaged record. If truncation
// has left one segment, the damage ends it as a torn write does: the log opens, and the high-water mark reveals the loss.
func getQuarantinedLogName(segmentPaths []string) string {
	if len(segmentPaths) == 1 {
		return path.Base(segmentPaths[0])
	}
	return "log"
}

var damageCases = map[string]damageCase{
	"blob bit":           {"state/*.blob", "state", flipMiddleBit},
	"blob footer":        {"state/*.blob", "state", flipFooterBit},
	"truncated blob":     {"state/*.blob", "state", truncateFile},
	"deleted blob":       {"state/*.blob", "state", deleteFile},
	"table bit":          {"state/*.sst", "state", flipEarlyBit},
	"truncated table":    {"state/*.sst", "state", truncateFile},
	"deleted table":      {"state/*.sst", "state", deleteFile},
	"manifest bit":       {"state/MANIFEST-*", "state", flipMiddleBit},
	"truncated manifest": {"state/MANIFEST-*", "state", truncateFile},
	"manifest marker":    {"state/marker.manifest.*", "state", deleteFile},
	"version marker":     {"state/marker.format-version.*", "state", deleteFile},
	"options":            {"state/OPTIONS-*", "state", flipBit(func(int) int { return 0 })},
	"log header":         {"log/*.wal", "log", flipEarlyBit},
	"log bit":            {"log/*.wal", "log", flipMiddleBit},
	"truncated log":      {"log/*.wal", "log", truncateFile},
	"format digit":       {"format.json", "format.json", flipBit(func(int) int { return len(`{"version":`) })},
	"truncated format":   {"format.json", "format.json", truncateFile},
	"topology digit":     {"topology.json", "topology.json", flipEarlyBit},
}

func TestDamageEndsInQuarantineAndRebuild(t *testing.T) {
	t.Parallel()
	for name, test := range damageCases {
		for phase, isRunning := range map[string]bool{"while stopped": false, "while running": true} {
			t.Run(name+" "+phase, func(t *testing.T) {
				t.Parallel()
				c := startTestCluster(t, 3, useOneGroupShard)
				requireNoError(t, c.gateway.WaitReady(t.Context()))
				c.storeUnreadValues()
				c.waitForStableTopology()
				if !isRunning {
					c.killNode(2)
				}
				damagedPaths, quarantined := test.damageFiles(c, 2), test.quarantined
				if quarantined == "log" && isRunning {
					test.waitForLogFailure(c, 2, damagedPaths)
				} else if quarantined == "log" && name != "log header" {
					quarantined = getQuarantinedLogName(damagedPaths)
				}
				if isRunning && !strings.HasSuffix(test.quarantined, ".json") {
					c.waitForNodeFailure(2)
					c.killNode(2)
				}
				isQuarantined := func() (bool, any) {
					return len(c.listFiles(2, "quarantine-*-"+quarantined)) > 0, c.listFiles(2, "*")
				}
				if c.machines[2].node == nil {
					c.startNode(2)
				} else {
					waitUntil(t, "the quarantine", isQuarantined)
				}
				c.restartUntilHealthy(2)
				if found, paths := isQuarantined(); !found {
					t.Errorf("the cluster is healthy with %v, expected a quarantined %s", paths, quarantined)
				}
				waitUntil(t, "every value on node 2", func() (bool, any) {
					valueCount := c.countValues(2)
					return valueCount == 100, valueCount
				})
			})
		}
	}
}

func useOneGroupShard(config *Config) { config.Layout.GroupShardCount = 1 }

// waitForStableTopology waits until no node has a reason to rewrite its topology file.
func (c *testCluster) waitForStableTopology() {
	for _, id := range firstNodes {
		waitUntil(c.t, "a topology with the addresses of all nodes", func() (bool, any) {
			nodes := c.machines[id].node.topology.Load().Nodes
			return !slices.ContainsFunc([]shard.NodeID{1, 2, 3, gatewayID}, func(other shard.NodeID) bool {
				return nodes[other].Address == ""
			}), nodes
		})
	}
}

func (c *testCluster) countValues(id shard.NodeID) (valueCount int) {
	replica, _ := c.machines[id].replicas.Load(accountShard)
	requireNoError(c.t, replica.(shard.Replica).ViewSnapshot(func(reader shard.Reader) error {
		reader.Scan([]byte{ledgerValuePrefix}, nil, func(_, _ []byte) bool { valueCount++; return true })
		return nil
	}))
	return valueCount
}

func TestDamagedCorruptionMarkerStillQuarantinesTheState(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, useOneGroupShard)
	c.storeUnreadValues()
	damageCases["blob bit"].damageFiles(c, 2)
	w := c.startWorkload()
	c.waitForNodeFailure(2)
	if c.gateway.GetStatus(t.Context()).Healthy {
		t.Error("the cluster is healthy although node 2 has found damage")
	}
	c.killNode(2)
	damageCase{pattern: "state-corrupt.json", damage: truncateFile}.damageFiles(c, 2)
	c.startNode(2)
	w.stopAndVerify()
	if len(c.listFiles(2, "quarantine-*-state")) != 1 {
		t.Errorf("the data directory has %v, expected a quarantined state", c.listFiles(2, "*"))
	}
}

// Stopping for damage in unread data must not cost a shard its quorum.
func TestDamagedNodeServesUntilTheOthersHaveAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, useOneGroupShard)
	c.storeUnreadValues()
	c.killNode(3)
	damageCases["options"].damageFiles(c, 2)
	waitUntil(t, "a report of the damage", func() (bool, any) {
		status := c.getShardStatus(accountShard)
		return strings.Contains(status.WaitReason, "node 2: a file is damaged"), status
	})
	w := c.startWorkload()
	w.waitForAppends(100)
	c.startNode(3)
	c.waitForNodeFailure(2)
	c.killNode(2)
	c.startNode(2)
	w.stopAndVerify()
}
