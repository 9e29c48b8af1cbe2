package cluster

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

var backupKey = make([]byte, 32)

func ignoreProgress(shard.ID, int64) {}

func (c *testCluster) createBackup() (source *backup.Backup, directory string) {
	directory = c.t.TempDir()
	requireNoError(c.t, c.gateway.CreateBackup(c.t.Context(), directory, "", backupKey, ignoreProgress))
	source, err := backup.Open(directory)
	requireNoError(c.t, err)
	requireNoError(c.t, source.SetKey(backupKey))
	return source, directory
}

func (c *testCluster) restoreNode(id shard.NodeID, source *backup.Backup) error {
	c.deleteChains()
	_, err := RestoreNode(c.t.Context(), c.buildConfig(id), source, RestoreOptions{})
	return err
}

// startRestoredCluster restores source on nodeCount new machines.
func startRestoredCluster(t testing.TB, source *backup.Backup, nodeCount int) *testCluster {
	c := newTestCluster(t, nodeCount, func(config *Config) { config.Layout = source.Layout })
	for _, member := range c.template.InitialMembers {
		requireNoError(t, c.restoreNode(member.ID, source))
	}
	c.startInitialMembers()
	return c
}

func TestBackupUnderLoadIsRestoredOnOtherMachines(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.storeUnreadValues()
	w, acknowledgedCounts := c.startWorkload(), map[shard.ID]uint64{}
	for id, h := range w.histories {
		acknowledgedCounts[id] = h.getMaxObserved()
	}
	leader := c.findLeader(accountShard)
	c.killNode(leader) // the backup waits for the election
	source, _ := c.createBackup()
	c.startNode(leader)
	w.stopAndVerify()

	restored := startRestoredCluster(t, source, 5)
	for id, minimum := range acknowledgedCounts {
		actual, expected := restored.readConvergedLedger(id), c.readConvergedLedger(id)
		maps.DeleteFunc(expected, func(_, sequence uint64) bool { return sequence > uint64(len(actual)) })
		if uint64(len(actual)) < minimum || !maps.Equal(actual, expected) {
			t.Errorf("shard %s has %d entries, expected a prefix of the original with at least %d", id, len(actual), minimum)
		}
	}
	for _, id := range restored.getShardStatus(accountShard).Replicas {
		snapshotCount := restored.machines[id].node.host.GetStatistics().InstalledSnapshotCount
		if valueCount := restored.countValues(id); valueCount != 100 || snapshotCount != 0 {
			t.Errorf("node %d has %d values after %d snapshots, expected 100 and 0", id, valueCount, snapshotCount)
		}
	}
}

func TestRestoreRefusesBeforeItChangesData(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	c.storeUnreadValues()
	source, directory := c.createBackup()
	if err := c.restoreNode(2, source); err == nil || !strings.Contains(err.Error(), "another process may hold") {
		t.Errorf("restoring a running node returned %v", err)
	}
	if err := c.restoreNode(4, source); err == nil || !strings.Contains(err.Error(), "not an initial member") {
		t.Errorf("restoring node 4 returned %v", err)
	}
	c.killNode(2)
	expected := c.listFiles(2, "*")
	requireNoError(t, flipMiddleBit(vfs.Default, filepath.Join(directory, "account-0.rows")))
	err := c.restoreNode(2, source)
	if actual := c.listFiles(2, "*"); !errors.Is(err, durable.ErrDamaged) || !slices.Equal(actual, expected) {
		t.Errorf("restoring a damaged backup returned %v and left %v, expected ErrDamaged and %v", err, actual, expected)
	}
	c.startNode(2)
	w.stopAndVerify()
}

func TestRestoredNodesCreateAClusterOnlyTogether(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.storeUnreadValues()
	source, _ := c.createBackup()
	c.killNode(1)
	requireNoError(t, c.restoreNode(1, source))
	if err := <-c.startNode(1).Failed(); !strings.Contains(err.Error(), "restore every initial member") {
		t.Errorf("joining the old cluster failed with %v", err)
	}
	for id := range c.machines {
		c.killNode(id)
	}
	requireNoError(t, c.restoreNode(2, source))
	c.machines[3].disk = vfs.NewCrashableMem()
	for _, id := range firstNodes {
		c.startNode(id)
	}
	shard.SleepContext(t.Context(), 50*discoveryInterval)
	if c.machines[1].node.topology.Load() != nil {
		t.Fatal("two restored nodes and an empty one created a cluster")
	}
	for _, id := range firstNodes {
		c.killNode(id)
	}
	requireNoError(t, c.restoreNode(3, source))
	c.cutPower(firstNodes...)
	c.startInitialMembers()
	for _, id := range firstNodes {
		if valueCount, replaced := c.countValues(id), c.listFiles(id, "replaced-*"); valueCount != 100 || len(replaced) != 1 {
			t.Errorf("node %d has %d values and the old data in %v, expected 100 and one directory", id, valueCount, replaced)
		}
	}
	c.startWorkload().stopAndVerify()
}

