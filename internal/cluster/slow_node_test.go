package cluster

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/traffic"
)

func TestOnlyALastingOutlierShedsWork(t *testing.T) {
	fast, busy := peer.Load{QueueDelay: time.Millisecond, SentBytes: 100}, peer.Load{QueueDelay: time.Second, SentBytes: 120}
	slow := peer.Load{QueueDelay: time.Second, SentBytes: 10}
	slowReplica := peer.Load{QueueDelay: time.Second, SentBytes: 10, HasReplicas: true}
	idlePeers, busyPeers := []peer.Load{fast, fast, busy}, []peer.Load{fast, busy, busy}
	var detector outlierDetector
	for _, step := range []struct {
		name       string
		checkCount int
		own        peer.Load
		peers      []peer.Load
		expected   traffic.LoadState
	}{
		{"data node among idle gateways", 100, slowReplica, []peer.Load{fast, fast, fast, slowReplica, slowReplica}, traffic.LoadNormal},
		{"busiest node", 100, busy, idlePeers, traffic.LoadNormal},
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
			state = detector.checkLoad(loadSample{own: step.own, isLinkFull: step.own != fast, peers: step.peers})
		}
		if state != step.expected {
			t.Fatalf("%s: the state is %d, expected %d", step.name, state, step.expected)
		}
	}
}
