package ledger

import (
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A position rises once a second, so it cannot name a message. The log index can: it counts the service's commands. Each
// leader starts a run of indexes with a random nonce before it serves. A log that was rolled back uses indexes again, but in
// another run. One row for each run lets the shard check a receipt of any age. See journal/log-receipts.md.

// listedRunCount bounds CheckLogResponse.last_indexes.
const listedRunCount = 32

// logIndexKey is absent until the first run, so the commands of earlier releases write what they did.
var logIndexKey = []byte{shard.ReservedPrefix, 'C'}

func buildRunKey(firstIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{shard.ReservedPrefix, 'R'}, firstIndex)
}

func readLogIndex(reader shard.Reader) uint64 {
	if value, found := reader.Get(logIndexKey); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// incrementLogIndex returns the index of the command that is being applied, or zero before the first run.
func incrementLogIndex(store shard.Store, buffer *[8]byte) uint64 {
	index := readLogIndex(store)
	if index == 0 {
		return 0
	}
	binary.BigEndian.PutUint64(buffer[:], index+1)
	store.Set(logIndexKey, buffer[:])
	return index + 1
}

// computeFirstIndex returns the lowest index since the latest resume.
func computeFirstIndex(state *ledgerpb.State) uint64 {
	return korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(state.Position))
}

func applyStartRun(store shard.Store, nonce uint32) {
	index := max(readLogIndex(store), computeFirstIndex(readState(store))) + 1
	store.Set(logIndexKey, binary.BigEndian.AppendUint64(nil, index))
	store.Set(buildRunKey(index), binary.BigEndian.AppendUint32(nil, nonce))
}

// scanRuns visits the runs that start at or before index, newest first.
func scanRuns(reader shard.Reader, index uint64, visit func(firstIndex uint64, nonce uint32) bool) {
	reader.ScanReverse(buildRunKey(0), buildRunKey(index+1), func(key, value []byte) bool {
		return visit(binary.BigEndian.Uint64(key[2:]), binary.BigEndian.Uint32(value))
	})
}

// isLogReceiptLost takes an authentic receipt.
func isLogReceiptLost(reader shard.Reader, state *ledgerpb.State, receipt korvelv1.LogReceipt) bool {
	isLost := receipt.Index >= computeFirstIndex(state)
	if isLost && receipt.Index <= readLogIndex(reader) {
		scanRuns(reader, receipt.Index, func(_ uint64, nonce uint32) bool {
			isLost = nonce != receipt.Nonce
			return false
		})
	}
	return isLost
}

// applyLostLogReceipt is applyLostReceipt for an authentic log receipt. The shard cannot tell whether the archive has
// lost anything too, so a resume does not rely on it.
func applyLostLogReceipt(store shard.Store, encoded []byte) {
	receipt, _ := korvelv1.ParseLogReceipt(encoded)
	if state := readState(store); isLogReceiptLost(store, state, receipt) {
		state.LostPosition = max(korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(receipt.Index)), 1)
		saveRow(store, buildStateKey(), state)
		shard.MarkRolledBack(store, shard.CauseLostHistory)
	}
}

func describeLog(reader shard.Reader, state *ledgerpb.State) *servicepb.CheckLogResponse {
	response := &servicepb.CheckLogResponse{FirstIndex: computeFirstIndex(state), LastIndexes: map[uint32]uint64{}}
	lastIndex := readLogIndex(reader)
	scanRuns(reader, lastIndex, func(firstIndex uint64, nonce uint32) bool {
		if firstIndex < response.FirstIndex {
			return false
		}
		response.LastIndexes[nonce], lastIndex = lastIndex, firstIndex-1
		return len(response.LastIndexes) < listedRunCount
	})
	return response
}
