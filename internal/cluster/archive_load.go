package cluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// Empty initial members form no cluster if the archive has a history. korvel recover chooses one recovery point, and
// has each of them load it. They then form a cluster as after the restore of a backup.

const (
	// archiveOriginPrefix starts each continuous.RecoveryPoint.ID.
	archiveOriginPrefix = "archive-"
	// memberTimeout bounds the wait for initial members that are still starting.
	memberTimeout = 10 * time.Second
	// loadReportInterval spaces the lines that name the nodes which are still loading.
	loadReportInterval = 30 * time.Second
)

// LoadRequest is the error with which an empty node stops. Its process passes it to RestoreNodeFromArchive, and starts
// the node again.
type LoadRequest struct {
	ID      uint64                    `json:"id"`
	Point   *continuous.RecoveryPoint `json:"point"`
	IsClone bool                      `json:"is_clone,omitempty"`
}

func (r *LoadRequest) Error() string {
	return "korvel recover has asked this node to load " + r.Point.ID
}

func (r *LoadRequest) isLoadedAs(origin string) bool {
	return strings.HasPrefix(origin, RestoreOptions{IsClone: r.IsClone}.buildOrigin(identifyPoint(r.Point)))
}

// identifyPoint returns the ID that an origin starts with. It includes the time of the latest write.
func identifyPoint(point *continuous.RecoveryPoint) string {
	return fmt.Sprintf("%s@%d", point.ID, point.Time.UnixMilli())
}

// isLoadOutdated reports whether origin is that of a recovery point which precedes a write at unixMs.
func isLoadOutdated(origin string, unixMs int64) bool {
	var loadedUnixMs int64
	_, text, _ := strings.Cut(origin, "@")
	_, err := fmt.Sscanf(text, "%d", &loadedUnixMs)
	return err == nil && loadedUnixMs < unixMs
}

// LoadFailure is the result of a LoadRequest that has failed.
type LoadFailure struct {
	RequestID uint64 `json:"request_id"`
	Message   string `json:"message"`
}

// LoadOptions configures LoadEmptyNodes.
type LoadOptions struct {
	IsClone, IsDryRun bool
	// PrintProgress receives one line at a time.
	PrintProgress func(format string, arguments ...any)
}

// LoadEmptyNodes does nothing unless all initialMembers run and are empty. It then has them load the archive, and
// returns once they have formed a cluster.
func LoadEmptyNodes(
	ctx context.Context, tlsConfig *tls.Config, initialMembers, seeds []Member, options LoadOptions,
) (wereEmpty bool, err error) {
	config := Config{NodeID: clientNodeID, GatewayOnly: true, TLS: tlsConfig, InitialMembers: initialMembers, SeedMembers: seeds}
	config.applyDefaults()
	n := newNode(config)
	defer func() { err = errors.Join(err, n.Close()) }()
	if wereEmpty, err = n.waitForEmptyMembers(ctx); !wereEmpty {
		return false, err
	}
	request := &LoadRequest{ID: rand.Uint64(), IsClone: options.IsClone}
	reply, err := rafthost.CallPeer(ctx, n.transport, initialMembers[0].ID, peer.LaneRequest, peer.Message{Method: methodFindRecoveryPoint})
	if err == nil {
		err = json.Unmarshal(reply, &request.Point)
	}
	if err != nil {
		return true, fmt.Errorf("the nodes are empty, and cannot load the archive: %w", err)
	}
	options.PrintProgress("The nodes are empty. The archive has their state of %s, %s ago",
		request.Point.Time.Format(time.RFC3339), time.Since(request.Point.Time).Round(time.Second))
	for _, warning := range request.Point.Warnings {
		options.PrintProgress("%s", warning)
	}
	if options.IsDryRun {
		return true, nil
	}
	return true, n.requestLoads(ctx, request, options)
}

