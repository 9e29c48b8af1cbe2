package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// retentionTicks is at least 90 days, whatever any wall clock does, because ticks are a second apart.
	retentionTicks = 90 * 24 * 60 * 60
	// maxBatchBytes is the size after which a request or reply takes no further entry.
	maxBatchBytes = 1 << 20
	// maxExpiredEntries bounds the work of one tick.
	maxExpiredEntries = 1024
)

func buildStateKey() []byte { return []byte{shard.ReservedPrefix, 's'} }

func buildEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{shard.ReservedPrefix, 'e'}, index)
}

// requireCoded panics on the failure to encode or decode a row: a replica that continued would diverge.
func requireCoded(err error) {
	if err != nil {
		panic(fmt.Sprintf("ledger: invalid row or command: %v", err))
	}
}

func saveRow(store shard.Store, key []byte, row interface{ MarshalVT() ([]byte, error) }) {
	value, err := row.MarshalVT()
	requireCoded(err)
	store.Set(key, value)
}

func readState(reader shard.Reader) *ledgerpb.State {
	state := &ledgerpb.State{}
	value, _ := reader.Get(buildStateKey())
	requireCoded(state.UnmarshalVT(value))
	return state
}

func readStatus(reader shard.Reader) *ledgerpb.Status {
	return &ledgerpb.Status{State: readState(reader), RollbackCause: string(shard.GetRollbackCause(reader))}
}

// scanEntries visits the entries after afterIndex in order, until visit returns false.
func scanEntries(reader shard.Reader, afterIndex uint64, visit func(*ledgerpb.Entry) bool) {
	start := buildEntryKey(afterIndex + 1)
	reader.Scan(start, shard.ComputePrefixEnd(start[:2]), func(_, value []byte) bool {
		entry := &ledgerpb.Entry{}
		requireCoded(entry.UnmarshalVT(value))
		return visit(entry)
	})
}

// readBatch returns the first entries after afterIndex.
func readBatch(reader shard.Reader, afterIndex uint64) (entries []*ledgerpb.Entry) {
	byteCount := 0
	scanEntries(reader, afterIndex, func(entry *ledgerpb.Entry) bool {
		entries, byteCount = append(entries, entry), byteCount+entry.SizeVT()
		return byteCount < maxBatchBytes
	})
	return entries
}

// Append adds an entry to the ledger of the shard in store. After a rollback that loses the entry, the
// service's Apply receives command, which must not call Append.
func Append(store shard.Store, command []byte) {
	entry := &ledgerpb.Entry{Command: command}
	if version := store.GetCommandVersion(); version >= shard.Version4 {
		entry.Version = uint32(version)
	}
	appendEntry(store, entry)
}

// replayEntry applies the command of entry under its original rules. Later rules could refuse it.
func replayEntry(store shard.Store, machine shard.StateMachine, entry *ledgerpb.Entry) {
	version := max(shard.Version(entry.Version), min(store.GetCommandVersion(), shard.Version3))
	machine.Apply(shard.WithCommandVersion(store, version), entry.Command)
}

func appendEntry(store shard.Store, entry *ledgerpb.Entry) {
	state := readState(store)
	entry.Index, entry.PreviousIndex, entry.TickCount = state.Position+1, state.LastIndex, state.TickCount
	if state.OriginUnixMs != 0 { // Another replica may have applied an earlier command with release 0.2.0.
		extendHistory(store, state, entry.Index, entry.Command)
	}
	saveEntry(store, state, entry)
}

func saveEntry(store shard.Store, state *ledgerpb.State, entry *ledgerpb.Entry) {
	state.Position, state.LastIndex = max(state.Position, entry.Index), entry.Index
	state.TickCount = max(state.TickCount, entry.TickCount)
	saveRow(store, buildEntryKey(entry.Index), entry)
	saveRow(store, buildStateKey(), state)
}

