package session

import (
	"bytes"
	"strconv"
	"sync"

	"korvel.example/korvel/device/store"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const logReceiptPrefix = "receipt/"

// logReceipts has the latest log receipt of each shard. The device presents them at each authentication, so it gets no
// record from a log that has lost what it has seen (P7). A receipt is queued for the store before the records that it covers.
type logReceipts struct {
	mutex   sync.Mutex
	byShard map[uint32]*logReceipt
}

type logReceipt struct {
	storeKey string
	index    uint64
	// encoded is replaced, never modified.
	encoded []byte
}

func (r *logReceipts) load(source store.Store) error {
	return source.Scan(logReceiptPrefix, func(_ string, value []byte) error {
		r.replaceReceipt(value)
		return nil
	})
}

// replaceReceipt returns nil unless encoded is later than the receipt of its shard. The caller holds the mutex.
func (r *logReceipts) replaceReceipt(encoded []byte) *logReceipt {
	receipt, isValid := korvelv1.ParseLogReceipt(encoded)
	kept := r.byShard[receipt.ShardKey]
	switch {
	case !isValid || kept != nil && kept.index >= receipt.Index || kept == nil && len(r.byShard) == korvelv1.MaxLogReceipts:
		return nil
	case kept == nil:
		if r.byShard == nil {
			r.byShard = map[uint32]*logReceipt{}
		}
		kept = &logReceipt{storeKey: logReceiptPrefix + strconv.FormatUint(uint64(receipt.ShardKey), 10)}
		r.byShard[receipt.ShardKey] = kept
	}
	kept.index, kept.encoded = receipt.Index, bytes.Clone(encoded) // It must not retain its frame.
	return kept
}

func (r *logReceipts) listReceipts() (receipts [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, kept := range r.byShard {
		receipts = append(receipts, kept.encoded)
	}
	return receipts
}

func (s *Session) keepLogReceipt(encoded []byte) {
	r := &s.history.log
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if kept := r.replaceReceipt(encoded); kept != nil && s.writer != nil {
		s.writer.Enqueue([]store.Change{{Key: kept.storeKey, Value: kept.encoded}})
	}
}
