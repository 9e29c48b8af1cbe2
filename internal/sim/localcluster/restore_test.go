package localcluster

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestOperatorWaitsForASlowStart(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	const startDelay = 11 * time.Second // A command's connection has a timeout of 10 s.
	c := startCluster(t, Options{NodeCount: 1})
	requireNoError(t, c.Nodes()[0].Kill())
	result := make(chan error, 1)
	go func() { result <- c.RunAsOperator(t.Context(), func(*cluster.Node) error { return nil }) }()
	time.Sleep(startDelay)
	requireNoError(t, c.Nodes()[0].Restart())
	requireNoError(t, <-result)
}
