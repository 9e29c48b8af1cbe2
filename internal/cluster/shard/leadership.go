package shard

import (
	"context"
	"time"
)

type predecessorEndKey struct{}

// WithPredecessorEnd returns a leader's context for which GetPredecessorEnd returns end.
func WithPredecessorEnd(ctx context.Context, end time.Time) context.Context {
	return context.WithValue(ctx, predecessorEndKey{}, end)
}

// GetPredecessorEnd returns a time after which no successful ReadBarrier of an earlier leader has started.
// ctx derives from Replica.LeaderContext. If it holds no such time, the result is the current time.
func GetPredecessorEnd(ctx context.Context) time.Time {
	if end, found := ctx.Value(predecessorEndKey{}).(time.Time); found {
		return end
	}
	return time.Now()
}
