package session

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const historyReceiptsKey = "history-receipts"

// historyEvidence is what a device tells the service at each authentication, so that a cluster with old or empty
// volumes notices them (P9).
type historyEvidence struct {
	mutex sync.Mutex
	// accountSequence is zero until the device is enrolled.
	accountSequence uint64
	// externalSenders is empty until then. It has the sender key, which identifies the deployment.
	externalSenders []byte
	// receipts is replaced, never modified. It has that of the account's shard, and then those of group shards,
	// most recent first.
	receipts []*korvelv1.HistoryReceipt

	log logReceipts
}

func (h *historyEvidence) load(source store.Store) error {
	stored := &korvelv1.AuthenticateRequest{}
	value, err := source.Get(historyReceiptsKey)
	if err == nil {
		err = stored.UnmarshalVT(value)
	}
	h.receipts = stored.HistoryReceipts
	return cmp.Or(err, h.log.load(source))
}

func (h *historyEvidence) setEnrolment(stored *storepb.Account) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.accountSequence, h.externalSenders = stored.Sequence, stored.ExternalSenders
}

// checkDeployment keeps the evidence from an unrelated cluster. After a restore of its own, that would take the device
// for a lost one and lock it out.
func (h *historyEvidence) checkDeployment(hello *korvelv1.Hello) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.externalSenders) == 0 || bytes.Equal(h.externalSenders, hello.ExternalSenders) {
		return nil
	}
	return fmt.Errorf("device: node %d belongs to another deployment than this device; check the profile or addresses", hello.NodeId)
}

func (h *historyEvidence) getEvidence() (accountSequence uint64, receipts []*korvelv1.HistoryReceipt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.accountSequence, h.receipts
}

// KeepReceipt stores receipt, which may be nil, unless the device has a later one of the same shard.
func (s *Session) KeepReceipt(receipt *korvelv1.HistoryReceipt, isOfGroup bool) {
	if receipt == nil {
		return
	}
	h := &s.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hasSameShard := func(kept *korvelv1.HistoryReceipt) bool { return kept.ShardId == receipt.ShardId }
	if index := slices.IndexFunc(h.receipts, hasSameShard); index >= 0 && h.receipts[index].Position >= receipt.Position {
		return
	}
	next := slices.Clone(h.receipts)
	if len(next) == 0 {
		next = []*korvelv1.HistoryReceipt{{}}
	}
	receipt = receipt.CloneVT() // It must not retain its frame.
	if isOfGroup {
		next = slices.Concat(next[:1], []*korvelv1.HistoryReceipt{receipt}, slices.DeleteFunc(next[1:], hasSameShard))
	} else {
		next[0] = receipt
	}
	h.receipts = next[:min(len(next), korvelv1.MaxHistoryReceipts)]
	if s.writer != nil {
		stored := &korvelv1.AuthenticateRequest{HistoryReceipts: h.receipts}
		s.writer.Enqueue([]store.Change{persist.EncodeChange(historyReceiptsKey, stored)})
	}
}
