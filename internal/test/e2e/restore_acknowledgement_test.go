package e2e

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// revokeAsAdministrator also waits for the acknowledgement, before which a restore may lose the revocation.
func (s *restoreScenario) revokeAsAdministrator(target *fixture.Device) func() *korvelv1.RevocationStatus {
	readStatus := s.scenario.revokeAsAdministrator(target)
	s.waitUntil("the revocation is acknowledged", func() bool { return readStatus().Acknowledged })
	return readStatus
}

func (s *restoreScenario) revokeUntilAcknowledged(reporter, target *fixture.Device) {
	s.requireSuccess(reporter.Revoke(s.ctx, target.ID()))
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	status, err := reporter.WatchRevocation(ctx, target.ID(), func(status *korvelv1.RevocationStatus) {
		if status.Acknowledged {
			cancel()
		}
	})
	if !status.GetAcknowledged() {
		s.t.Fatalf("the status is %v, expected an acknowledgement: %v", status, err)
	}
}

func TestReporterLearnsThatARestoreHasLostItsRevocation(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	s.colleague.Disconnect()
	rollBack := s.createBackup()
	options := restore.Options{Policy: restore.TrustNewestCopy}
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	result := make(chan error, 1)
	go func() {
		_, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
		result <- err
	}()
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(options)
	s.requireErrorIs(<-result, engine.ErrRevocationLost)
}

func TestSelfRevocationSucceedsOnlyWithTheArchive(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	archive := s.Cluster.GetArchiveDirectory()
	s.requireNoError(os.Rename(archive, archive+"-hidden"))
	for range 2 { // The second call starts on a device that is locked out.
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		_, err := s.laptop.Revoke(ctx, s.laptop.ID())
		cancel()
		if err == nil {
			t.Fatal("Revoke has succeeded, expected an unknown outcome")
		}
		s.waitUntil("the laptop is locked out", func() bool { return s.laptop.Err() != nil })
	}
	s.requireNoError(os.Rename(archive+"-hidden", archive))
	s.requireSuccess(s.laptop.Revoke(s.ctx, s.laptop.ID()))
}

func TestSiblingsLateReportIsDoneOnlyWithTheArchive(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(1)
	targets := []*fixture.Device{s.laptop, tablet} // The service pushes only the status of the tablet.
	for _, target := range targets {
		s.requireSuccess(target.Revoke(s.ctx, target.ID()))
		s.requireSuccess(phone.WatchRevocation(s.ctx, target.ID(), nil))
	}
	archive := s.Cluster.GetArchiveDirectory()
	s.requireNoError(os.Rename(archive, archive+"-hidden"))
	for _, target := range targets {
		status, err := phone.Revoke(s.ctx, target.ID())
		if err != nil || status.Acknowledged || status.Done {
			t.Fatalf("Revoke returned %v, %v; expected no acknowledgement", status, err)
		}
		ctx, cancel := context.WithCancel(s.ctx)
		status, err = phone.WatchRevocation(ctx, target.ID(), func(*korvelv1.RevocationStatus) { cancel() })
		cancel()
		if err == nil || status.GetAcknowledged() {
			t.Fatalf("WatchRevocation returned %v, %v; expected no acknowledgement", status, err)
		}
	}
	s.requireNoError(os.Rename(archive+"-hidden", archive))
	for _, target := range targets {
		s.requireSuccess(phone.WatchRevocation(s.ctx, target.ID(), nil))
	}
}

func TestReporterLearnsThatARestoreHasLostItsLateReport(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.requireSuccess(s.laptop.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	rollBack := s.createBackup()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})
	_, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
	s.requireErrorIs(err, engine.ErrRevocationLost)
}

