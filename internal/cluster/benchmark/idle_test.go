//go:build linux

package main

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	m.Run()
}

// BenchmarkIdleNodes measures complete node processes, with their services and
// leases, and a shard count in proportion to the node count.
func BenchmarkIdleNodes(b *testing.B) {
	for _, count := range []int{3, 9, 30, 100} {
		b.Run(fmt.Sprint("nodes=", count), func(b *testing.B) {
			start := time.Now()
			local, err := localcluster.Start(b.Context(), localcluster.Options{NodeCount: count, Environment: []string{"GOMAXPROCS=2"}, Configure: func(config *node.Config) {
				config.Cluster.AccountShards, config.Cluster.GroupShards = 2*count, 4*count
			}})
			if err != nil {
				b.Fatal(err)
			}
			defer local.Close()
			startDuration := time.Since(start)
			time.Sleep(3 * time.Second)
			before := sumUsage(b, local)
			for b.Loop() {
				time.Sleep(5 * time.Second)
			}
			after := sumUsage(b, local)
			b.ReportMetric(startDuration.Seconds(), "start-seconds")
			b.ReportMetric((after.CPUTime-before.CPUTime).Seconds()/b.Elapsed().Seconds()/float64(count), "cores/node")
			b.ReportMetric(float64(after.PeakRSSBytes>>20)/float64(count), "MiB/node")
		})
	}
}

func sumUsage(b *testing.B, local *localcluster.Cluster) (total localcluster.Usage) {
	for _, member := range local.Nodes() {
		usage, err := member.GetUsage()
		if err != nil {
			b.Fatal(err)
		}
		total.CPUTime += usage.CPUTime
		total.PeakRSSBytes += usage.PeakRSSBytes
	}
	return total
}
