package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// recoveryInspectionTimeout is long because overlooking a replica loses data.
	recoveryInspectionTimeout = 10 * time.Second
	recoveryPollInterval      = 100 * time.Millisecond
	// A shard without a leader gets this long to elect one: if some of its voters are absent, and if all answer.
	absentVoterTimeout  = 5 * time.Second
	verificationTimeout = 30 * time.Second
	// rebuildTimeout bounds the wait for a restarted shard's other replicas.
	rebuildTimeout = 10 * time.Minute
	// shardLoadTimeout bounds the calls that read a shard's backup, including their wait for other shards.
	shardLoadTimeout = 6 * time.Hour
)

// ShardRestart is the forced recovery of one shard.
type ShardRestart struct {
	rafthost.Restart
	ID shard.ID
	// Reason is what the shard waits for.
	Reason string
	// Node gets the only voter. Tail is the last entry of its replica.
	Node shard.NodeID
	Tail rafthost.EntryID
	// Head is that of the shard's chain.
	Head archive.Chunk `json:"-"`
	// Point is set if the archive has a later state than that replica.
	Point *continuous.RecoveryPoint
	// SuccessorTime is set if another cluster has served since. Each may then have writes that the other lacks.
	SuccessorTime time.Time
	// IsNeeded is false if only SuccessorTime is to be reported.
	IsNeeded bool
	// FallsBackToDisk continues the replica if Point cannot be loaded.
	FallsBackToDisk bool
}

// PlanRestarts returns the shards that elect no leader, and those that another cluster or quorum has continued. It changes nothing.
func (n *Node) PlanRestarts(ctx context.Context) ([]*ShardRestart, error) {
	ids := listAllShards(n.topology.Load().Layout)
	restarts, failures := make([]*ShardRestart, len(ids)), make([]error, len(ids))
	var inspections errgroup.Group
	inspections.SetLimit(maxConcurrentShards)
	for index, id := range ids {
		inspections.Go(func() error {
			restarts[index], failures[index] = n.planRestart(ctx, id)
			return nil
		})
	}
	_ = inspections.Wait() // failures has the errors.
	return slices.DeleteFunc(restarts, func(restart *ShardRestart) bool { return restart == nil }), errors.Join(failures...)
}

// planRestart returns nil once the shard has a leader, unless the archive has a later state or a later recovery.
// The placement shard has no fence that would show those.
func (n *Node) planRestart(ctx context.Context, id shard.ID) (*ShardRestart, error) {
	if status := n.inspectShard(ctx, n.topology.Load(), id); status.Leader != 0 && !status.IsFenced && id != placementShard {
		return nil, nil
	}
	for start := time.Now(); ; {
		replicas := rafthost.InspectReplicas(ctx, n.transport, id, n.ListDataNodes(), recoveryInspectionTimeout)
		status := describeShard(id, n.topology.Load().Targets[id], replicas)
		replicas = slices.DeleteFunc(replicas, func(replica rafthost.ReplicaStatus) bool { return replica.Membership.Version == 0 })
		voters := rafthost.FindNewestMembership(replicas).Voters
		timeout := verificationTimeout
		if len(voters) == 0 || slices.ContainsFunc(voters, func(voter rafthost.ReplicaID) bool { return !hasUsableDisk(replicas, voter) }) {
			timeout = absentVoterTimeout
		}
		switch {
		case status.Leader != 0 && !status.IsFenced && id != placementShard:
			return nil, nil
		case status.Leader != 0:
			restart, err := n.buildRestart(ctx, status, replicas)
			if err != nil || !restart.IsNeeded && restart.SuccessorTime.IsZero() {
				return nil, err
			}
			return restart, nil
		case !status.IsFenced && time.Since(start) < timeout:
		case len(replicas) == 0 || !hasQuorum(replicas):
			return n.buildRestart(ctx, status, replicas)
		case time.Since(start) > verificationTimeout:
			return nil, fmt.Errorf("%s has a quorum but no leader: %s", id, status.WaitReason)
		}
		if !shard.SleepContext(ctx, recoveryPollInterval) {
			return nil, ctx.Err()
		}
	}
}

