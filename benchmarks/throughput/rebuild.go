package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"regexp"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
)

// rebuildReport describes the rebuild of one node from an empty disk. The sizes are from before it.
type rebuildReport struct {
	diskUsage
	VotingSeconds  float64 `json:"voting_seconds"`
	HealthySeconds float64 `json:"healthy_seconds"`
}

// lacksVoterPattern matches the wait reason of a shard in which some node does not vote yet.
var lacksVoterPattern = regexp.MustCompile("without a replica|moving replicas|membership change")

// measureRebuild erases the last node's disk after an idle period, and prints a rebuildReport.
func (s *korvelSystem) measureRebuild(ctx context.Context) error {
	shard.SleepContext(ctx, s.rebuildDelay)
	nodes := s.cluster.Nodes()
	erased := nodes[len(nodes)-1]
	report := rebuildReport{diskUsage: s.measureDiskUsage(erased)}
	if err := errors.Join(erased.Kill(), erased.EraseDisk(), erased.Restart()); err != nil {
		return err
	}
	lacksVoter := func(status cluster.ShardStatus) bool { return lacksVoterPattern.MatchString(status.WaitReason) }
	for start := time.Now(); shard.SleepContext(ctx, 100*time.Millisecond); {
		status, err := nodes[0].GetStatus(ctx)
		if err != nil {
			return err
		}
		if report.VotingSeconds == 0 && !slices.ContainsFunc(status.Shards, lacksVoter) {
			report.VotingSeconds = time.Since(start).Seconds()
		}
		if status.Healthy {
			report.HealthySeconds = time.Since(start).Seconds()
			return json.NewEncoder(os.Stdout).Encode(report)
		}
	}
	return ctx.Err()
}
