package compatibility

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/test/compatibility/applytrace"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// replayMachine is the state machine of either kind of shard, and the replica on which it runs. Apply returns a verdict.
type replayMachine struct {
	shard.Service
	shard.Replica
	kind   shard.Kind
	groups *group.Machine
}

func (m *replayMachine) ShardID() shard.ID { return shard.NewID(m.kind, 0) }

func (m *replayMachine) ListVoterNodes() []shard.NodeID { return nil }

func (m *replayMachine) ResetCaches() { m.groups.ResetCaches() }

func (m *replayMachine) Apply(store shard.Store, command []byte) any {
	if m.kind == shard.KindAccount {
		result := account.ApplyEncoded(store, command)
		return formatVerdict(result.Sequence, result.Err)
	}
	result := m.groups.Apply(store, command).(*group.Result)
	return formatVerdict(result.Sequence, result.Err)
}

func formatVerdict(sequence uint64, err error) string {
	if err != nil {
		return "refused: " + korvelv1.GetErrorCode(err).String()
	}
	return fmt.Sprint("sequence ", sequence)
}

func readTraces(t *testing.T, path string) (traces []*applytrace.Trace) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		err = gob.NewDecoder(reader).Decode(&traces)
	}
	if err != nil || len(traces) == 0 {
		t.Fatalf("%s has %d traces; error %v", path, len(traces), err)
	}
	return traces
}

// formatExtraRows describes the elements of rows that others lacks.
func formatExtraRows(rows, others []applytrace.Row) string {
	var text strings.Builder
	for _, row := range rows {
		if !slices.Contains(others, row) {
			fmt.Fprintf(&text, "\n  key %x, deleted %t, value %.400x", row.Key, row.IsDeleted, row.Value)
		}
	}
	return text.String()
}

func replayTrace(t *testing.T, trace *applytrace.Trace, version shard.Version, cacheBytes int) {
	store := shard.NewMemoryStore()
	store.CommandVersion = version
	for _, row := range trace.Rows {
		store.Set([]byte(row.Key), []byte(row.Value))
	}
	machine := &replayMachine{kind: trace.Kind, groups: group.NewMachine(func() int { return cacheBytes })}
	factory := func(shard.Replica, shard.Router) shard.Service { return machine }
	guard := ledger.NewGuards(nil).WrapFactory(factory, slog.New(slog.DiscardHandler))(machine, nil)
	for index, step := range trace.Steps {
		observed := applytrace.NewStore(store, step.AppliedIndex)
		verdict, _ := guard.Apply(observed, bytes.Clone(step.Command)).(string)
		if changes := observed.ListChanges(); verdict != step.Verdict || !slices.Equal(changes, step.Changes) {
			t.Fatalf("Apply must keep its former behaviour for commands of an earlier version.\nstep %d, command %.200x\n"+
				"actual verdict %q and rows:%s\nexpected verdict %q and rows:%s", index, step.Command,
				verdict, formatExtraRows(changes, step.Changes), step.Verdict, formatExtraRows(step.Changes, changes))
		}
	}
}

// After an upgrade, each replica replays its log from its own flush point, so an old command must change exactly the
// rows that it did in its release. testdata/README.md describes the traces.
func TestEarlierCommandsApplyAsTheyDid(t *testing.T) {
	for _, version := range []shard.Version{shard.Version2, shard.Version3} {
		for index, trace := range readTraces(t, fmt.Sprintf("testdata/version%d-traces.gob.gz", version)) {
			t.Run(fmt.Sprintf("version%d/%s-%d", version, trace.Kind, index), func(t *testing.T) {
				t.Parallel()
				replayTrace(t, trace, version, 1<<20)
				replayTrace(t, trace, version, 0)
			})
		}
	}
}