func hasUsableDisk(replicas []rafthost.ReplicaStatus, voter rafthost.ReplicaID) bool {
	return slices.ContainsFunc(replicas, func(replica rafthost.ReplicaStatus) bool {
		return replica.ID == voter && replica.Trust != rafthost.TrustStale
	})
}

func compareTails(a, b rafthost.ReplicaStatus) int { return a.Tail.Compare(b.Tail) }

// hasQuorum reports whether replicas can elect the one with the most current log.
func hasQuorum(replicas []rafthost.ReplicaStatus) bool {
	best, voters, electorCount := slices.MaxFunc(replicas, compareTails), rafthost.FindNewestMembership(replicas).Voters, 0
	for _, replica := range replicas {
		if slices.Contains(voters, replica.ID) && replica.Trust == rafthost.TrustVerified && !replica.NeedsWitness &&
			best.Tail.Compare(replica.VoteFloor) >= 0 {
			electorCount++
		}
	}
	return 2*electorCount > len(voters)
}

// buildRestart selects the most current log. Of equal ones it takes the preferred leader's, which spreads the rebuilds.
func (n *Node) buildRestart(ctx context.Context, status ShardStatus, replicas []rafthost.ReplicaStatus) (*ShardRestart, error) {
	restart, nodes := &ShardRestart{ID: status.ID, Reason: status.WaitReason}, status.Targets
	if restart.Cause = shard.CauseUnsafeRecovery; status.IsFenced {
		restart.Cause = shard.CauseBehindLedger
	}
	if len(replicas) > 0 {
		rankNode := func(replica rafthost.ReplicaStatus) uint {
			return uint(slices.Index(status.Targets, replica.ID.NodeID()))
		}
		source := slices.MaxFunc(replicas, func(a, b rafthost.ReplicaStatus) int {
			return cmp.Or(compareTails(a, b), cmp.Compare(rankNode(b), rankNode(a)))
		})
		restart.Source, restart.Tail, restart.Reason = source.ID, source.Tail, cmp.Or(source.WaitReason, status.WaitReason)
		restart.LastIndex, nodes = source.Tail.Index, []shard.NodeID{source.ID.NodeID()}
	}
	var archivedTerm uint64
	for _, replica := range replicas {
		archivedTerm, restart.MaxTerm = max(archivedTerm, replica.ArchivedTerm), max(restart.MaxTerm, replica.Term, replica.ArchivedTerm)
		restart.RecoveryCount = max(restart.RecoveryCount, replica.Membership.CountRecoveries())
	}
	var err error
	for _, restart.Node = range nodes {
		if err = n.readArchiveForRestart(ctx, restart); err == nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: none of nodes %v can read the archive; start them, or repair it: %w", status.ID, nodes, err)
	} else if restart.Source == 0 && restart.Point == nil && status.ID != placementShard {
		return nil, fmt.Errorf("%s: no reachable node has a replica, and the archive has no snapshot; start a node that has one", status.ID)
	}
	// The terms of another cluster are unrelated.
	isComparable := restart.Head.GetNumber() == 0 || restart.Head.ClusterId == n.topology.Load().ClusterID
	restart.FollowsLoss = restart.Head.GetFollowsLoss() || isComparable && restart.Head.GetTerm() < archivedTerm
	// A replica of that later recovery may return, and its membership would outrank this one.
	followsRecovery := isComparable && restart.Head.GetRecoveryCount() > restart.RecoveryCount
	restart.IsNeeded = status.Leader == 0 || restart.Point != nil || followsRecovery
	return restart, nil
}

