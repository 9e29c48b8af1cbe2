package runner

import (
	"context"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
)

const placementPollInterval = time.Second

// recordPlacements records the replicas of the local cluster's shards, and their changes until ctx ends.
// The checker needs them to tell which shards a fault leaves without a quorum.
func (w *worker) recordPlacements(ctx context.Context) {
	if w.cluster == nil || len(w.plan.ListFaults()) == 0 && w.Simulation == nil {
		return
	}
	isEqual := func(a, b *history.Placement_Replicas) bool { return slices.Equal(a.Nodes, b.Nodes) }
	var previous *history.Placement
	for nodes, index := w.cluster.ListDataNodes(), 0; ctx.Err() == nil; index++ {
		polling, cancel := context.WithTimeout(ctx, placementPollInterval)
		status, _ := nodes[index%len(nodes)].GetStatus(polling) // A faulty node lists no shards.
		placement := &history.Placement{
			Time: history.GetTime(), NodeCount: uint32(len(nodes)), Shards: map[string]*history.Placement_Replicas{},
		}
		for _, s := range status.Shards {
			replicas := &history.Placement_Replicas{}
			for _, node := range s.Replicas {
				replicas.Nodes = append(replicas.Nodes, uint32(node))
			}
			// A shard without a leader may list no replicas, and cannot have changed them.
			if known := previous.GetShards()[s.ID.String()]; s.Leader == 0 && known != nil {
				replicas = known
			}
			placement.Shards[s.ID.String()] = replicas
		}
		if len(status.Shards) > 0 && !maps.EqualFunc(placement.Shards, previous.GetShards(), isEqual) {
			w.shardLayout, previous = &status.Layout, placement
			w.recorder.Record(&history.History{Placements: []*history.Placement{placement}})
		}
		<-polling.Done()
		cancel()
	}
}

// recordShards notes in the revocation's record the shards of the account and of groupID.
func (t *theft) recordShards(groupID []byte) {
	layout := t.worker.shardLayout
	if layout == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.record.GroupShards == nil {
		t.record.GroupShards = map[uint64]string{}
		t.record.AccountShard = layout.LocateKey(shard.KindAccount, []byte(t.getUserName())).String()
	}
	t.record.GroupShards[observe.GetGroupKey(groupID)] = layout.LocateKey(shard.KindGroup, groupID).String()
}
