package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"korvel.example/korvel/benchmarks/internal/report"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/sim/localcluster"
)

const expirySampleInterval, expirySampleCount = 30 * time.Second, 8

// diskUsage is that of one node's state, and of the segments in the archive.
type diskUsage struct {
	StateBytes   int64 `json:"state_bytes"`
	SegmentBytes int64 `json:"segment_bytes"`
}

type expiryReport struct {
	// SecondsAfterExpiry counts from the end of the last message's retention.
	SecondsAfterExpiry int `json:"seconds_after_expiry"`
	diskUsage
}

func (s *korvelSystem) measureDiskUsage(node *localcluster.Node) diskUsage {
	return diskUsage{
		StateBytes:   measureDirectory(filepath.Join(node.DataDirectory, "state")),
		SegmentBytes: measureDirectory(s.cluster.GetSegmentDirectory()),
	}
}

func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // the node may delete a file meanwhile
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// measureExpiry prints the first node's disk usage until expirySampleCount samples after expiryTime.
func (s *korvelSystem) measureExpiry(ctx context.Context, expiryTime time.Time) error {
	for time.Since(expiryTime) < expirySampleCount*expirySampleInterval {
		line := expiryReport{int(time.Since(expiryTime).Seconds()), s.measureDiskUsage(s.cluster.Nodes()[0])}
		if err := report.PrintLine(line); err != nil || !shard.SleepContext(ctx, expirySampleInterval) {
			return err
		}
	}
	return nil
}