// readArchiveForRestart sets Head, Point and SuccessorTime.
func (n *Node) readArchiveForRestart(ctx context.Context, restart *ShardRestart) error {
	encoding, err := n.callForRecovery(ctx, restart.Node, methodReadChunk, restart.ID, chainRequest{})
	if err != nil || len(encoding) == 0 {
		return err
	} else if restart.Head, err = archive.DecodeChunk(encoding); err != nil || restart.ID == placementShard {
		return err
	}
	owners := restart.Head.ListOwners()
	encoding, err = n.callForRecovery(ctx, restart.Node, methodFindShardPoint, restart.ID, owners)
	if err != nil || len(encoding) == 0 {
		return err
	}
	point := &continuous.RecoveryPoint{}
	if err := json.Unmarshal(encoding, point); err != nil {
		return err
	}
	found, topology := point.Shards[restart.ID], n.topology.Load()
	last := rafthost.EntryID{Term: found.Head.LastTerm, Index: found.Head.LastIndex} // Start numbers order the terms of one cluster.
	ownIndex := slices.Index(owners, topology.ClusterID)
	isJustRestored := ownIndex < 0 && topology.Origin != "" && !isLoadOutdated(topology.Origin, found.Head.UnixMs)
	if restart.Source == 0 || found.ClusterID == topology.ClusterID && last.Compare(restart.Tail) > 0 {
		restart.Point, restart.LastIndex, restart.MaxTerm = point, max(restart.LastIndex, last.Index), max(restart.MaxTerm, last.Term)
	} else if !isJustRestored && (ownIndex < 0 || slices.Index(owners, found.ClusterID) < ownIndex) {
		restart.SuccessorTime = time.UnixMilli(found.Head.UnixMs)
	}
	return nil
}

// RestartShard performs a result of PlanRestarts. Acknowledged writes that its source lacks are lost, so the shard stays
// fenced until package restore resumes it.
func (n *Node) RestartShard(ctx context.Context, restart *ShardRestart) error {
	_, err := n.callForRecovery(ctx, restart.Node, methodRestartShard, restart.ID, restart)
	return err
}

// WaitForRebuild follows RestartShard. It reports whether the shard's reachable target nodes have become its voters.
func (n *Node) WaitForRebuild(ctx context.Context, restart *ShardRestart) bool {
	for deadline := time.Now().Add(rebuildTimeout); time.Now().Before(deadline) && shard.SleepContext(ctx, recoveryPollInterval); {
		targets := n.topology.Load().Targets[restart.ID]
		replicas := rafthost.InspectReplicas(ctx, n.transport, restart.ID, append([]shard.NodeID{restart.Node}, targets...), statusInspectionTimeout)
		membership := rafthost.FindNewestMembership(replicas)
		pending := rafthost.SubtractNodes(targets, rafthost.ListNodes(membership.Voters))
		if membership.CountRecoveries() > restart.RecoveryCount && !slices.ContainsFunc(pending, func(node shard.NodeID) bool {
			return n.isReachable(ctx, node)
		}) {
			return true
		}
	}
	return false
}

func (n *Node) isReachable(ctx context.Context, node shard.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, statusInspectionTimeout)
	defer cancel()
	_, err := rafthost.CallPeer(ctx, n.transport, node, peer.LaneControl, peer.Message{Method: methodGetWallClock})
	return err == nil
}

// ClaimChain makes a fenced shard the owner of its chain. That deposes any other cluster which still uses the archive.
func (n *Node) ClaimChain(ctx context.Context, id shard.ID) error {
	status := n.inspectShard(ctx, n.topology.Load(), id)
	if status.Leader == 0 { // A restart may have continued the replica of a former member.
		status = describeShard(id, status.Targets, rafthost.InspectReplicas(ctx, n.transport, id, n.ListDataNodes(), statusInspectionTimeout))
	}
	if status.Leader == 0 {
		return fmt.Errorf("%w: %s", shard.ErrNotLeader, status.WaitReason)
	}
	_, err := n.callForRecovery(ctx, status.Leader, methodClaimChain, id, nil)
	return err
}