func TestNodeRefusesTheRestoredShardsOfAnother(t *testing.T) {
	t.Parallel()
	source, _ := startTestCluster(t, 1).createBackup()
	c := newTestCluster(t, 2, func(config *Config) { config.ReplicationFactor = 1 })
	requireNoError(t, c.restoreNode(1, source))
	c.machines[2].disk = c.machines[1].disk
	config := c.buildConfig(2)
	config.ListenAddress = "127.0.0.1:0"
	var err error
	if c.machines[2].node, err = Start(config); err == nil || !strings.Contains(err.Error(), "restored for another node") {
		t.Fatalf("Start returned %v, expected a refusal", err)
	}
}

// All nodes have restarted after the first stored the topology, and before any created its replicas.
func TestRestoredClusterFormsAfterAnInterruptedFirstStart(t *testing.T) {
	t.Parallel()
	original := startTestCluster(t, 3)
	original.storeUnreadValues()
	source, _ := original.createBackup()
	c, replicaIDs := newTestCluster(t, 3), map[shard.NodeID]rafthost.ReplicaID{}
	for _, id := range firstNodes {
		requireNoError(t, c.restoreNode(id, source))
		replicaIDs[id] = rafthost.NewReplicaID(id)
	}
	config := c.buildConfig(1)
	config.applyDefaults()
	topology := createTopology(&config, replicaIDs)
	topology.Origin = source.ID + config.buildOriginSuffix()
	requireNoError(t, durable.WriteJSON(config.DataFS, filepath.Join(config.DataDirectory, topologyFileName), topology))
	c.startInitialMembers()
	for _, id := range firstNodes {
		if valueCount := c.countValues(id); valueCount != 100 {
			t.Errorf("node %d has %d values, expected 100", id, valueCount)
		}
	}
}

func TestInterruptedRestoreDoesNotStartEmpty(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	source, _ := c.createBackup()
	c.killNode(1)
	c.killNode(gatewayID)
	var once sync.Once
	c.machines[1].wrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
			if operation.Kind == errorfs.OpRename && operation.Path == "/data/import/state" {
				once.Do(func() { err = errorfs.ErrInjected })
			}
			return err
		}))
	}
	if err := c.restoreNode(1, source); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("the restore returned %v, expected the injected error", err)
	}
	config := c.buildConfig(1)
	config.ListenAddress = "127.0.0.1:0"
	if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "repeat the restore") {
		t.Fatalf("Start returned %v, expected a refusal", err)
	}
	requireNoError(t, c.restoreNode(1, source))
	c.startInitialMembers()
}

// BenchmarkRestore loads a backup of 512 MiB that was built offline.
func BenchmarkRestore(b *testing.B) {
	const rowCount, rowBytes = 1 << 17, 512
	layout, directory := shard.Layout{AccountShardCount: 2, GroupShardCount: 6}, b.TempDir()
	state, ids := shard.NewMemoryStore(), layout.ListShards(shard.KindAccount, shard.KindGroup)
	for index := range rowCount {
		state.Set(fmt.Appendf(nil, "%032d", index), make([]byte, rowBytes-32))
	}
	writer, err := backup.Create(directory, "", backupKey, layout)
	for _, id := range ids {
		requireNoError(b, err, writer.CopyShard(id, state))
	}
	requireNoError(b, writer.Commit())
	source, err := backup.Open(directory)
	requireNoError(b, err)
	requireNoError(b, source.SetKey(backupKey))
	b.SetBytes(int64(len(ids)) * rowCount * rowBytes)
	for b.Loop() {
		config := Config{NodeID: 1, InitialMembers: []Member{{ID: 1}}, Layout: layout, DataDirectory: b.TempDir()}
		_, err := RestoreNode(b.Context(), config, source, RestoreOptions{})
		requireNoError(b, err)
	}
}
