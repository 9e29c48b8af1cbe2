package priority

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func readNiceValue(t *testing.T, threadID int) int {
	t.Helper()
	value, err := getNiceValue(threadID)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestChildKeepsTheOriginalPriority(t *testing.T) {
	const maxNiceValue = 19
	original, child := readNiceValue(t, 0), exec.CommandContext(t.Context(), "sleep", "60")
	if err := SetNiceIncrement(os.Getpid(), 3); err != nil {
		t.Fatal(err)
	}
	if err := StartCommand(child); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	if own, inherited := readNiceValue(t, 0), readNiceValue(t, child.Process.Pid); own != min(original+3, maxNiceValue) || inherited != original {
		t.Errorf("nice values are %d here and %d in the child, expected %d and %d", own, inherited, original+3, original)
	}
}

func TestTimerSlackAppliesToOneChild(t *testing.T) {
	readSlack := func(start func(*exec.Cmd) error) string {
		var output strings.Builder
		child := exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns")
		child.Stdout = &output
		if err := errors.Join(start(child), child.Wait()); err != nil {
			t.Skip("the kernel does not report timer slack:", err)
		}
		return output.String()
	}
	original := readSlack(StartCommand)
	changed := readSlack(func(child *exec.Cmd) error { return StartCommandWithTimerSlack(child, 3*time.Millisecond) })
	if restored := readSlack(StartCommand); changed != "3000000\n" || restored != original {
		t.Errorf("timer slack is %q and then %q, expected 3000000 and %q", changed, restored, original)
	}
}
