package e2e

import (
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/restore"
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
