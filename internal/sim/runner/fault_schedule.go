package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// faultNoticeTime is how long before a fault its target is printed again, since leaders move.
const faultNoticeTime = 2 * time.Second

// announceFaults prints when and where each fault is due in an external cluster.
func (w *worker) announceFaults(ctx context.Context, start time.Time) {
	var tasks sync.WaitGroup
	for index, fault := range w.plan.ListFaults() {
		due, condition := start, ""
		if fault.At != nil {
			due = due.Add(fault.At.Duration)
		} else {
			due, condition = due.Add(w.plan.Revocations[0].ReportAt), fmt.Sprintf(" plus %v of the revocation", *fault.AtProgress)
		}
		printFault := func() {
			target, err := w.describeTarget(ctx, fault.Target)
			if err != nil {
				target = "unknown: " + err.Error()
			}
			w.printProgress("fault %d: %s of %s (%s) at Unix time %s%s, for %v", index, fault.Kind, fault.Target, target, formatUnixTime(due), condition, fault.Duration)
		}
		tasks.Go(func() {
			printFault()
			if sleepUntil(ctx, due.Add(-faultNoticeTime)) {
				printFault()
			}
		})
	}
	tasks.Wait()
}

func formatUnixTime(t time.Time) string { return fmt.Sprintf("%.3f", float64(t.UnixMilli())/1e3) }

// getTargetKey returns the key whose shard a fault's target names.
func (w *worker) getTargetKey(target string) (shard.Kind, []byte) {
	if target == workload.TargetAccountLeader || target == workload.TargetAccountFollower {
		return shard.KindAccount, []byte(w.formatUserName(0))
	}
	hotGroup := w.buildGroupID(0)
	return shard.KindGroup, hotGroup[:]
}

func (w *worker) describeTarget(ctx context.Context, target string) (string, error) {
	switch target {
	case workload.TargetAny:
		return "any node", nil
	case workload.TargetGateway:
		return "any gateway-only node", nil
	case workload.TargetZone:
		return "every node of one zone", nil
	case workload.TargetAll:
		return "every node", nil
	}
	health, err := w.fetchHealth(ctx)
	if err != nil {
		return "", err
	}
	kind, key := w.getTargetKey(target)
	shards := slices.DeleteFunc(health.Shards, func(s *korvelv1.ClusterHealth_Shard) bool { return !strings.HasPrefix(s.Id, kind.String()) })
	for _, s := range shards {
		if s.Id == (shard.Layout{AccountShardCount: len(shards), GroupShardCount: len(shards)}).LocateKey(kind, key).String() {
			return fmt.Sprintf("shard %s, leader %d, replicas %v", s.Id, s.Leader, s.Replicas), nil
		}
	}
	return "", errors.New("the cluster's health lists no such shard")
}