func (n *Node) serveRestartShard(ctx context.Context, id shard.ID, restart ShardRestart) ([]byte, error) {
	if restart.Point == nil {
		return nil, n.host.RestartShard(ctx, id, restart.Restart, nil)
	}
	staged, err := n.stageArchivedShard(ctx, id, restart)
	if err == nil {
		defer staged.Discard()
	} else if !restart.FallsBackToDisk || restart.Source == 0 {
		return nil, err
	} else {
		n.config.Logger.Error("continuing the replica, because the archive's later state cannot be loaded", "shard", id.String(), "error", err)
	}
	return nil, n.host.RestartShard(ctx, id, restart.Restart, staged)
}

func (n *Node) stageArchivedShard(ctx context.Context, id shard.ID, restart ShardRestart) (*rafthost.StagedShard, error) {
	found, ownID := restart.Point.Shards[id], n.topology.Load().ClusterID
	if found == nil || len(found.Head.GetSnapshots()) == 0 {
		return nil, fmt.Errorf("node %d cannot load this recovery point of shard %s", n.config.NodeID, id)
	}
	reader := restart.Point.OpenShard(n.config.Archive.GetBulkStore(), id)
	source := rafthost.Import{
		Shards: []shard.ID{id}, NewMachine: n.config.NewMachine,
		ReadRows:    func(_ shard.ID, visit shard.RowFunc) error { return reader.ReadRows(ctx, visit) },
		ReadEntries: func(_ shard.ID, visit rafthost.EntryFunc) error { return reader.ReadEntries(ctx, visit) },
		FinishShard: func(_ shard.ID, store shard.Store) {
			if found.ClusterID != ownID {
				shard.ReassignSegments(store, func(clusterID uint64) uint64 { return cmp.Or(clusterID, found.ClusterID) })
			}
			shard.MarkRolledBack(store, restart.Cause)
		},
	}
	for {
		if staged, err := n.host.StageShard(ctx, source); !errors.Is(err, continuous.ErrRetryWithOlderSnapshot) {
			return staged, err
		}
	}
}

// serveFindShardPoint returns nothing if none of clusterIDs has a snapshot.
func (n *Node) serveFindShardPoint(ctx context.Context, id shard.ID, clusterIDs []uint64) ([]byte, error) {
	point, err := continuous.FindShardPoint(ctx, n.config.Archive.GetBulkStore(), id, clusterIDs...)
	if errors.Is(err, continuous.ErrNoSnapshot) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return json.Marshal(point)
}

func (n *Node) serveClaimChain(ctx context.Context, id shard.ID, _ any) ([]byte, error) {
	err := n.host.ClaimChain(ctx, id)
	if err == nil && id == placementShard && n.GetCloneID() == 0 {
		err = n.raiseRestoreTime()
	}
	return nil, err
}

func getRecoveryTimeout(method peer.Method) time.Duration {
	if method == methodRestartShard || method == methodFindShardPoint {
		return shardLoadTimeout
	}
	return chainCallTimeout
}

// callForRecovery fails with an error that permits a retry, because each call is idempotent.
func (n *Node) callForRecovery(ctx context.Context, node shard.NodeID, method peer.Method, id shard.ID, request any) ([]byte, error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*getRecoveryTimeout(method))
	defer cancel()
	reply, err := rafthost.CallPeer(ctx, n.transport, node, peer.LaneRequest, peer.Message{Method: method, Tag: uint64(id), Payload: payload})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", shard.ErrOutcomeUnknown, err)
	}
	return reply, nil
}

// buildRecoveryHandler returns the counterpart of callForRecovery. It calls serve on a goroutine of its own.
func buildRecoveryHandler[T any](
	n *Node, serve func(context.Context, shard.ID, T) ([]byte, error),
) func(shard.NodeID, peer.Message, peer.ReplyFunc) {
	return func(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		var request T
		if err := json.Unmarshal(message.Payload, &request); err != nil || n.topology.Load() == nil {
			reply(nil, errors.Join(err, fmt.Errorf("node %d cannot use the archive", n.config.NodeID)))
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(n.ctx, getRecoveryTimeout(message.Method))
			defer cancel()
			reply(serve(ctx, shard.ID(message.Tag), request))
		}()
	}
}
