package flowcontrol

import (
	"math"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	// The rate falls by the factor e when the lag rises by lagScale, and as much again when it stays that far
	// above its target for integralTime.
	lagScale     = time.Second
	integralTime = 2 * time.Second
	// A single large fan-out causes a lag that says nothing about the rate, so a longer one counts as maxLag.
	maxLag = 2 * time.Second
	// Below idleLag the links are about to be idle. The rate then also grows by idleGrowth in each interval, and
	// after maxIdleCount intervals the limit ends.
	idleLag      = 20 * time.Millisecond
	idleGrowth   = 1.1
	maxIdleCount = int(2 * time.Second / controlInterval)
	// rateStep, in each interval, makes the rates of the gateways converge.
	rateStep = 0.2
	// The limit is at most maxRateFactor times the rate at which requests have recently started.
	maxRateFactor = 3
)

// recordRate limits the rate at which a gateway starts the requests that append records, so that the push lag stays
// at its target. A window cannot: one request in flight for each shard may exceed what the links deliver.
// It does no I/O. The zero value is unlimited.
type recordRate struct {
	// limit is 0 without a limit. Both rates are in requests a second.
	limit, startRate float64
	previousLag      time.Duration
	idleCount        int
	sessionCount     int64
}

// setSessionCount keeps the rate of each session. All gateways follow the same lag, so one that gains the clients of
// others would keep its low limit for as long as the overload lasts.
func (r *recordRate) setSessionCount(count int64) {
	if count = max(count, 1); r.sessionCount > 0 {
		factor := float64(count) / float64(r.sessionCount)
		r.limit, r.startRate = r.limit*factor, r.startRate*factor
	}
	r.sessionCount = count
}

// adjustLimit is called after each controlInterval, in which startCount requests have started.
func (r *recordRate) adjustLimit(lag time.Duration, startCount int64) {
	const smoothingFactor = 0.2
	lag = min(lag, maxLag)
	r.startRate += (float64(startCount)/controlInterval.Seconds() - r.startRate) * smoothingFactor
	r.idleCount++
	if lag >= idleLag {
		r.idleCount = 0
	}
	if r.idleCount > maxIdleCount || r.limit == 0 && lag <= traffic.TargetPushLag {
		r.limit = 0
		return
	}
	if r.limit == 0 {
		r.limit, r.previousLag = r.startRate, traffic.TargetPushLag
	}
	excess := lag - r.previousLag + (lag-traffic.TargetPushLag)/(integralTime/controlInterval)
	factor := math.Exp(-float64(excess) / float64(lagScale))
	if r.idleCount > 0 {
		factor *= idleGrowth
	}
	r.limit, r.previousLag = min(r.limit*factor, maxRateFactor*r.startRate+1/controlInterval.Seconds())+rateStep, lag
}
