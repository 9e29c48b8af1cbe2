package cluster

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/traffic"
)

func TestOnlyALastingOutlierShedsWork(t *testing.T) {
	const fast, slow = time.Millisecond, time.Second
	idlePeers, busyPeers := []time.Duration{fast, fast, slow}, []time.Duration{fast, slow / 8, slow}
	var detector outlierDetector
	for _, step := range []struct {
		name       string
		checkCount int
		delay      time.Duration
		peerDelays []time.Duration
		expected   traffic.LoadState
	}{
		{"overloaded cluster", 100, slow, busyPeers, traffic.LoadNormal},
		{"one peer", 100, slow, idlePeers[:1], traffic.LoadNormal},
		{"burst", minOutlierScore - 1, slow, idlePeers, traffic.LoadNormal},
		{"slow node", 1, slow, idlePeers, traffic.LoadShedding},
		{"relieved node", recoveryCheckCount - 1, fast, idlePeers, traffic.LoadRecovering},
		{"recovered node", 1, fast, idlePeers, traffic.LoadNormal},
		{"slow again", minOutlierScore, slow, idlePeers, traffic.LoadShedding},
		{"peers need its capacity", 60, fast, busyPeers, traffic.LoadNormal},
	} {
		var state traffic.LoadState
		for range step.checkCount {
			state = detector.checkLoad(step.delay, step.peerDelays)
		}
		if state != step.expected {
			t.Fatalf("%s: the state is %d, expected %d", step.name, state, step.expected)
		}
	}
}
