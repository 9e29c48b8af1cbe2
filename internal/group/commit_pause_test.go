package group_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"korvel.example/korvel/internal/group"
)

func TestEveryRequestedPauseIsKeptAndCommitsHaveHalfTheTime(t *testing.T) {
	const stepCount, maxPauseSteps, maxDelaySteps = 200_000, 5000, 2000
	random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	var pause group.CommitPause
	isPromised, pausedCount := map[int]bool{}, 0
	var pauseStart, pauseEnd int // of the latest pause that has begun
	for step := range stepCount {
		now := start.Add(time.Duration(step) * time.Millisecond)
		if random.IntN(100) == 0 {
			requested := 1 + random.IntN(1<<random.IntN(13))
			delay := int(pause.RequestPause(time.Duration(requested)*time.Millisecond, now).Milliseconds())
			if delay > maxDelaySteps || pause.IsIdle(now) {
				t.Fatalf("step %d: the delay is %d ms and IsIdle is %t", step, delay, pause.IsIdle(now))
			}
			isGranted := delay > 0 || int(pause.GetCommitDelay(now).Milliseconds()) >= min(requested, maxPauseSteps)
			if !isGranted && 2*pauseEnd-pauseStart-step > maxDelaySteps {
				requested = 0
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
			if !isPromised[step-1] {
				pauseStart = step
			}
			pauseEnd = step + int(pause.GetCommitDelay(now).Milliseconds())
		}
	}
	if pausedCount > stepCount/2+maxPauseSteps {
		t.Errorf("commits were paused for %d of %d ms", pausedCount, stepCount)
	}
	if !pause.IsIdle(start.Add(time.Hour)) {
		t.Error("the pause is not idle after an hour")
	}
}
