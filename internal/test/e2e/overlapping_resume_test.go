package e2e

import (
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
)

// progressHook calls run for each line that starts with prefix.
type progressHook struct {
	prefix string
	run    func()
}

func (h progressHook) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), h.prefix) {
		h.run()
	}
	return len(line), nil
}

// The second run starts in the first one's period, and continues after the first has lifted the fences.
func TestOverlappingResumeDoesNotRestoreServingShards(t *testing.T) {
	const period = 5 * time.Second
	s := newHistoryScenario(t)
	rollbackMethods["backup"](s)()
	time.Sleep(time.Until(time.Now().Truncate(period).Add(period)))
	waitStart, firstEnd, secondEnd := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	var secondIncarnation uint64
	var secondErr error
	runSecond := func() {
		defer close(secondEnd)
		pause := progressHook{"Waiting, because", func() { waitStart <- struct{}{}; <-firstEnd }}
		secondIncarnation, secondErr = s.Cluster.ResumeShards(s.ctx, restore.Options{Progress: pause})
	}
	hasWaited := false
	_, firstErr := s.Cluster.ResumeShards(s.ctx, restore.Options{Progress: progressHook{"Checked", func() {
		go runSecond()
		select {
		case <-waitStart:
			hasWaited = true
		case <-secondEnd: // On a slow machine the period has ended, and the second run has taken over.
		}
	}}})
	close(firstEnd)
	if hasWaited {
		s.requireNoError(firstErr)
	}
	select {
	case <-secondEnd:
	case <-s.ctx.Done():
		t.Fatalf("the second run has not ended; the first returned %v", firstErr)
	}
	if secondErr != nil || hasWaited != (secondIncarnation == 0) {
		t.Errorf("the second run returned incarnation %d and error %v, with hasWaited %t", secondIncarnation, secondErr, hasWaited)
	}
}

// The second run has inspected the fenced shards, and continues after the first has lifted the fences.
func TestResumeWithAnOutdatedInspectionChangesNoServingShard(t *testing.T) {
	s := newHistoryScenario(t)
	rollbackMethods["backup"](s)()
	var runFirst sync.Once
	var firstErr error
	pause := func() {
		_, firstErr = s.Cluster.ResumeShards(s.ctx, restore.Options{})
		time.Sleep(3 * time.Second) // Any earlier, the second run would wait for the first and inspect again.
	}
	// The first line of the progress follows the inspection.
	secondIncarnation, secondErr := s.Cluster.ResumeShards(s.ctx, restore.Options{Progress: progressHook{"", func() { runFirst.Do(pause) }}})
	s.requireNoError(firstErr)
	if secondErr != nil || secondIncarnation != 0 {
		t.Errorf("the second run returned incarnation %d and error %v, expected 0 and nil", secondIncarnation, secondErr)
	}
}

// A second run starts a later incarnation and stops, just before the first lifts the fences. The account shards have
// then entered an incarnation for which their accounts are not restored.
func TestResumeOpensNoShardAfterALaterRunHasStarted(t *testing.T) {
	s := newHistoryScenario(t)
	rollbackMethods["backup"](s)()
	var runSecond sync.Once
	var secondErr error
	stopAtAdvance := func(_ shard.ID, command *ledgerpb.Command) bool { return command.GetAdvance() != nil }
	firstErr := s.runFilteredResume(func(_ shard.ID, command *ledgerpb.Command) bool {
		if command.GetOpenIncarnation() != 0 {
			runSecond.Do(func() { secondErr = s.runFilteredResume(stopAtAdvance) })
		}
		return false
	})
	s.requireErrorIs(secondErr, errInterrupted)
	if firstErr == nil || !strings.Contains(firstErr.Error(), "another run has started") {
		t.Errorf("the first run returned %v, expected a refusal because of the second", firstErr)
	}
}

func (s *restoreScenario) runFilteredResume(isDropped commandFilter) error {
	return s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
		_, err := restore.Recover(s.ctx, interruptedCluster{client, isDropped}, restore.Options{})
		return err
	})
}
