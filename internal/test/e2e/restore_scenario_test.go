package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// restoreScenario is a scenario on its own cluster that keeps every event of every device.
type restoreScenario struct {
	*scenario
	events map[*fixture.Device][]engine.Event
}

func newRestoreScenario(t *testing.T) *restoreScenario { return newRestoreScenarioWithNodes(t, 3) }

func newRestoreScenarioWithNodes(t *testing.T, nodeCount int) *restoreScenario {
	return newConfiguredRestoreScenario(t, nodeCount, func(*node.Config) {})
}

func newConfiguredRestoreScenario(t *testing.T, nodeCount int, configure func(*node.Config)) *restoreScenario {
	options := &localcluster.Options{NodeCount: nodeCount, Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 2, 2
		config.Service.SiblingTimeout.Duration = time.Second
		configure(config)
	}}
	return &restoreScenario{newScenario(t, options), map[*fixture.Device][]engine.Event{}}
}

// rollbackMethod records the cluster's state. rollBack returns to it, after calling edits for each lost node.
type rollbackMethod func(s *restoreScenario) (rollBack func(edits ...func(*localcluster.Node) error))

var rollbackMethods = map[string]rollbackMethod{
	"backup":             (*restoreScenario).createBackup,
	"copied directories": (*restoreScenario).copyDirectories,
	"unsafe recovery":    (*restoreScenario).stopSurvivor,
}

func (s *restoreScenario) createBackup() func(...func(*localcluster.Node) error) {
	directory := s.t.TempDir()
	s.requireNoError(s.Cluster.CreateBackup(s.ctx, directory))
	return func(edits ...func(*localcluster.Node) error) {
		s.requireNoError(s.Cluster.RestoreBackup(s.ctx, directory, edits...))
	}
}

func (s *restoreScenario) copyDirectories() func(...func(*localcluster.Node) error) {
	for _, step := range []func(*localcluster.Node) error{
		(*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).Restart,
	} {
		for _, n := range s.Cluster.Nodes() {
			s.requireNoError(step(n))
		}
	}
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	return func(edits ...func(*localcluster.Node) error) {
		s.requireNoError(s.Cluster.RollBackDisks(append(edits, (*localcluster.Node).EraseContinuousBackup)...))
	}
}

// stopSurvivor stops one node. The rollback destroys the data of the other two, and recovers from that one.
func (s *restoreScenario) stopSurvivor() func(...func(*localcluster.Node) error) {
	nodes := s.Cluster.Nodes()
	// While one other node is down, every write needs the survivor, which therefore has all earlier ones.
	s.requireNoError(nodes[1].Kill())
	s.requireSuccess(s.Cluster.ResumeShards(s.ctx, restore.Options{}))
	s.requireNoError(errors.Join(nodes[0].Stop(), nodes[1].Restart()))
	return func(edits ...func(*localcluster.Node) error) {
		s.recoverUnsafely(nodes[0], nodes[1:], append(edits, (*localcluster.Node).EraseContinuousBackup)...)
	}
}

// recoverUnsafely empties lostNodes, starts survivor, and recovers the shards that have lost their quorum.
func (s *restoreScenario) recoverUnsafely(
	survivor *localcluster.Node, lostNodes []*localcluster.Node, edits ...func(*localcluster.Node) error,
) (recoveredCount int) {
	steps := append([]func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).EraseDisk}, edits...)
	for _, step := range append(steps, (*localcluster.Node).Restart) {
		for _, lost := range lostNodes {
			s.requireNoError(step(lost))
		}
	}
	s.requireNoError(survivor.Restart())
	s.waitUntil("the survivor answers", func() bool {
		_, err := survivor.FetchEndpoint(s.ctx, "/healthz")
		return err == nil
	})
	s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
		restarts, err := client.PlanRestarts(s.ctx)
		for _, restart := range restarts {
			err = errors.Join(err, client.RestartShard(s.ctx, restart))
		}
		recoveredCount = len(restarts)
		return err
	}))
	return recoveredCount
}

func (s *restoreScenario) resumeShards(options restore.Options) {
	s.t.Helper()
	options.Progress = s.t.Output()
	incarnation, err := s.Cluster.ResumeShards(s.ctx, options)
	s.requireNoError(err)
	if incarnation == 0 {
		s.t.Fatal("no shard was fenced")
	}
}

