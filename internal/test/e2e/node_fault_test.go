package e2e

import (
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestAccountLeaderFailsDuringRevocation(t *testing.T) {
	for name, injectFault := range map[string]func(*localcluster.Cluster, *localcluster.Node) error{
		"kill":      func(_ *localcluster.Cluster, node *localcluster.Node) error { return node.Kill() },
		"pause":     func(_ *localcluster.Cluster, node *localcluster.Node) error { return node.Pause() },
		"partition": func(cluster *localcluster.Cluster, node *localcluster.Node) error { return cluster.Isolate(node) },
		"old_disk": func(_ *localcluster.Cluster, node *localcluster.Node) error {
			return errors.Join(node.Kill(), node.RestoreDisk(), node.Restart())
		},
		"kill_all": func(cluster *localcluster.Cluster, _ *localcluster.Node) (err error) {
			for _, step := range []func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).Restart} {
				for _, node := range cluster.Nodes() {
					err = errors.Join(err, step(node))
				}
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, &localcluster.Options{EnablePartitions: true})
			phone, tablet := s.linkDevice("phone", s.withLink(20*time.Millisecond, 1)), s.linkDevice("tablet")
			s.createGroups(60)
			s.waitForAgreement(phone, tablet)
			tablet.Disconnect()
			placement, err := s.Cluster.FindAccountShard(s.ctx, s.user)
			s.requireNoError(err)
			change := engine.Change{Add: []*engine.KeyPackage{s.claimKeyPackage(s.colleague, s.user)}}
			s.requireNoError(placement.Leader.SaveDisk())
			s.stealLaptop()
			s.revokeUntilProgress(phone, 1)
			s.requireNoError(injectFault(s.Cluster, placement.Leader))
			s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))

			// The control messages were acknowledged before the fault, while the tablet was offline.
			tablet.Connect()
			s.requireNoError(tablet.ReceiveProbe(s.ctx, s.control))
			s.Cluster.Heal()
			if placement.Leader.IsRunning() {
				s.requireNoError(placement.Leader.Resume())
			} else {
				s.requireNoError(placement.Leader.Restart())
			}
			s.verifyRevocation(phone, tablet)
			group, err := s.colleague.CreateGroup(s.ctx)
			s.requireNoError(err)
			_, err = s.colleague.Commit(s.ctx, group, change)
			s.requireErrorIs(err, engine.ErrKeyPackageRejected)
		})
	}
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	s := newScenario(t, &localcluster.Options{})
	s.createGroups(10)
	stop := s.repeatInBackground(func() error {
		probe, err := fixture.SendProbe(s.ctx, s.groups, s.colleague)
		if err != nil {
			return err
		}
		return s.laptop.ReceiveProbe(s.ctx, probe)
	})
	for _, node := range s.Cluster.Nodes() {
		s.requireNoError(errors.Join(node.Stop(), node.Restart(), node.WaitReady(s.ctx)))
		s.updateLeaves(s.laptop, 1)
	}
	stop()
}
