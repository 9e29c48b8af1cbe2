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
)

// ShardRestart is the forced recovery of a shard that cannot elect a leader.
type ShardRestart struct {
	rafthost.Restart
	ID shard.ID
	// Reason is what the shard waits for.
	Reason string
	// Tail is the last entry of the source.
	Tail rafthost.EntryID
	// Head is that of the shard's chain.
	Head archive.Chunk
	// targetCount is the number of the shard's target nodes that have a replica.
	targetCount int
}

// PlanRestarts returns the shards that have no leader and elect none. It changes nothing.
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

// planRestart returns nil once the shard has a leader.
func (n *Node) planRestart(ctx context.Context, id shard.ID) (*ShardRestart, error) {
	for start := time.Now(); n.inspectShard(ctx, n.topology.Load(), id).Leader == 0; {
		targets := n.topology.Load().Targets[id]
		replicas := rafthost.InspectReplicas(ctx, n.transport, id, n.ListDataNodes(), recoveryInspectionTimeout)
		status := describeShard(id, targets, replicas)
		replicas = slices.DeleteFunc(replicas, func(replica rafthost.ReplicaStatus) bool { return replica.Membership.Version == 0 })
		voters := rafthost.FindNewestMembership(replicas).Voters
		timeout := verificationTimeout
		if len(voters) == 0 || slices.ContainsFunc(voters, func(voter rafthost.ReplicaID) bool { return !hasUsableDisk(replicas, voter) }) {
			timeout = absentVoterTimeout
		}
		switch {
		case status.Leader != 0:
			return nil, nil
		case !status.IsFenced && time.Since(start) < timeout:
		case len(replicas) == 0:
			return nil, fmt.Errorf("%s: no reachable node has a replica; start one, or restore the whole cluster", id)
		case !hasQuorum(replicas):
			return n.buildRestart(ctx, status, replicas)
		case time.Since(start) > verificationTimeout:
			return nil, fmt.Errorf("%s has a quorum but no leader: %s", id, status.WaitReason)
		}
		if !shard.SleepContext(ctx, recoveryPollInterval) {
			return nil, ctx.Err()
		}
	}
	return nil, nil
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
	rankNode := func(replica rafthost.ReplicaStatus) uint {
		return uint(slices.Index(status.Targets, replica.ID.NodeID()))
	}
	source := slices.MaxFunc(replicas, func(a, b rafthost.ReplicaStatus) int {
		return cmp.Or(compareTails(a, b), cmp.Compare(rankNode(b), rankNode(a)))
	})
	restart := &ShardRestart{ID: status.ID, Reason: cmp.Or(source.WaitReason, status.WaitReason), Tail: source.Tail}
	restart.Source, restart.Cause = source.ID, shard.CauseUnsafeRecovery
	if status.IsFenced {
		restart.Cause = shard.CauseBehindLedger
	}
	var archivedTerm uint64
	for _, replica := range replicas {
		archivedTerm, restart.MaxTerm = max(archivedTerm, replica.ArchivedTerm), max(restart.MaxTerm, replica.Term, replica.ArchivedTerm)
		restart.RecoveryCount = max(restart.RecoveryCount, replica.Membership.CountRecoveries())
		if slices.Contains(status.Targets, replica.ID.NodeID()) {
			restart.targetCount++
		}
	}
	encoding, err := n.callForRecovery(ctx, source.ID.NodeID(), methodReadChunk, status.ID, chainRequest{})
	if err == nil && len(encoding) > 0 {
		restart.Head, err = archive.DecodeChunk(encoding)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: repair the archive, or configure an empty one: %w", status.ID, err)
	}
	// The terms of another cluster are unrelated.
	isComparable := restart.Head.GetNumber() == 0 || restart.Head.ClusterId == n.topology.Load().ClusterID
	restart.FollowsLoss = restart.Head.GetFollowsLoss() || isComparable && restart.Head.GetTerm() < archivedTerm
	return restart, nil
}

// RestartShard performs a result of PlanRestarts. Acknowledged writes that its source lacks are lost, so the shard stays
// fenced until package restore resumes it.
func (n *Node) RestartShard(ctx context.Context, restart *ShardRestart) error {
	_, err := n.callForRecovery(ctx, restart.Source.NodeID(), methodRestartShard, restart.ID, restart.Restart)
	return err
}

// WaitForRebuild follows RestartShard. It reports whether the nodes that had a replica have become voters again.
func (n *Node) WaitForRebuild(ctx context.Context, restart *ShardRestart) bool {
	for deadline := time.Now().Add(rebuildTimeout); time.Now().Before(deadline) && shard.SleepContext(ctx, recoveryPollInterval); {
		replicas := rafthost.InspectReplicas(ctx, n.transport, restart.ID, n.topology.Load().Targets[restart.ID], statusInspectionTimeout)
		membership := rafthost.FindNewestMembership(replicas)
		// A node that has failed since the plan is not awaited.
		if membership.CountRecoveries() > restart.RecoveryCount && len(membership.Voters) >= min(restart.targetCount, len(replicas)) ||
			restart.targetCount == 0 {
			return true
		}
	}
	return false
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

func (n *Node) serveRestartShard(ctx context.Context, id shard.ID, restart rafthost.Restart) ([]byte, error) {
	return nil, n.host.RestartShard(ctx, id, restart)
}

func (n *Node) serveClaimChain(ctx context.Context, id shard.ID, _ any) ([]byte, error) {
	return nil, n.host.ClaimChain(ctx, id)
}

// callForRecovery fails with an error that permits a retry, because each call is idempotent.
func (n *Node) callForRecovery(ctx context.Context, node shard.NodeID, method peer.Method, id shard.ID, request any) ([]byte, error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*chainCallTimeout)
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
			ctx, cancel := context.WithTimeout(n.ctx, chainCallTimeout)
			defer cancel()
			reply(serve(ctx, shard.ID(message.Tag), request))
		}()
	}
}
