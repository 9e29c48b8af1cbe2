package ledger

import (
	"maps"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// versionRecorder maps each applied command to its version.
type versionRecorder map[string]shard.Version

func (r versionRecorder) Apply(store shard.Store, command []byte) any {
	r[string(command)] = store.GetCommandVersion()
	return nil
}

func (versionRecorder) ResetCaches() {}

func TestEntriesAreReplayedUnderTheirOriginalVersion(t *testing.T) {
	source := shard.NewMemoryStore()
	Append(shard.WithCommandVersion(source, shard.Version3), []byte("old"))
	Append(source, []byte("new"))
	entries, merge := readBatch(source, 0), &ledgerpb.Merge{}
	for _, entry := range entries {
		merge.Commands, merge.Versions = append(merge.Commands, entry.Command), append(merge.Versions, entry.Version)
	}
	replayed, merged, replayedAfterMerge := versionRecorder{}, versionRecorder{}, versionRecorder{}
	applyReplay(shard.NewMemoryStore(), replayed, entries)
	target := shard.NewMemoryStore()
	applyMerge(target, merged, merge)
	applyReplay(shard.NewMemoryStore(), replayedAfterMerge, readBatch(target, 0))

	expected := versionRecorder{"old": shard.Version3, "new": shard.LatestVersion}
	for name, actual := range map[string]versionRecorder{"replay": replayed, "merge": merged, "both": replayedAfterMerge} {
		if !maps.Equal(actual, expected) {
			t.Errorf("%s: the versions are %v, expected %v", name, actual, expected)
		}
	}
}
