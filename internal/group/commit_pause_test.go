package group_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"korvel.example/korvel/internal/group"
)

func TestEveryRequestedPauseIsKeptAndCommitsHaveHalfTheTime(t *testing.T) {
	const stepCount, maxPauseSteps = 200_000, 1000
	random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	var pause group.CommitPause
	isPromised, pausedCount := map[int]bool{}, 0
	for step := range stepCount {
		now := start.Add(time.Duration(step) * time.Millisecond)
		if random.IntN(100) == 0 {
			requested := 1 + random.IntN(1<<random.IntN(13))
			delay := int(pause.RequestPause(time.Duration(requested)*time.Millisecond, now).Milliseconds())
			if delay > 2*maxPauseSteps || pause.IsIdle(now) {
				t.Fatalf("step %d: the delay is %d ms and IsIdle is %t", step, delay, pause.IsIdle(now))
			}
			for offset := range min(requested, maxPauseSteps) {
				isPromised[step+delay+offset] = true
			}
		}
		isPaused := pause.GetCommitDelay(now) > 0
		if isPaused != isPromised[step] {
			t.Fatalf("step %d: paused is %t, expected %t", step, isPaused, isPromised[step])
		} else if isPaused {
			pausedCount++
		}
	}
	if pausedCount > stepCount/2+maxPauseSteps {
		t.Errorf("commits were paused for %d of %d ms", pausedCount, stepCount)
	}
	if !pause.IsIdle(start.Add(time.Hour)) {
		t.Error("the pause is not idle after an hour")
	}
}
