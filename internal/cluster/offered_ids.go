package cluster

import (
	"errors"
	"io/fs"
	"slices"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// An initial member lists the replica IDs that it has offered, until it has started its replicas. If the topology
// names the ID of an earlier process, the node creates that replica as unverified, like an old disk after a reboot (I8).
// The list is in the ledger directory, so that no restored data directory brings it back.
// See journal/bugs/interrupted-first-start-of-a-new-cluster.md.

const maxOfferedIDs = 1024

func (c *Config) getOfferedIDsPath() string {
	return c.Environment.FS.PathJoin(c.LedgerDirectory, "offered-replica-ids.json")
}

// recordOfferedID must precede the first reply to methodDiscover. A failure only loses the recovery.
func (n *Node) recordOfferedID() {
	c := &n.config
	isInitialMember := slices.ContainsFunc(c.InitialMembers, func(member Member) bool { return member.ID == c.NodeID })
	if c.LedgerDirectory == "" || !isInitialMember || n.host.GetStatistics().ReplicaCount > 0 || n.getOrigin() != "" {
		return
	}
	var offeredIDs []rafthost.ReplicaID
	_, _ = durable.ReadJSON(c.Environment.FS, c.getOfferedIDsPath(), &offeredIDs)
	n.earlierOfferedIDs = offeredIDs
	if n.topology.Load() != nil {
		return
	}
	offeredIDs = append(offeredIDs[max(0, len(offeredIDs)+1-maxOfferedIDs):], n.initialReplicaID)
	err := durable.WriteJSON(c.Environment.FS, c.getOfferedIDsPath(), offeredIDs)
	if err != nil {
		c.Logger.Warn("recording the offered replica ID in the ledger directory failed", "error", err)
	}
}

func (c *Config) deleteOfferedIDs() {
	if c.LedgerDirectory == "" {
		return
	}
	err := c.Environment.FS.Remove(c.getOfferedIDsPath())
	if err == nil {
		err = durable.SyncDirectory(c.Environment.FS, c.LedgerDirectory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("deleting the offered replica IDs from the ledger directory failed", "error", err)
	}
}
