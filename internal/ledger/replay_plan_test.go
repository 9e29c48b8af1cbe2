package ledger

import (
	"testing"

	"korvel.example/korvel/internal/ledger/ledgerpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestLaterIncarnationNeedNotCoverAnUnreplicatedTick(t *testing.T) {
	const coveredPosition = 10
	head := &ledgerpb.Head{
		NodeId: 1, VoterNodeIds: []uint64{1}, OriginUnixMs: 1000,
		Position: korvelv1.ComputeIncarnationStart(1) + 1, CoveredPositions: []uint64{coveredPosition},
	}
	for _, test := range []struct {
		position, replicatedPosition, lastIndex uint64
		isComplete                              bool
	}{{11, 10, 10, true}, {11, 10, 11, false}, {12, 11, 10, false}, {11, 0, 10, false}} {
		state := &ledgerpb.State{
			IsReplicated: true, OriginUnixMs: 1000,
			Position: test.position, ReplicatedPosition: test.replicatedPosition, LastIndex: test.lastIndex,
		}
		plan := &ReplayPlan{Status: &ledgerpb.Status{State: state}, related: Copies{copies: []ledgerCopy{{head: head}}}}
		if err := plan.CheckCompleteness(1); (err == nil) != test.isComplete {
			t.Errorf("CheckCompleteness of %+v returned %v", test, err)
		}
	}
}
