package e2e

import (
	"fmt"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// withNode connects a device to n only, and passes its attempts to observe, which may be nil.
func (s *scenario) withNode(n *localcluster.Node, observe func(transport.Attempt)) option {
	return func(config *engine.Config) {
		config.Client = s.Dial(transport.Config{Addresses: []string{n.ClientAddress}, Observe: observe})
	}
}

// A partitioned node, whose replicas lack the revocation, must not accept a void KeyPackage (P2) or
// any commit (P5). Its refusal is retryable, and the retry gets the final answer.
func TestOutdatedNodeRejectsVoidKeyPackage(t *testing.T) {
	for _, isLeader := range []bool{true, false} {
		t.Run(fmt.Sprint("leader=", isLeader), func(t *testing.T) {
			s := newScenario(t, &localcluster.Options{EnablePartitions: true})
			placement, err := s.Cluster.FindAccountShard(s.ctx, s.user)
			s.requireNoError(err)
			nodes := s.Cluster.Nodes()
			outdated, current := placement.Leader, nodes[int(placement.Leader.ID)%len(nodes)]
			if !isLeader {
				outdated, current = current, outdated
			}
			refusals := make(chan *korvelv1.Error, 1)
			phone := s.linkDevice("phone", s.withNode(current, nil))
			adder := s.enrolUser("adder", s.withNode(outdated, func(attempt transport.Attempt) {
				if refusal := attempt.Response.GetError(); refusal != nil && attempt.Request.GetCommit() != nil {
					select {
					case refusals <- refusal:
					default:
					}
				}
			}))
			change := engine.Change{Add: []*engine.KeyPackage{s.claimKeyPackage(adder, s.user)}}
			group, err := adder.CreateGroup(s.ctx)
			s.requireNoError(err)

			s.requireNoError(s.Cluster.Isolate(outdated))
			s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
			s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
			result := make(chan error, 1)
			go func() {
				_, err := adder.Commit(s.ctx, group, change)
				result <- err
			}()
			select {
			case err := <-result:
				t.Fatalf("Commit returned %v during the partition, expected it to retry", err)
			case refusal := <-refusals:
				if refusal.Code != korvelv1.Error_UNAVAILABLE && refusal.Code != korvelv1.Error_OUTCOME_UNKNOWN {
					t.Fatalf("the partitioned node answered %v, expected UNAVAILABLE or OUTCOME_UNKNOWN", refusal)
				}
			}
			s.Cluster.Heal()
			s.requireErrorIs(<-result, engine.ErrKeyPackageRejected)
		})
	}
}
