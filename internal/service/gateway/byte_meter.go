package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// chargeThresholdBytes is the amount that a device stores for each call to its account.
	chargeThresholdBytes = 1 << 20
	// maxUnchargedBytes is what a device may store through one gateway beyond its user's quota.
	maxUnchargedBytes = 2 * chargeThresholdBytes
	// dailyFreeBytes is what a device may store uncharged during revocations. Refreshing 32,768 groups takes about 200 MB.
	dailyFreeBytes   = 512 << 20
	chargeRetryDelay = 2 * time.Second
	maxByteMeters    = 1 << 16
	// depositChargeDivisor reduces the charge for the part of a deposit whose size the service dictates. It is also
	// the factor by which deposits let a user exceed the quota. See journal/quotas.md.
	depositChargeDivisor = 32
	// fenceChargeBytes is the charge for the log entry and the row that make a refusal final.
	fenceChargeBytes = 1 << 10
)

var (
	fieldErrorCode      = wirefield.FindNumber(&korvelv1.Error{}, "code")
	fieldCommitIsRejoin = wirefield.FindNumber(&korvelv1.CommitResponse{}, "is_rejoin")
)

// chargeBytes takes the shard's encoded Response to c. A rejoin is free, because a thief may have spent the quota.
func (c *forwardedCall) chargeBytes(response []byte) {
	meter, g := c.session.getMeter(), c.session.connection.gateway
	isRejoin := findEncodedField(findEncodedField(response, fieldResponseCommit).bytes, fieldCommitIsRejoin).varint != 0
	switch {
	case isRejoin && meter.takeFreeBytes(c.storedBytes):
	case c.isServed:
		meter.addBytes(g, c.storedBytes)
	case mayHaveStoredFence(c.kind, response):
		meter.addBytes(g, fenceChargeBytes)
	}
}

// mayHaveStoredFence takes the encoded Response with which a shard has refused a request of kind.
func mayHaveStoredFence(kind *requestKind, response []byte) bool {
	code := korvelv1.Error_Code(findEncodedField(findEncodedField(response, fieldResponseError).bytes, fieldErrorCode).varint)
	return (kind.name == "commit" || kind.name == "create_group") && !code.IsRetryable()
}

var fieldDepositMessageKeys = wirefield.FindNumber(&korvelv1.DepositEscrowRequest{}, "message_keys")

// computeChargedBytes returns the amount by which r counts towards the byte quota.
func computeChargedBytes(r request) int {
	if r.kind.name != "deposit_escrow" {
		return len(r.encoded)
	}
	keyBytes := len(findEncodedField(r.body, fieldDepositMessageKeys).bytes)
	return keyBytes + (len(r.encoded)-keyBytes)/depositChargeDivisor
}

var errByteQuota = &korvelv1.Error{
	Code: korvelv1.Error_OVERLOADED, RetryAfterMs: uint32(chargeRetryDelay.Milliseconds()),
	Message: "the user has exceeded the daily quota of bytes sent", IsByteQuota: true,
}

type meterKey struct{ user, deviceKey string }

// byteMeter counts the bytes that one device has stored and its account has not charged yet. It outlives
// the device's sessions. The excess of a stolen device thus never delays its siblings.
type byteMeter struct {
	meterKey
	unchargedBytes atomic.Int64
	freeBytes      *rate.Limiter
	// isExhausted means that the latest charge exceeded the quota.
	isExhausted, isCharging atomic.Bool
}

func (s *clientSession) getMeter() *byteMeter {
	meter := s.meter.Load()
	if meter == nil {
		meter = &byteMeter{meterKey: meterKey{s.User, string(s.DeviceKey)}}
		meter.freeBytes = rate.NewLimiter(rate.Every(24*time.Hour/dailyFreeBytes), dailyFreeBytes)
		if previous, found, _ := s.connection.gateway.meters.PeekOrAdd(meter.meterKey, meter); found {
			meter = previous
		}
		s.meter.Store(meter)
	}
	return meter
}

func (m *byteMeter) takeFreeBytes(byteCount int) bool {
	return m.freeBytes.AllowN(time.Now(), byteCount)
}

func (m *byteMeter) checkQuota() *korvelv1.Error {
	if m.isExhausted.Load() && m.unchargedBytes.Load() > maxUnchargedBytes {
		return errByteQuota
	}
	return nil
}

func (m *byteMeter) addBytes(g *Gateway, byteCount int) {
	if m.unchargedBytes.Add(int64(byteCount)) >= chargeThresholdBytes && m.isCharging.CompareAndSwap(false, true) {
		go m.chargeAccount(g)
	}
}

func (m *byteMeter) chargeAccount(g *Gateway) {
	defer m.isCharging.Store(false)
	for m.unchargedBytes.Load() >= chargeThresholdBytes {
		request := &servicepb.ChargeRequest{
			User: m.user, DeviceKey: []byte(m.deviceKey), ByteCount: uint64(m.unchargedBytes.Load()),
		}
		response, err := servicepb.Charge.Call(g.ctx, g.router, servicepb.LocateAccount(g.layout, m.user), request)
		if response.GetError() != nil { // The device is revoked.
			return
		} else if err == nil {
			m.unchargedBytes.Add(-int64(response.ChargedByteCount))
			m.isExhausted.Store(response.ChargedByteCount < request.ByteCount)
		}
		if (err != nil || m.isExhausted.Load()) && !shard.SleepContext(g.ctx, chargeRetryDelay) {
			return
		}
	}
}
