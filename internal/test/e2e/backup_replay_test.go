package e2e

import (
	"maps"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

// shardRows maps a shard's name and a key to the value.
type shardRows map[[2]string]string

func (r shardRows) buildRowFunc(id shard.ID) shard.RowFunc {
	return func(key, value []byte) error { r[[2]string{id.String(), string(key)}] = string(value); return nil }
}

func (s *scenario) exportRows() shardRows {
	rows, directory := shardRows{}, s.t.TempDir()
	s.requireNoError(s.Cluster.CreateBackup(s.ctx, directory))
	source, err := backup.Open(directory)
	s.requireNoError(err)
	s.requireNoError(source.SetKey(s.Cluster.GetBackupKey()))
	for _, id := range source.ListShards() {
		s.requireNoError(source.ReadRows(id, rows.buildRowFunc(id)))
	}
	return rows
}

// replayArchive requires a cluster of one node.
func (s *scenario) replayArchive() shardRows {
	nodeConfig, err := node.LoadConfig(s.Cluster.Nodes()[0].ConfigPath)
	s.requireNoError(err)
	keys, err := pki.LoadServiceKeys(filepath.Join(nodeConfig.SecretsDirectory, pki.ServiceKeysFile))
	s.requireNoError(err)
	objects, err := objectstore.New(objectstore.NewDirectory(vfs.Default, nodeConfig.Archive.GetObjectDirectory()), keys.DeriveStorageKey("archive"))
	s.requireNoError(err)
	clusterIDs, err := continuous.ListClusters(s.ctx, objects)
	s.requireNoError(err)
	point, err := continuous.FindRecoveryPoint(s.ctx, objects, clusterIDs...)
	s.requireNoError(err)
	config, rows := nodeConfig.BuildClusterConfig(), shardRows{}
	config.DataDirectory, config.Archive = s.t.TempDir(), archive.New(objects, 1)
	var mutex sync.Mutex
	_, err = cluster.RestoreNodeFromArchive(s.ctx, config, point, cluster.RestoreOptions{
		NewMachine: node.NewStateMachine,
		PrepareShard: func(id shard.ID, store shard.Store) {
			mutex.Lock()
			defer mutex.Unlock()
			_ = shard.CopyRows(store, rows.buildRowFunc(id)) // The function never fails.
		},
	})
	s.requireNoError(err)
	return rows
}

// The snapshots are from the cluster's creation, so the replay applies every command of the scenario.
func TestReplayOfTheArchiveYieldsTheRowsOfTheReplicas(t *testing.T) {
	s := newScenario(t, &localcluster.Options{NodeCount: 1, Configure: useTwoShards})
	phone := s.linkDevice("phone")
	s.createGroups(3)
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.verifyRevocation(phone)
	phone.Disconnect()
	s.colleague.Disconnect()
	s.waitUntil("the idle shards and their replay have equal rows", func() bool {
		expected := s.exportRows()
		time.Sleep(1200 * time.Millisecond)
		return len(expected) > 0 && maps.Equal(s.replayArchive(), expected)
	})
}