// applyCommand executes a command of this package. machine is the service's state machine.
func applyCommand(store shard.Store, machine shard.StateMachine, command *ledgerpb.Command) {
	isFenced := shard.GetRollbackCause(store) != ""
	switch body := command.Body.(type) {
	case *ledgerpb.Command_Tick:
		applyTick(store, body.Tick)
	case *ledgerpb.Command_Fence:
		if limit := command.FenceBeforePosition; !isFenced && (limit == 0 || readState(store).Position < limit) {
			shard.MarkRolledBack(store, shard.RollbackCause(body.Fence))
		}
	case *ledgerpb.Command_LostReceipt:
		if !isFenced {
			applyLostReceipt(store, body.LostReceipt)
		}
	case *ledgerpb.Command_StartRun:
		applyStartRun(store, body.StartRun)
	case *ledgerpb.Command_LostLogReceipt:
		if !isFenced {
			applyLostLogReceipt(store, body.LostLogReceipt)
		}
	case *ledgerpb.Command_Replay:
		if isFenced {
			applyReplay(store, machine, body.Replay.Entries)
		}
	case *ledgerpb.Command_Merge:
		if isFenced {
			applyMerge(store, machine, body.Merge)
		}
	case *ledgerpb.Command_ClaimIncarnation:
		if state := readState(store); isFenced {
			state.ClaimedIncarnation = max(state.ClaimedIncarnation, body.ClaimIncarnation)
			saveRow(store, buildStateKey(), state)
		}
	case *ledgerpb.Command_Advance:
		applyAdvance(store, body.Advance)
	case *ledgerpb.Command_OpenIncarnation:
		state := readState(store)
		isLatest := korvelv1.GetIncarnation(state.Position) == body.OpenIncarnation && state.ClaimedIncarnation <= body.OpenIncarnation
		if isFenced && isLatest {
			state.HasLostEntries, state.ClaimedIncarnation = false, 0
			saveRow(store, buildStateKey(), state)
			shard.ClearRollbackMark(store)
			machine.ResetCaches()
		}
	}
}

func applyTick(store shard.Store, tick *ledgerpb.Tick) {
	state := readState(store)
	if tick.Nonce != 0 {
		applyNonce(store, state, tick)
	}
	state.Position++
	if !tick.IsCheckpoint {
		state.TickCount++
	}
	state.IsReplicated = state.IsReplicated || tick.IsReplicated
	state.UsesArchive = state.UsesArchive || tick.UsesArchive
	state.ArchivedIncarnation = max(state.ArchivedIncarnation, tick.ArchivedIncarnation)
	state.ReplicatedPosition = max(state.ReplicatedPosition, tick.ReplicatedPosition)
	saveRow(store, buildStateKey(), state)
	if state.TickCount <= retentionTicks {
		return
	}
	var expired []uint64
	scanEntries(store, 0, func(entry *ledgerpb.Entry) bool {
		isExpired := entry.TickCount+retentionTicks < state.TickCount && entry.Index < state.LastIndex
		if isExpired {
			expired = append(expired, entry.Index)
		}
		return isExpired && len(expired) < maxExpiredEntries
	})
	for _, index := range expired {
		store.Delete(buildEntryKey(index))
	}
	if len(expired) > 0 {
		expireHistory(store, expired[len(expired)-1])
	}
}

func applyReplay(store shard.Store, machine shard.StateMachine, entries []*ledgerpb.Entry) {
	state := readState(store)
	for _, entry := range entries {
		if entry.Index <= state.LastIndex {
			continue
		}
		if entry.PreviousIndex > state.LastIndex || entry.FollowsLoss {
			return
		}
		interruptHistory(store, state)
		replayEntry(store, machine, entry)
		saveEntry(store, state, entry)
	}
}

func applyMerge(store shard.Store, machine shard.StateMachine, merge *ledgerpb.Merge) {
	state := readState(store)
	if state.LastIndex != merge.AfterIndex {
		return
	}
	state.HasLostEntries = state.HasLostEntries || merge.FollowsLoss
	saveRow(store, buildStateKey(), state)
	for index, command := range merge.Commands {
		entry := &ledgerpb.Entry{Command: command}
		if index < len(merge.Versions) {
			entry.Version = merge.Versions[index]
		}
		replayEntry(store, machine, entry)
		appendEntry(store, entry)
	}
}

func applyAdvance(store shard.Store, advance *ledgerpb.Advance) {
	state, start := readState(store), korvelv1.ComputeIncarnationStart(advance.Incarnation)
	if state.Position >= start {
		return
	}
	recordResume(state, advance)
	state.CloneId, state.UsesArchive = cmp.Or(advance.CloneId, state.CloneId), state.UsesArchive || advance.UsesArchive
	if advance.IncludesAllShards {
		state.CommonIncarnation = advance.Incarnation
	}
	state.CoveredPositions = mergeCoveredPositions(state.CoveredPositions, advance.CoveredPositions)
	state.Position, state.IsReplicated = start, false
	state.HasLostEntries = state.HasLostEntries || advance.FollowsLoss
	saveRow(store, buildStateKey(), state)
	if advance.FollowsLoss {
		appendEntry(store, &ledgerpb.Entry{FollowsLoss: true})
	}
}
