package cluster

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// unreadableFS fails to open the file at path for reading, as with a damaged inode, until another replaces it.
type unreadableFS struct {
	vfs.FS
	path *atomic.Value
}

func (disk unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if disk.path.Load() == path {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EIO}
	}
	return disk.FS.Open(path, options...)
}

func (disk unreadableFS) Rename(oldPath, newPath string) error {
	disk.path.CompareAndSwap(newPath, "")
	return disk.FS.Rename(oldPath, newPath)
}

// restartWithUnreadableFS returns the unreadableFS.path of the node.
func (c *testCluster) restartWithUnreadableFS(id shard.NodeID) *atomic.Value {
	path := &atomic.Value{}
	c.killNode(id)
	c.machines[id].wrapDisk = func(disk vfs.FS) vfs.FS { return unreadableFS{disk, path} }
	c.startNode(id)
	c.waitUntilHealthy()
	return path
}

func TestStateFileThatCannotBeOpenedIsQuarantined(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, useOneGroupShard)
	c.storeUnreadValues()
	path := c.restartWithUnreadableFS(2)
	waitUntil(t, "a report of the damage", func() (bool, any) {
		if paths := c.listFiles(2, "state/*.blob"); len(paths) > 0 { // A compaction may delete the previous one.
			path.Store(paths[0])
		}
		node := c.machines[2].node
		return node.host.GetStatistics().IsDamaged || len(node.Failed()) > 0, nil
	})
	c.waitForNodeFailure(2)
	path.Store("")
	c.restartUntilHealthy(2)
	if paths := c.listFiles(2, "quarantine-*-state"); len(paths) == 0 {
		t.Error("the state was not quarantined")
	}
}
