package shard

import (
	"context"
	"sync/atomic"
)

type repetitionKey struct{}

// WithRepetitionFlag returns a context for one Router call. isRepeated is set before the call's reply if an earlier
// transmission may have been applied. The Router cannot see a refusal inside a reply, so the caller must qualify it.
func WithRepetitionFlag(ctx context.Context, isRepeated *atomic.Bool) context.Context {
	return context.WithValue(ctx, repetitionKey{}, isRepeated)
}

// ReportRepetition sets the flag of ctx, if it has one.
func ReportRepetition(ctx context.Context) {
	if isRepeated, hasFlag := ctx.Value(repetitionKey{}).(*atomic.Bool); hasFlag {
		isRepeated.Store(true)
	}
}
