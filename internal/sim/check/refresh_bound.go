package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/workload"
)

// RefreshBound is P3's limit on the time from a report until every group is refreshed.
const RefreshBound = 60 * time.Second

// stoppingFaults lists the kinds of fault during which a node takes part in no quorum.
var stoppingFaults = []string{
	workload.FaultKill, workload.FaultPause, workload.FaultPartition, workload.FaultEmptyDisk, workload.FaultOldDisk,
	workload.FaultRestore,
}

// checkRefreshBound checks P3's bound for the groups of each shard, and for done. A clock runs while a
// sibling is online and the shards that it waits for have a quorum.
func (r *revocationChecker) checkRefreshBound() {
	doneTime := cmp.Or(r.Done, math.MaxInt64)
	finishTimes := r.findShardFinishTimes(doneTime)
	shards := slices.Sorted(maps.Keys(finishTimes))
	for _, shard := range shards {
		elapsed := r.computeBoundedTime(finishTimes[shard], func(instant int64) bool { return r.hasQuorum(shard, instant) })
		r.require("P3", elapsed <= RefreshBound,
			"user %d: groups of shard %s were pending after %v with a sibling online and a quorum", r.User, shard, elapsed)
	}
	elapsed := r.computeBoundedTime(doneTime, func(instant int64) bool {
		return !slices.ContainsFunc(shards, func(shard string) bool { return instant < finishTimes[shard] && !r.hasQuorum(shard, instant) })
	})
	r.require("P3", elapsed <= RefreshBound, "user %d: not done after %v with a sibling online and a quorum", r.User, elapsed)
}

// findShardFinishTimes returns, by shard, when a client first heard that none of its groups is pending.
func (r *revocationChecker) findShardFinishTimes(doneTime int64) map[string]int64 {
	finishTimes, nextTime := map[string]int64{}, doneTime
	for _, list := range slices.Backward(r.PendingLists) {
		for _, group := range list.Groups {
			if shard, isKnown := r.GroupShards[group]; isKnown {
				loadOrStore(finishTimes, shard, nextTime)
			}
		}
		nextTime = min(nextTime, list.Time)
	}
	for _, shard := range r.GroupShards {
		loadOrStore(finishTimes, shard, nextTime)
	}
	return finishTimes
}

// computeBoundedTime returns how long, from the report until endTime, a sibling was online, the
// account's shard had a quorum, and haveGroupsQuorum held.
func (r *revocationChecker) computeBoundedTime(endTime int64, haveGroupsQuorum func(instant int64) bool) (total time.Duration) {
	times := []int64{r.Reported, endTime}
	for _, uptime := range r.SiblingUptimes {
		times = append(times, uptime.Start, uptime.End)
	}
	for _, list := range r.PendingLists {
		times = append(times, list.Time)
	}
	for _, fault := range r.common.Faults {
		times = append(times, fault.Interval.GetStart(), fault.Interval.GetEnd())
	}
	for _, placement := range r.common.Placements {
		times = append(times, placement.Time)
	}
	slices.Sort(times)
	for index, start := range times[:len(times)-1] {
		isOnline := slices.ContainsFunc(r.SiblingUptimes, func(uptime *history.Interval) bool { return containsTime(uptime, start) })
		if r.Reported <= start && start < endTime && isOnline && r.hasQuorum(r.AccountShard, start) && haveGroupsQuorum(start) {
			total += time.Duration(times[index+1]-start) * time.Microsecond
		}
	}
	return total
}

func containsTime(interval *history.Interval, instant int64) bool {
	return interval.GetStart() <= instant && instant < interval.GetEnd()
}

// findPlacement returns the placement at instant, or nil if the history has none.
func (r *run) findPlacement(instant int64) (current *history.Placement) {
	for _, placement := range r.common.Placements {
		if current == nil || placement.Time <= instant {
			current = placement
		}
	}
	return current
}

// hasQuorum reports whether, at instant, some replica of shard could reach a majority of them. A shard
// whose replicas are unknown counts as having a quorum.
func (r *run) hasQuorum(shard string, instant int64) bool {
	placement := r.findPlacement(instant)
	isConnected := func(a, b uint32) bool {
		return !slices.ContainsFunc(r.common.Faults, func(fault *history.Fault) bool {
			return containsTime(fault.Interval, instant) &&
				(blocksLink(fault, a, b, placement.NodeCount) || blocksLink(fault, b, a, placement.NodeCount))
		})
	}
	replicas := placement.GetShards()[shard].GetNodes()
	for _, candidate := range replicas {
		voters := slices.DeleteFunc(slices.Clone(replicas), func(voter uint32) bool { return !isConnected(candidate, voter) })
		if 2*len(voters) > len(replicas) {
			return true
		}
	}
	return len(replicas) == 0
}

// blocksLink reports whether fault has node as a target and separates it from peer.
func blocksLink(fault *history.Fault, node, peer, nodeCount uint32) bool {
	return slices.Contains(fault.Nodes, node) &&
		(slices.Contains(stoppingFaults, fault.Kind) || fault.Kind == workload.FaultPartialPartition && peer == node%nodeCount+1)
}
