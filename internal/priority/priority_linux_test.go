package priority

import (
	"os"
	"os/exec"
	"testing"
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
