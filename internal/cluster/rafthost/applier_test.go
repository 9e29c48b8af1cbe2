package rafthost

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestLastBatchIsReadableDuringApply(t *testing.T) {
	_, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	readState := func() (state string) {
		if err := service.ViewLastBatch(func(reader shard.Reader) error {
			value, _ := reader.Get(nil)
			state = fmt.Sprintf("%s at %d", value, reader.GetAppliedIndex())
			return nil
		}); err != nil {
			t.Error(err)
		}
		return state
	}
	proposeCommand := func(command string) {
		if _, err := service.Propose(t.Context(), []byte(command)); err != nil {
			t.Fatal(err)
		}
	}
	proposeCommand("old")
	before := readState()
	var during string
	service.afterWrite = func() { during = readState() } // A view that waits for Apply deadlocks.
	proposeCommand("new")
	if after := readState(); during != before || before[:3] != "old" || after[:3] != "new" {
		t.Errorf("read %q before, %q during and %q after Apply, expected old, the same and new", before, during, after)
	}
}