// requireFence checks that no node opens a session for the laptop's key, and that the status gives the cause.
func (s *restoreScenario) requireFence() {
	s.t.Helper()
	s.waitUntil("the status reports the account's shard as fenced", func() bool {
		status, _ := s.Cluster.Nodes()[0].GetStatus(s.ctx)
		return slices.ContainsFunc(status.Shards, func(listed cluster.ShardStatus) bool {
			return listed.ID == servicepb.LocateAccount(status.Layout, s.user) && listed.IsFenced &&
				strings.Contains(listed.WaitReason, "fenced")
		})
	})
	request := &korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}}
	for _, n := range s.Cluster.Nodes() {
		session := s.OpenSession(s.user, s.secrets.DeviceKey, n.ClientAddress)
		if _, err := session.CallOnce(s.ctx, request); !korvelv1.GetErrorCode(err).IsRetryable() {
			s.t.Fatalf("node %d answered with error %v, expected a retryable refusal", n.ID, err)
		}
		session.Close()
	}
}

func (s *restoreScenario) sendMessages(
	sender *fixture.Device, group engine.GroupID, label string, count int,
) (texts []string) {
	s.t.Helper()
	for index := range count {
		texts = append(texts, fmt.Sprintf("%s %d from %s in %s", label, index, sender.Config.Name, group))
		s.requireSuccess(sender.Send(s.ctx, group, []byte(texts[index])))
	}
	return texts
}

// waitForMatch returns the first event of d, past or future, that matches. No call is made on d but Receive.
func (s *restoreScenario) waitForMatch(
	d *fixture.Device, description string, matches func(engine.Event) bool,
) engine.Event {
	s.t.Helper()
	for {
		if index := slices.IndexFunc(s.events[d], matches); index >= 0 {
			return s.events[d][index]
		}
		event, err := d.Receive(s.ctx)
		if err != nil {
			s.t.Fatalf("%s did not receive %s: %v\nevents: %v", d.Config.Name, description, err, s.events[d])
		}
		for _, earlier := range s.events[d] {
			if event.Kind == engine.EventMessage && earlier.Group == event.Group && earlier.Sequence >= event.Sequence {
				s.t.Fatalf("%s received %+v after %+v", d.Config.Name, event, earlier)
			}
		}
		s.events[d] = append(s.events[d], event)
	}
}

func (s *restoreScenario) waitForKind(
	d *fixture.Device, group engine.GroupID, kind engine.EventKind,
) engine.Event {
	s.t.Helper()
	return s.waitForMatch(d, fmt.Sprintf("%s in %s", kind, group), func(event engine.Event) bool {
		return event.Group == group && event.Kind == kind
	})
}

func (s *restoreScenario) waitForTexts(texts []string, receivers ...*fixture.Device) {
	s.t.Helper()
	for _, d := range receivers {
		for _, text := range texts {
			s.waitForMatch(d, text, func(event engine.Event) bool { return string(event.Plaintext) == text })
		}
	}
}

// verifyConvergence has each of devices send to all the others, and then compares their states.
func (s *restoreScenario) verifyConvergence(group engine.GroupID, devices ...*fixture.Device) {
	s.t.Helper()
	for index, sender := range devices {
		s.waitForTexts(s.sendMessages(sender, group, rand.Text(), 1), slices.Delete(slices.Clone(devices), index, index+1)...)
	}
	s.waitUntil("the members are in one epoch", func() bool {
		var first engine.GroupState
		for index, d := range devices {
			s.requireNoError(d.SyncGroup(s.ctx, group))
			state, err := d.GetGroup(group)
			s.requireNoError(err)
			if index == 0 {
				first = state
			} else if state.Epoch != first.Epoch || state.NeedsResync || first.NeedsResync {
				return false
			} else if !bytes.Equal(state.EpochAuthenticator, first.EpochAuthenticator) {
				s.t.Fatalf("%s and %s have different authenticators in epoch %d",
					devices[0].Config.Name, d.Config.Name, state.Epoch)
			}
		}
		return true
	})
}

// revokeLaptop returns when the revocation is done and the user can be invited again.
func (s *restoreScenario) revokeLaptop(sibling *fixture.Device) {
	s.t.Helper()
	s.requireSuccess(sibling.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(sibling.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.waitForKeyPackage()
}

func (s *restoreScenario) waitForKeyPackage() {
	s.waitUntil("the user has a new KeyPackage", func() bool {
		_, err := s.colleague.ClaimKeyPackage(s.ctx, s.user)
		return err == nil
	})
}
