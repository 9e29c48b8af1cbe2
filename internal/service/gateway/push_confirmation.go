package gateway

import (
	"encoding/json"
	"maps"
	"slices"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An account wakes no device that has a session. It asks the session's gateway to confirm that the pushes arrive.
// If the session ends first, the gateway reports the messages again. See journal/bugs/no-wake-for-unconfirmed-push.md.

// pushConfirmations is guarded by its outbox's mutex.
type pushConfirmations struct {
	// offsets holds, for each session that has to confirm, the offset of its probe, or 0 until that is sent.
	offsets    map[*clientSession]int64
	needsProbe bool
}

// RequestConfirmation implements fanout.Session. It ignores a client that acknowledges no probes.
func (s *clientSession) RequestConfirmation() {
	o := &s.connection.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if s.IsEnded() {
		go s.reportMessages()
		return
	} else if !o.window.isEnabled {
		return
	}
	if o.confirmations.offsets == nil {
		o.confirmations.offsets = map[*clientSession]int64{}
	}
	o.confirmations.offsets[s], o.confirmations.needsProbe = 0, true
	if !o.heartbeat.isBackground { // Otherwise the probe goes with the next batch or heartbeat.
		o.startWriter()
	}
}

// appendConfirmationProbe adds a probe to frame, which may be nil, once no output waits behind it.
func (o *outbox) appendConfirmationProbe(frame []byte) []byte {
	c := &o.confirmations
	if !c.needsProbe || o.isClosed || len(o.frame)+len(o.fullFrames) > 0 || !o.window.hasSpace() ||
		slices.ContainsFunc(o.credits[:], func(credit pushCredit) bool { return credit.isRequested }) {
		return frame
	}
	o.window.sentOffset++ // The acknowledgement of an earlier probe must not count.
	for s, offset := range c.offsets {
		if offset == 0 {
			c.offsets[s] = o.window.sentOffset
		}
	}
	c.needsProbe = false
	return wirefield.AppendVarint(frame, fieldProbeOffset, uint64(o.window.sentOffset))
}

// acknowledgeOffset confirms no session that its client has closed or moved, because the client discards those pushes.
func (c *pushConfirmations) acknowledgeOffset(acknowledged uint64) {
	maps.DeleteFunc(c.offsets, func(s *clientSession, offset int64) bool {
		return offset != 0 && uint64(offset) <= acknowledged && !s.IsEnded() && !s.subscriber.IsClosed()
	})
}

// reportUnconfirmedPushes is called when s has ended.
func (s *clientSession) reportUnconfirmedPushes() {
	o := &s.connection.outbox
	o.mutex.Lock()
	_, isUnconfirmed := o.confirmations.offsets[s]
	delete(o.confirmations.offsets, s)
	o.mutex.Unlock()
	if isUnconfirmed {
		s.reportMessages()
	}
}

// reportUnprocessedPushes follows r, a close_session request. s may be nil.
func (s *clientSession) reportUnprocessedPushes(r request) {
	var body korvelv1.CloseSessionRequest
	if s != nil && s.IsActive() && body.UnmarshalVT(r.body) == nil && body.HasUnprocessedPushes {
		s.reportMessages()
	}
}

func (s *clientSession) reportMessages() {
	g := s.connection.gateway
	payload, _ := json.Marshal([]string{s.User})
	g.router.CallAsync(g.ctx, s.GetAccountShard(), servicepb.MethodReportMessages, payload, func([]byte, error) {})
}
