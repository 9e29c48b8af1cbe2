package traffic

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// preemption is the time in which ordinary work yields one saturated resource to revocations. The zero value
// is ready for use. It is safe for concurrent use.
type preemption struct {
	endTime atomic.Int64
	mutex   sync.Mutex
	// refillTime is when the whole preemptionBudget is available again.
	refillTime time.Duration
}

func (p *preemption) isActive() bool { return ReadClock() < time.Duration(p.endTime.Load()) }

// extendBy keeps p active for duration from now, if the budget permits.
func (p *preemption) extendBy(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := ReadClock()
	extension := now + duration - max(now, time.Duration(p.endTime.Load()))
	refillTime := max(now, p.refillTime) + extension*preemptionShareDivisor
	if extension > 0 && refillTime-now <= preemptionBudget*preemptionShareDivisor {
		p.refillTime = refillTime
		p.endTime.Store(int64(now + duration))
	}
}

type preemptionKey struct{}

// WithPreemption returns a context whose calls to shards make ordinary work yield saturated processors and links.
func WithPreemption(ctx context.Context) context.Context {
	return context.WithValue(ctx, preemptionKey{}, true)
}

// IsPreemptive reports whether ctx is derived from WithPreemption.
func IsPreemptive(ctx context.Context) bool { return ctx.Value(preemptionKey{}) != nil }
