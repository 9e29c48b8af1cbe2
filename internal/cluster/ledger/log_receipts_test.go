package ledger

import (
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// logReplica is a replica and a service that do nothing.
type logReplica struct {
	listingReplica
	shard.Service
}

func (logReplica) ShardID() shard.ID             { return shard.NewID(shard.KindGroup, 3) }
func (logReplica) Apply(shard.Store, []byte) any { return nil }

func newLogGuard() *guard {
	return &guard{Guards: NewGuards(nil), Service: logReplica{}, replica: logReplica{}}
}

// applyRun applies the start of a run and commandCount commands, and returns the receipt after each of them.
func applyRun(g *guard, store shard.Store, nonce uint32, commandCount int) (receipts [][]byte) {
	command, _ := (&ledgerpb.Command{Body: &ledgerpb.Command_StartRun{StartRun: nonce}}).MarshalVT()
	g.Apply(store, append([]byte{shard.ReservedPrefix}, command...))
	for range commandCount {
		g.Apply(store, []byte("message"))
		receipts = append(receipts, (&guardedReplica{guard: g}).AppendLogReceipt(nil))
	}
	return receipts
}

func TestLogReceiptIsLostExactlyIfItsCommandIs(t *testing.T) {
	for _, laterRunCount := range []int{1, 2, 2 * listedRunCount} {
		g, store := newLogGuard(), shard.NewMemoryStore()
		kept := append(applyRun(g, store, 1, 2), applyRun(g, store, 2, 2)...)
		copied := store.Clone()
		g.Apply(store, []byte("lost"))
		lost := append([][]byte{(&guardedReplica{guard: g}).AppendLogReceipt(nil)}, applyRun(g, store, 3, 4)...)
		g, store = newLogGuard(), copied
		for index := range laterRunCount {
			kept = append(kept, applyRun(g, store, uint32(4+index), 1)...)
		}
		isLost := func(encoded []byte) bool {
			receipt, _ := korvelv1.ParseLogReceipt(encoded)
			isLost := g.run.Load().needsCheck(encoded) && isLogReceiptLost(store, readState(store), receipt)
			if isLost && receipt.Index <= describeLog(store, readState(store)).LastIndexes[receipt.Nonce] {
				t.Errorf("a gateway would accept the lost receipt %+v", receipt)
			}
			return isLost
		}
		for _, receipt := range kept {
			if isLost(receipt) {
				t.Errorf("after %d runs the receipt %x is lost, expected kept", laterRunCount, receipt)
			}
		}
		for _, receipt := range lost {
			if !isLost(receipt) {
				t.Errorf("after %d runs the receipt %x is kept, expected lost", laterRunCount, receipt)
			}
			for index := range receipt {
				if receipt[index] ^= 1; isLost(receipt) {
					t.Errorf("a receipt with a changed byte %d is lost, expected ignored", index)
				}
				receipt[index] ^= 1
			}
		}
		applyAdvance(store, &ledgerpb.Advance{Incarnation: 7})
		if applyRun(g, store, 1000, 1); isLost(lost[0]) {
			t.Error("a receipt from before a resume is lost, expected ignored")
		}
	}
}

func TestDeposedLeaderNamesItsSuccessorsRun(t *testing.T) {
	g, store := newLogGuard(), shard.NewMemoryStore()
	applyRun(g, store, 1, 1)
	if receipt, _ := korvelv1.ParseLogReceipt(applyRun(g, store, 2, 1)[0]); receipt.Nonce != 2 || receipt.Index != 4 {
		t.Fatalf("the receipt is %+v, expected nonce 2 and index 4", receipt)
	}
}

// BenchmarkLogReceiptOfAReply measures the check of a request's receipt and the addition of the reply's.
func BenchmarkLogReceiptOfAReply(b *testing.B) {
	g := newLogGuard()
	receipt, replica := applyRun(g, shard.NewMemoryStore(), 1, 1)[0], &guardedReplica{guard: g}
	response := make([]byte, 8)
	b.ReportAllocs()
	for b.Loop() {
		g.run.Load().needsCheck(receipt)
		AttachLogReceipt(replica, func([]byte, error) {})(response, nil)
	}
}
