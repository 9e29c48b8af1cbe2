package fanout

import (
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldGroupReceipt   = wirefield.FindNumber(&korvelv1.GroupUpdate{}, "log_receipt")
	fieldAccountReceipt = wirefield.FindNumber(&korvelv1.AccountUpdate{}, "log_receipt")
)

// awaitsCheck reports whether s must get no record of the group id from this gateway yet.
func (s *Subscriber) awaitsCheck(id GroupID) bool {
	return !s.Gate.IsOpen() && s.Gate.FindUnchecked(servicepb.LocateGroup(s.queue.hub.layout, id[:])) != nil
}

// appendGroupReceipt appends the receipt that covers pushed to suffix, which names the recipients. A Drain does not repeat
// a receipt for the connection's only session.
func (q *Queue) appendGroupReceipt(suffix []byte, pushed *update) []byte {
	if !q.needsReceipt {
		return suffix
	}
	receipt := q.hub.config.Receipts.GetLatest(servicepb.LocateGroup(q.hub.layout, pushed.id[:]))
	if receipt == nil || receipt == q.lastReceipt && q.subscriberCount.Load() == 1 {
		return suffix
	}
	q.lastReceipt = receipt
	return wirefield.AppendMessage(suffix, fieldGroupReceipt, receipt.Encoded, nil)
}

// buildAccountSuffix returns the fields that complete an account update for s.
func (s *Subscriber) buildAccountSuffix() []byte {
	suffix, h := wirefield.AppendVarint(nil, fieldAccountSessionIDs, uint64(s.SessionID)), s.queue.hub
	if receipt := h.config.Receipts.GetLatest(servicepb.LocateAccount(h.layout, s.User)); receipt != nil && s.AcceptsReceipts {
		return wirefield.AppendMessage(suffix, fieldAccountReceipt, receipt.Encoded, nil)
	}
	return suffix
}
