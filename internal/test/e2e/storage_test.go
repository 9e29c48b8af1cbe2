package e2e

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func useTwoShards(config *node.Config) {
	config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
}

// reconfigureNodes restarts each node with an edited configuration.
func (s *scenario) reconfigureNodes(edit func(*node.Config)) {
	s.t.Helper()
	for _, member := range s.Cluster.Nodes() {
		config, err := node.LoadConfig(member.ConfigPath)
		s.requireNoError(err)
		edit(config)
		s.requireNoError(errors.Join(config.Save(member.ConfigPath), member.Stop(), member.Restart(), member.WaitReady(s.ctx)))
	}
}

// reserveAllSpace makes the reserve larger than any disk.
func reserveAllSpace(config *node.Config) { config.Storage.MinFreeDiskBytes = math.MaxInt / 2 }

func TestRevocationFinishesOnFullDisks(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: useTwoShards})
	phone := s.linkDevice("phone")
	s.createGroups(5)
	s.stealLaptop()
	s.waitForAgreement(phone)
	phone.Disconnect()
	s.reconfigureNodes(reserveAllSpace)
	s.waitUntil("a message is refused", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := s.colleague.Send(ctx, s.groups[0], nil)
		return err != nil
	})
	s.revokeUntilSealed(s.laptop)
	phone.Connect()
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
	s.reconfigureNodes(func(config *node.Config) { config.Storage.MinFreeDiskBytes = 0 })
	s.verifyRevocation(phone)
}

func TestOfflineDeviceReadsSegmentsAfterEveryDiskWasReplaced(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		useTwoShards(config)
		config.Storage.SegmentAge.Duration = time.Second
	}})
	tablet := s.linkDevice("tablet")
	tablet.Disconnect()
	s.createGroups(3)
	first := s.verifyDelivery(s.colleague)
	s.updateLeaves(s.colleague, 6)
	second := s.verifyDelivery(s.laptop)
	s.waitUntil("the archive has a segment", func() bool { return s.Cluster.CountSegments() > 0 })
	for _, member := range s.Cluster.Nodes() {
		s.requireNoError(errors.Join(member.Kill(), member.EraseDisk(), member.Restart(), s.Cluster.WaitHealthy(s.ctx)))
	}
	tablet.Connect()
	for counts := make(map[string]int); counts[first.Text] != len(s.groups) || counts[second.Text] != len(s.groups); {
		event, err := tablet.Receive(s.ctx)
		s.requireNoError(err)
		if event.Kind == engine.EventGap {
			t.Fatalf("the tablet received the gap %+v", event)
		}
		counts[string(event.Plaintext)]++
	}
}
