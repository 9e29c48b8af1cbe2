package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A shard's history hash covers its entries and a nonce of each of its leaders. Data that is rolled back together
// with the archive uses positions again, but with other hashes. One row for each change of the hash lets the shard
// check a receipt of any age.

// upgradedOrigin is the origin of data from before release 0.3.0.
const upgradedOrigin = 1

func buildHistoryKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{shard.ReservedPrefix, 'h'}, position)
}

// extendHistory changes the history hash from position on. The caller saves state.
func extendHistory(store shard.Store, state *ledgerpb.State, position uint64, data []byte) {
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(buildHistoryKey(position), state.HistoryHash))
	hash.Write(data)
	digest := hash.Sum(nil)[:8]
	state.HistoryHash = binary.BigEndian.Uint64(digest)
	store.Set(buildHistoryKey(position), digest)
}

// applyNonce is the part of a leader's first tick that precedes the rise of the position.
func applyNonce(store shard.Store, state *ledgerpb.State, tick *ledgerpb.Tick) {
	if state.Position == 0 {
		state.OriginUnixMs = tick.UnixMs
	}
	state.OriginUnixMs = max(state.OriginUnixMs, upgradedOrigin)
	extendHistory(store, state, state.Position+1, binary.BigEndian.AppendUint64(nil, tick.Nonce))
}

// interruptHistory marks the hashes after state.Position as unknown. A replay lacks the nonces of the lost leaders.
func interruptHistory(store shard.Store, state *ledgerpb.State) {
	if store.GetCommandVersion() >= shard.Version3 {
		store.Set(buildHistoryKey(state.Position+1), nil)
	}
}

// expireHistory deletes the rows before position.
func expireHistory(store shard.Store, position uint64) {
	var keys []string
	store.Scan(buildHistoryKey(0), buildHistoryKey(position), func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	for _, key := range keys {
		store.Delete([]byte(key))
	}
}

// maxVerifiedResumes bounds State.verified_resumes. Receipts from before those are ignored.
const maxVerifiedResumes = 8

// recordResume precedes the change of state.Position. A resume that accepts a loss accepts all earlier ones too.
func recordResume(state *ledgerpb.State, advance *ledgerpb.Advance) {
	if advance.VerifiedPosition == 0 {
		state.VerifiedResumes = nil
		return
	}
	kept := state.VerifiedResumes[max(0, len(state.VerifiedResumes)+1-maxVerifiedResumes):]
	resume := &ledgerpb.VerifiedResume{
		LedgerPosition: max(state.Position, advance.VerifiedPosition), Incarnation: advance.Incarnation,
	}
	if !advance.HasBranched {
		resume.DataPosition = state.Position
	}
	state.VerifiedResumes = append(kept, resume)
}

// isReceiptLost reports whether the shard in reader lacks the history of receipt. A later origin is that of a
// cluster which ran on empty volumes by mistake.
func isReceiptLost(reader shard.Reader, state *ledgerpb.State, receipt *korvelv1.HistoryReceipt) bool {
	switch origin := max(state.OriginUnixMs, upgradedOrigin); {
	case len(receipt.Mac) > 0 && receipt.TrialId != state.CloneId:
		return false
	case korvelv1.GetIncarnation(receipt.Position) < korvelv1.GetIncarnation(state.Position):
		// The receipt that classifyCopy builds has no MAC.
		return receipt.OriginUnixMs == origin && len(receipt.Mac) > 0 && contradictsResume(reader, state, receipt)
	case receipt.OriginUnixMs > origin:
		return false
	case receipt.OriginUnixMs < origin, receipt.Position > state.Position:
		return true
	}
	return hasOtherHash(reader, state, receipt)
}

// contradictsResume reports whether receipt shows that the archive which a resume took as complete was rolled back.
func contradictsResume(reader shard.Reader, state *ledgerpb.State, receipt *korvelv1.HistoryReceipt) bool {
	incarnation := korvelv1.GetIncarnation(receipt.Position)
	return slices.ContainsFunc(state.VerifiedResumes, func(resume *ledgerpb.VerifiedResume) bool {
		if receipt.Position <= resume.DataPosition {
			return incarnation == korvelv1.GetIncarnation(resume.DataPosition) && hasOtherHash(reader, state, receipt)
		}
		return receipt.Position > resume.LedgerPosition && incarnation < resume.Incarnation
	})
}

// hasOtherHash takes a receipt whose position the shard has passed.
func hasOtherHash(reader shard.Reader, state *ledgerpb.State, receipt *korvelv1.HistoryReceipt) bool {
	if receipt.HistoryHash == state.HistoryHash {
		return false
	}
	isLost := state.TickCount <= retentionTicks // A row may be absent because it has expired.
	reader.ScanReverse(buildHistoryKey(0), buildHistoryKey(receipt.Position+1), func(_, hash []byte) bool {
		isLost = len(hash) > 0 && binary.BigEndian.Uint64(hash) != receipt.HistoryHash
		return false
	})
	return isLost
}

// applyLostReceipt is for a shard that is not fenced. Any other fence explains the loss.
func applyLostReceipt(store shard.Store, receipt *korvelv1.HistoryReceipt) {
	if state := readState(store); isReceiptLost(store, state, receipt) {
		state.LostPosition = max(receipt.Position, korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(state.Position)))
		saveRow(store, buildStateKey(), state)
		shard.MarkRolledBack(store, shard.CauseLostHistory)
	}
}

// HasLostHistory is true from the receipt that has fenced the shard until the Advance of a resume.
func HasLostHistory(state *ledgerpb.State) bool {
	return state.GetLostPosition() != 0 && korvelv1.GetIncarnation(state.LostPosition) >= korvelv1.GetIncarnation(state.Position)
}