// inspectMembers returns the replies of the initial members, and whether one of them or a seed belongs to a cluster.
func (n *Node) inspectMembers(ctx context.Context) (replies map[shard.NodeID]discovery, hasCluster bool) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	replies = map[shard.NodeID]discovery{}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(n.listSeedNodes()))) {
		calls.Go(func() {
			var result discovery
			reply, err := rafthost.CallPeer(ctx, n.transport, node, peer.LaneRequest, peer.Message{Method: methodDiscover})
			if err != nil || json.Unmarshal(reply, &result) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if result.Topology != nil {
				hasCluster = true
				cancel()
			} else if slices.ContainsFunc(n.config.InitialMembers, func(member Member) bool { return member.ID == node }) {
				replies[node] = result
			}
		})
	}
	calls.Wait()
	return replies, hasCluster
}

// waitForEmptyMembers counts a node as empty if it has only loaded the archive in an earlier run.
func (n *Node) waitForEmptyMembers(ctx context.Context) (areEmpty bool, _ error) {
	for deadline := time.Now().Add(memberTimeout); shard.SleepContext(ctx, discoveryInterval); {
		replies, hasCluster := n.inspectMembers(ctx)
		origins := map[string]bool{}
		for _, reply := range replies {
			isFromBackup := reply.Origin != "" && !strings.HasPrefix(strings.TrimPrefix(reply.Origin, cloneOriginPrefix), archiveOriginPrefix)
			hasCluster, origins[reply.Origin] = hasCluster || reply.InitialReplicaID == 0 || isFromBackup, true
		}
		switch {
		case hasCluster:
			return false, nil
		case len(replies) == len(n.config.InitialMembers):
			return origins[""] || len(origins) > 1, nil
		case time.Now().After(deadline):
			return false, fmt.Errorf("no node belongs to a cluster, and initial members %v do not answer", n.listSilentMembers(replies))
		}
	}
	return false, ctx.Err()
}

func (n *Node) listSilentMembers(replies map[shard.NodeID]discovery) (nodes []shard.NodeID) {
	for _, member := range n.config.InitialMembers {
		if _, found := replies[member.ID]; !found {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}

// requestLoads repeats the request to a node that has restarted. A node does not answer while it loads.
func (n *Node) requestLoads(ctx context.Context, request *LoadRequest, options LoadOptions) error {
	payload, err := json.Marshal(request)
	if err != nil {
		return err
	}
	for reportTime := time.Now(); shard.SleepContext(ctx, recoveryPollInterval); {
		replies, hasCluster := n.inspectMembers(ctx)
		if hasCluster {
			options.PrintProgress("The nodes have loaded the archive")
			return nil
		} else if time.Since(reportTime) > loadReportInterval {
			reportTime = time.Now()
			options.PrintProgress("Waiting for nodes %v, which are loading or down; their logs show the progress", n.listSilentMembers(replies))
		}
		for node, reply := range replies {
			if failure := reply.LoadFailure; failure != nil && failure.RequestID == request.ID {
				return fmt.Errorf("node %d cannot load the archive: %s", node, failure.Message)
			} else if !request.isLoadedAs(reply.Origin) {
				// The node stops, so its reply may be lost. The next inspection shows the result.
				n.transport.Call(node, peer.LaneRequest, peer.Message{Method: methodLoadArchive, Payload: payload}, func([]byte, error) {})
			}
		}
	}
	return ctx.Err()
}

// handleFindRecoveryPoint follows the owners of a chain. So it ignores clones, and clusters that never replaced production.
func (n *Node) handleFindRecoveryPoint(_ shard.NodeID, _ peer.Message, reply peer.ReplyFunc) {
	go func() {
		owners, err := n.findArchiveOwners(n.ctx)
		var point *continuous.RecoveryPoint
		if err == nil {
			point, err = continuous.FindRecoveryPoint(n.ctx, n.config.Archive.GetBulkStore(), owners...)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		reply(json.Marshal(point))
	}()
}

func (n *Node) handleLoadArchive(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	request := &LoadRequest{}
	err := json.Unmarshal(message.Payload, request)
	switch {
	case err != nil:
	case request.Point == nil || n.topology.Load() != nil || n.host.GetStatistics().ReplicaCount > 0:
		err = fmt.Errorf("node %d is not empty, or the request has no recovery point", n.config.NodeID)
	case !request.isLoadedAs(n.getOrigin()) && (n.config.LoadFailure == nil || n.config.LoadFailure.RequestID != request.ID):
		n.fail(request)
	}
	reply(nil, err)
}
