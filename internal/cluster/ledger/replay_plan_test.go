package ledger

import (
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// WaitForCopies prevents such a backup. The refusal must stay, because the ledgers of a trial restore look the same.
func TestExpectedRefusalOfABackupWithAnUnreplicatedTick(t *testing.T) {
	head := &ledgerpb.Head{
		NodeId: 1, VoterNodeIds: []uint64{1}, OriginUnixMs: 1000,
		Position: korvelv1.ComputeIncarnationStart(1) + 1, CoveredPositions: []uint64{10},
	}
	state := &ledgerpb.State{IsReplicated: true, OriginUnixMs: 1000, Position: 11, ReplicatedPosition: 10, LastIndex: 10}
	plan := &ReplayPlan{Status: &ledgerpb.Status{State: state}, related: Copies{copies: []ledgerCopy{{head: head}}}}
	if err := plan.CheckCompleteness(1); err == nil || !strings.Contains(err.Error(), "no copy of incarnation 0") {
		t.Errorf("CheckCompleteness returned %v, expected the known refusal", err)
	}
}
