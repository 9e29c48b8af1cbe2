package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"korvel.example/korvel/internal/archive/objectstore/miniotest"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/node"
	"korvel.example/korvel/internal/peer/peertest"
	"korvel.example/korvel/internal/restore"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRevocationIsEnforcedWithoutTheArchiveDirectory(t *testing.T) {
	s := newRestoreScenario(t)
	directory := s.Cluster.GetArchiveDirectory()
	s.checkArchiveOutage(func(isStopped bool) {
		if isStopped {
			s.requireNoError(os.Rename(directory, directory+".unmounted"))
		} else {
			s.requireNoError(os.Rename(directory+".unmounted", directory))
		}
	})
}

func TestRevocationIsEnforcedWithASilentBucket(t *testing.T) {
	server := miniotest.Start(t)
	proxy := peertest.NewProxy(t, func() string { return strings.TrimPrefix(server.Endpoint, "http://") })
	newBucketScenario(t, "http://"+proxy.Address).checkArchiveOutage(proxy.IsBlocked.Store)
}

func TestRevocationIsEnforcedWithAFullBucket(t *testing.T) {
	server := miniotest.Start(t)
	newBucketScenario(t, server.Endpoint).checkArchiveOutage(func(isFull bool) {
		server.SetQuota(t, map[bool]int{true: 1}[isFull])
	})
}

func newBucketScenario(t *testing.T, endpoint string) *restoreScenario {
	return newConfiguredRestoreScenario(t, 3, func(config *node.Config) {
		config.Archive = node.ArchiveConfig{
			Endpoint: endpoint, Bucket: miniotest.Bucket, Prefix: "korvel",
			AccessKeyID: miniotest.AccessKeyID, SecretAccessKey: miniotest.SecretAccessKey,
		}
	})
}

// checkArchiveOutage revokes a laptop and reboots a node during the outage. It then rolls all volumes back, so that only
// the archive has the revocation.
func (s *restoreScenario) checkArchiveOutage(setOutage func(bool)) {
	phone := s.linkDevice("phone")
	s.createGroups(4)
	s.stealLaptop()
	rollBack := s.copyNodeVolumes(func(string, string) error { return nil })
	setOutage(true)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.waitForRefreshWithoutAcknowledgement(phone)
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
	rebooted := s.Cluster.Nodes()[0]
	s.requireNoError(errors.Join(rebooted.Kill(), rebooted.EraseRuntimeDirectory(), rebooted.Restart()))
	s.verifyDelivery(s.colleague, phone)
	s.waitUntil("the metric and the status report the outage", func() bool {
		status, err := rebooted.GetStatus(s.ctx)
		return err == nil && s.sumMetric("korvel_archive_lag_seconds") > 4 && strings.Contains(status.Shards[1].WaitReason, "archive")
	})
	s.waitForRefreshWithoutAcknowledgement(phone)

	setOutage(false)
	s.verifyRevocation(phone)
	s.requireNoError(errors.Join(phone.Close(), s.colleague.Close()))
	rollBack()
	s.requireFence()
	s.resumeAndVerifyLockout(restore.Options{})
}

func (s *restoreScenario) waitForRefreshWithoutAcknowledgement(phone *fixture.Device) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	status, err := phone.WatchRevocation(ctx, s.laptop.ID(), func(status *korvelv1.RevocationStatus) {
		if status.Enforced && int(status.RefreshedCount) == len(s.groups) {
			cancel()
		}
	})
	if !status.GetEnforced() || int(status.RefreshedCount) != len(s.groups) || status.Acknowledged || status.Done {
		s.t.Fatalf("the status is %v with error %v, expected %d refreshed groups and no acknowledgement", status, err, len(s.groups))
	}
}
