package ledger

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func readReceipt(store shard.Store) *korvelv1.HistoryReceipt {
	state := readState(store)
	return &korvelv1.HistoryReceipt{OriginUnixMs: state.OriginUnixMs, Position: state.Position, HistoryHash: state.HistoryHash}
}

func TestOnlyReceiptsOfAnotherHistoryAreLost(t *testing.T) {
	for name, diverge := range map[string]func(shard.Store, byte){
		"another leader": func(store shard.Store, seed byte) { applyTick(store, &ledgerpb.Tick{Nonce: uint64(seed)}) },
		"another entry":  func(store shard.Store, seed byte) { Append(store, []byte{seed}) },
	} {
		original := shard.NewMemoryStore()
		applyTick(original, newFirstTick())
		kept, rolledBack := readReceipt(original), original.Clone()
		diverge(original, 1)
		lost := readReceipt(original)
		requireLost := func(receipt *korvelv1.HistoryReceipt, expected bool) {
			t.Helper()
			if state := readState(rolledBack); isReceiptLost(rolledBack, state, receipt) != expected {
				t.Fatalf("%s: isReceiptLost(%v) is %t in state %v", name, receipt, !expected, state)
			}
		}
		for range 3 {
			requireLost(kept, false)
			requireLost(lost, true)
			diverge(rolledBack, 2)
		}
		applyAdvance(rolledBack, &ledgerpb.Advance{Incarnation: 1})
		requireLost(lost, false)
	}
}

type nullMachine struct{ shard.StateMachine }

func (nullMachine) Apply(shard.Store, []byte) any { return nil }

func TestReceiptBeyondTheLedgerOfAVerifiedResumeIsLost(t *testing.T) {
	original := shard.NewMemoryStore()
	appendSigned := func(store shard.Store, command byte) *korvelv1.HistoryReceipt {
		Append(store, []byte{command})
		receipt := readReceipt(store)
		receipt.Mac = []byte{1}
		return receipt
	}
	applyTick(original, newFirstTick())
	inBackup, restored := appendSigned(original, 1), original.Clone()
	ofOtherHistory := appendSigned(original.Clone(), 0)
	alsoInBackup := appendSigned(original, 2)
	appendSigned(restored, 2)
	replayed, missing := appendSigned(original, 3), appendSigned(original, 4)
	ofFollower := readReceipt(original)
	entry := &ledgerpb.Entry{Index: replayed.Position, PreviousIndex: alsoInBackup.Position}
	applyReplay(restored, nullMachine{}, []*ledgerpb.Entry{entry})
	applyAdvance(restored, &ledgerpb.Advance{Incarnation: 1, VerifiedPosition: replayed.Position})
	for _, isAccepted := range []bool{false, true} {
		for receipt, isLost := range map[*korvelv1.HistoryReceipt]bool{
			inBackup: false, alsoInBackup: false, replayed: false, ofFollower: false, missing: true, ofOtherHistory: true,
		} {
			if expected := isLost && !isAccepted; isReceiptLost(restored, readState(restored), receipt) != expected {
				t.Errorf("isReceiptLost(%v) is %t in state %v", receipt, !expected, readState(restored))
			}
		}
		applyAdvance(restored, &ledgerpb.Advance{Incarnation: 2})
	}
}

func TestReplayOnDataOfRelease020LosesNoReceipt(t *testing.T) {
	upgraded := shard.NewMemoryStore()
	applyTick(upgraded, &ledgerpb.Tick{})
	restored := upgraded.Clone()
	applyTick(upgraded, newFirstTick())
	Append(upgraded, nil)
	receipt := readReceipt(upgraded)
	receipt.Mac = []byte{1}
	applyReplay(restored, nullMachine{}, readBatch(upgraded, 0))
	applyAdvance(restored, &ledgerpb.Advance{Incarnation: 1, VerifiedPosition: receipt.Position})
	if isReceiptLost(restored, readState(restored), receipt) {
		t.Fatalf("the receipt %v of a replayed entry is lost", receipt)
	}
}

func TestOnlyAnAuthenticReceiptFences(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	replica := f.replica.Load()
	receipt := GetReceipt(replica).CloneVT()
	if lastIndex := f.readStatus().State.LastIndex; receipt.GetPosition() < lastIndex {
		t.Fatalf("the receipt is %v, expected one for the acknowledged entry %d", receipt, lastIndex)
	}
	receipts := []*korvelv1.HistoryReceipt{GetReceipt(replica), receipt, {}}
	receipt.Position += 1000
	requireNoError(t, errors.Join(CheckReceipts(t.Context(), replica, receipts), f.submitEntry(t.Context(), "b")))
	receipt.Mac = replica.guard.receiptKey.computeMAC(receipt)
	if err := CheckReceipts(t.Context(), replica, receipts); !errors.Is(err, errLostHistory) {
		t.Fatalf("the error is %v, expected %v", err, errLostHistory)
	}
}

func BenchmarkReceiptMAC(b *testing.B) {
	key, receipt := &NewGuards(nil).receiptKey, &korvelv1.HistoryReceipt{}
	for b.Loop() {
		key.computeMAC(receipt)
	}
}
