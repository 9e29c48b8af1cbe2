package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
)

var errInterrupted = errors.New("the test has interrupted the resume")

type commandFilter func(shard.ID, *ledgerpb.Command) bool

// interruptedCluster fails each ledger command that isDropped matches.
type interruptedCluster struct {
	*cluster.Node
	isDropped commandFilter
}

func (c interruptedCluster) Router() shard.Router {
	return &interruptedRouter{c.Node.Router(), c.isDropped}
}

type interruptedRouter struct {
	shard.Router
	isDropped commandFilter
}

func (r interruptedRouter) CallAsync(
	ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func([]byte, error),
) {
	command := &ledgerpb.Command{}
	if method == ledger.Control.Method && command.UnmarshalVT(payload) == nil && r.isDropped(id, command) {
		callback(nil, errInterrupted)
		return
	}
	r.Router.CallAsync(ctx, id, method, payload, callback)
}

// One run stops after the replay, and the next with only some of the fences lifted.
func TestInterruptedResumesCanBeRepeatedAndFollowTheClock(t *testing.T) {
	for _, name := range []string{"backup", "copied directories"} {
		t.Run(name, func(t *testing.T) {
			s := newHistoryScenario(t)
			rollBack := rollbackMethods[name](s)
			s.revokeAsAdministrator(s.laptop)
			rollBack()
			for _, isDropped := range []commandFilter{
				func(_ shard.ID, command *ledgerpb.Command) bool { return command.GetAdvance() != nil },
				func(id shard.ID, command *ledgerpb.Command) bool {
					return command.GetOpenIncarnation() != 0 && id == shard.NewID(shard.KindGroup, 0)
				},
			} {
				s.requireErrorIs(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
					_, err := restore.Recover(s.ctx, interruptedCluster{client, isDropped}, restore.Options{})
					return err
				}), errInterrupted)
			}
			incarnation, err := s.Cluster.ResumeShards(s.ctx, restore.Options{})
			s.requireNoError(err)
			period := uint64(time.Since(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)) / (5 * time.Second))
			if incarnation == 0 || incarnation >= period {
				t.Errorf("the incarnation is %d, expected one below the present period %d", incarnation, period)
			}
			s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
		})
	}
}
