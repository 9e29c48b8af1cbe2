package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/sim/localcluster"
)

// resumeWithClockOffset does what korvel recover --new-archive does on a machine with a wrong clock.
func (s *restoreScenario) resumeWithClockOffset(offset time.Duration) (incarnation uint64) {
	s.t.Helper()
	readTime := func() time.Time { return time.Now().Add(offset) }
	incarnation, err := s.Cluster.ResumeShards(s.ctx, restore.Options{Policy: restore.TrustNewestCopy, ReadTime: readTime})
	s.requireNoError(err)
	return incarnation
}

// The clock is decades before the first incarnation, as after the loss of its battery.
func TestRestoresWithAResetClockUseDistinctIncarnations(t *testing.T) {
	s := newRestoreScenarioWithNodes(t, 1)
	rollBack, incarnations := s.createBackup(), map[uint64]bool{}
	for range 3 { // Two random incarnations are equal once in 65,536 runs.
		rollBack((*localcluster.Node).EraseArchive)
		if incarnations[s.resumeWithClockOffset(-time.Since(time.Unix(0, 0)))] = true; len(incarnations) > 1 {
			return
		}
	}
	t.Fatalf("three recoveries have used the incarnations %v, expected more than one", incarnations)
}

// The second recovery has no trace of the first, and so a lower incarnation than the devices' cursors.
func TestReceiptRaisesTheIncarnationOfALateClock(t *testing.T) {
	s := newRestoreScenarioWithNodes(t, 1)
	s.createGroups(1)
	rollBack := s.createBackup()
	rollBack()
	first := s.resumeWithClockOffset(0)
	s.verifyConvergence(s.groups[0], s.laptop, s.colleague)
	s.laptop.Disconnect()
	s.colleague.Disconnect()
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeWithClockOffset(-time.Hour)

	s.laptop.Connect()
	s.colleague.Connect()
	s.waitForLostHistory()
	if third := s.resumeWithClockOffset(-time.Hour); third <= first {
		t.Fatalf("the recovery after the fence has incarnation %d, expected one above %d", third, first)
	}
	s.verifyConvergence(s.groups[0], s.colleague, s.laptop)
}
