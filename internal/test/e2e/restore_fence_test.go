package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestSendToAFencedShardNamesTheFence(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.createBackup()()
	s.requireFence()
	phone.Disconnect()
	phone.Connect()
	for _, sender := range []*fixture.Device{phone, s.colleague} { // Only the colleague's connection has resumed.
		s.waitUntil("Send names the fence", func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			_, err := sender.Send(ctx, s.groups[0], []byte("fenced"))
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("Send returned %v, expected its deadline", err)
			}
			return strings.Contains(err.Error(), "korvel recover")
		})
	}
}

// rejoinAfterBackup creates a backup while the user is evicted from a new group, and then has phone rejoin.
func (s *restoreScenario) rejoinAfterBackup() (phone *fixture.Device, rollBack func(...func(*localcluster.Node) error)) {
	phone = s.linkDevice("phone")
	s.createGroups(1)
	group := s.groups[0]
	s.requireNoError(phone.Sync(s.ctx))
	phone.Disconnect()
	s.revokeUntilSealed(s.laptop)
	s.sendMessages(s.colleague, group, "evicting", 1)
	rollBack = s.createBackup()
	phone.Connect()
	s.verifyConvergence(group, phone, s.colleague)
	return phone, rollBack
}

// The group answers an evicted user with the end of its membership, which is behind the lost rejoin.
func TestSyncGroupDuringARestoreThatLosesARejoin(t *testing.T) {
	s := newRestoreScenario(t)
	phone, rollBack := s.rejoinAfterBackup()
	group := s.groups[0]
	rollBack()
	result := make(chan error)
	go func() { result <- phone.SyncGroup(s.ctx, group) }()
	s.resumeShards(restore.Options{})
	s.requireNoError(<-result)
	s.verifyConvergence(group, phone, s.colleague)
}

func TestRebuildEvictsAConnectedMemberWhoHasYetToUpload(t *testing.T) {
	s := newRestoreScenario(t)
	// The hook keeps the phone from rebuilding, and from replacing the KeyPackages that the revocation voids.
	phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	group := s.groups[0]
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.UpdateLeaf(s.ctx, group))
	rollBack := s.createBackup()
	s.updateLeaves(s.colleague, 1)
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	s.colleague.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	s.waitForKind(phone, group, engine.EventRestored)

	s.colleague.Connect()
	later := s.sendMessages(s.colleague, group, "later", 1)
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	s.waitForTexts(later, phone)
}