func TestSelfRevocationAfterARestoreDoesNotHideALostReport(t *testing.T) {
	for name, isReportLost := range map[string]bool{"lost report": true, "no report": false} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
			s.laptop.Disconnect()
			rollBack := s.createBackup()
			if isReportLost {
				s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
			}
			phone.Disconnect()
			rollBack((*localcluster.Node).EraseArchive)
			s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})
			s.laptop.Connect()
			s.requireSuccess(s.laptop.Revoke(s.ctx, s.laptop.ID()))
			phone.Connect()
			if isReportLost {
				for range 2 { // The first watcher does not consume the error.
					_, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
					s.requireErrorIs(err, engine.ErrRevocationLost)
				}
				s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
			}
			status, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
			if err != nil || status.IsReported != isReportLost {
				t.Fatalf("WatchRevocation returned %v, %v; expected is_reported %t", status, err, isReportLost)
			}
		})
	}
}

func TestRefreshPassesPendingRemovalsWithoutTheArchive(t *testing.T) {
	s := newRestoreScenario(t)
	phone, removed := s.linkDevice("phone"), s.enrolUser("removed")
	s.createGroups(4, removed.User())
	removed.Disconnect()
	archive := s.Cluster.GetArchiveDirectory()
	s.requireNoError(os.Rename(archive, archive+"-hidden"))
	removals := make(chan error, 2)
	for index, remover := range []*fixture.Device{phone, s.colleague} {
		go func() {
			_, err := remover.RemoveMembers(s.ctx, s.groups[index], removed.User())
			removals <- err
		}()
		s.waitUntil("the removal is applied", func() bool {
			s.requireNoError(s.laptop.SyncGroup(s.ctx, s.groups[index]))
			members, _ := s.laptop.ListMembers(s.groups[index])
			return len(members) == 2
		})
	}
	start := time.Now()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.waitUntil("the groups are refreshed", func() bool {
		status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
		if err != nil || status.Acknowledged || len(removals) > 0 {
			t.Fatalf("the status is %v, %v, and %d removals have returned; expected no acknowledgement", status, err, len(removals))
		}
		return status.Enforced && int(status.RefreshedCount) == len(s.groups)
	})
	t.Logf("the groups were refreshed after %v", time.Since(start))
	s.requireNoError(os.Rename(archive+"-hidden", archive))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.requireNoError(errors.Join(<-removals, <-removals))
}

// The reporter is the only member online, and its own calls are waiting for the archive.
func TestReporterRefreshesBehindItsOwnPendingCalls(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(2)
	s.colleague.Disconnect()
	archive := s.Cluster.GetArchiveDirectory()
	link, err := engine.BeginLink(s.ctx, s.BuildConfig(s.user, "tablet"))
	s.requireNoError(err)
	defer link.Close()
	s.requireNoError(os.Rename(archive, archive+"-hidden"))
	go func() { _, _ = phone.RemoveMembers(s.ctx, s.groups[0], s.colleague.User()) }()
	s.waitUntil("the removal is applied", func() bool {
		s.requireNoError(s.laptop.SyncGroup(s.ctx, s.groups[0]))
		members, _ := s.laptop.ListMembers(s.groups[0])
		return len(members) == 1
	})
	go func() { _, _ = phone.ApproveLink(s.ctx, link.Code()) }()
	s.waitUntil("the link is applied", func() bool {
		devices, err := s.laptop.ListDevices(s.ctx)
		return err == nil && !slices.ContainsFunc(devices, func(d *korvelv1.Device) bool { return d.State != korvelv1.Device_ACTIVE })
	})
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.waitUntil("the groups are refreshed", func() bool {
		status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
		s.requireNoError(err)
		return status.Enforced && int(status.RefreshedCount) == len(s.groups)
	})
}

func TestLedgerReplaysARevocationFromAfterAnEarlierRestore(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createBackup()()
	s.resumeShards(restore.Options{})
	rollBack := s.createBackup()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	original, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
	s.requireNoError(err)
	rollBack()
	s.resumeShards(restore.Options{})
	replayed, err := phone.GetRevocation(s.ctx, s.laptop.ID())
	s.requireNoError(err)
	if korvelv1.GetIncarnation(original.RevocationCount) == 0 || replayed.RevocationCount != original.RevocationCount {
		t.Errorf("revocation_count is %d and, after the replay, %d; expected one value in the first restore's incarnation",
			original.RevocationCount, replayed.RevocationCount)
	}
}
