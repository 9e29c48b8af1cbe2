package cluster

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
)

// Member names a node and its peer address.
type Member struct {
	ID      shard.NodeID `json:"id"`
	Address string       `json:"address"`
	Zone    string       `json:"zone,omitempty"`
}

// Config configures a Node.
type Config struct {
	// NodeID is unique in the cluster, from 1 to rafthost.MaxNodeID.
	NodeID shard.NodeID
	// Zone is the failure domain. The replicas of a shard spread over zones.
	Zone string
	// GatewayOnly makes a node that routes requests and stores nothing.
	GatewayOnly bool

	// ListenAddress is used if Listener is nil.
	ListenAddress string
	Listener      net.Listener
	// AdvertiseAddress defaults to this node's entry in InitialMembers, and
	// otherwise to the listener's address.
	AdvertiseAddress string
	// AddressOverrides replaces the advertised addresses that this node dials.
	AddressOverrides map[shard.NodeID]string
	// TLS serves both directions of the peer transport.
	TLS *tls.Config
	// Permissions has the roles other than pki.RoleDataNode, which may call every method.
	Permissions map[pki.Role]Permissions

	// Environment defaults to env.System.
	Environment *env.Environment
	// DataDirectory is on DataFS, which defaults to Environment.FS.
	DataDirectory string
	DataFS        vfs.FS
	// RuntimeDirectory is outside DataDirectory and never restored with it (I8).
	RuntimeDirectory string
	// LedgerDirectory, if set, exists on Environment.FS. It is never restored either, but survives a reboot.
	LedgerDirectory string
	// NewMachine returns the state machine with which a recovery replays a shard's entries from the archive.
	NewMachine func(id shard.ID) shard.StateMachine
	// LoadFailure is the result of the LoadRequest with which the node has last stopped. It may be nil.
	LoadFailure *LoadFailure
	// Archive is required on a data node.
	Archive *archive.Archive

	// InitialMembers are the data nodes that create the cluster, which happens
	// when all of them are running with empty disks. Any other node joins.
	InitialMembers []Member
	// SeedMembers are further nodes to join through, for a cluster whose initial
	// members have been replaced.
	SeedMembers []Member
	// Layout (8 account and 16 group shards) and ReplicationFactor (3, at most
	// len(InitialMembers)) are fixed when the cluster is created.
	Layout            shard.Layout
	ReplicationFactor int
	// DeadNodeTimeout (1 minute) is how long a node may be silent before its
	// replicas are rebuilt on other nodes.
	DeadNodeTimeout time.Duration
	Tuning          rafthost.Tuning

	// Versions defaults to the range of this program.
	Versions VersionRange

	Services map[shard.Kind]shard.ServiceFactory
	Logger   *slog.Logger
}

const maxShardCount = 1 << 14

func (c *Config) applyDefaults() {
	c.Layout.AccountShardCount = cmp.Or(c.Layout.AccountShardCount, 8)
	c.Layout.GroupShardCount = cmp.Or(c.Layout.GroupShardCount, 16)
	c.ReplicationFactor = min(cmp.Or(c.ReplicationFactor, defaultReplicationFactor), len(c.InitialMembers))
	c.DeadNodeTimeout = cmp.Or(c.DeadNodeTimeout, time.Minute)
	c.Environment = cmp.Or(c.Environment, env.System)
	c.DataFS = cmp.Or(c.DataFS, c.Environment.FS)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Versions = cmp.Or(c.Versions, supportedVersions)
	c.Tuning.ApplyDefaults()
	c.InitialMembers = slices.SortedFunc(slices.Values(c.InitialMembers), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	for _, member := range c.InitialMembers {
		if member.ID == c.NodeID {
			c.AdvertiseAddress, c.Zone = cmp.Or(c.AdvertiseAddress, member.Address), cmp.Or(c.Zone, member.Zone)
		}
	}
}

func (c *Config) validate() error {
	if c.TLS == nil {
		return errors.New("TLS is required")
	} else if c.Archive == nil && !c.GatewayOnly {
		return errors.New("a data node requires Archive")
	}
	return errors.Join(c.validateMembers(), c.validateDirectories())
}

func (c *Config) validateMembers() error {
	switch counts := []int{c.Layout.AccountShardCount, c.Layout.GroupShardCount}; {
	case len(c.InitialMembers) == 0:
		return errors.New("InitialMembers is empty")
	case c.ReplicationFactor < 1:
		return fmt.Errorf("ReplicationFactor is %d, expected at least 1", c.ReplicationFactor)
	case slices.Min(counts) < 1 || slices.Max(counts) > maxShardCount:
		return fmt.Errorf("shard counts are %v, expected 1 to %d", counts, maxShardCount)
	}
	for index, member := range c.InitialMembers {
		switch {
		case validateNodeID(member.ID) != nil:
			return fmt.Errorf("InitialMembers: %w", validateNodeID(member.ID))
		case index > 0 && member.ID == c.InitialMembers[index-1].ID:
			return fmt.Errorf("InitialMembers lists node %d twice", member.ID)
		case member.ID == c.NodeID && c.GatewayOnly:
			return fmt.Errorf("InitialMembers lists gateway-only node %d", member.ID)
		}
	}
	return validateNodeID(c.NodeID)
}

func validateNodeID(id shard.NodeID) error {
	if id == 0 || id > rafthost.MaxNodeID {
		return fmt.Errorf("node ID is %d, expected 1 to %d", id, rafthost.MaxNodeID)
	}
	return nil
}

func (c *Config) validateDirectories() error {
	if c.GatewayOnly {
		return nil
	}
	if c.DataDirectory == "" || c.RuntimeDirectory == "" {
		return errors.New("a data node requires DataDirectory and RuntimeDirectory")
	}
	data, dataErr := filepath.Abs(c.DataDirectory)
	runtime, runtimeErr := filepath.Abs(c.RuntimeDirectory)
	if relative, err := filepath.Rel(data, runtime); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("RuntimeDirectory %s is inside DataDirectory %s, where it cannot detect a restored disk", runtime, data)
	}
	return errors.Join(dataErr, runtimeErr)
}

// getReportInterval returns the period of a node's report to the placement leader.
func (c *Config) getReportInterval() time.Duration { return 10 * c.Tuning.TickInterval }

// GetZone returns the node's zone, which may be empty.
func (n *Node) GetZone() string { return n.config.Zone }
