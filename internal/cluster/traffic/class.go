// Package traffic has the classes and deadlines of requests, and the means to bound what is in flight:
// Window is the one control law, and Link applies it to a network bottleneck. Package flowcontrol
// states the model that they are part of.
package traffic

import "context"

// Class orders traffic by urgency. Between nodes each class has its own sockets.
type Class uint8

// The classes. Interactive is the zero value.
const (
	// Interactive is messages, commits and the reads that users wait for.
	Interactive Class = iota
	// Control is Raft heartbeats and votes, leases and probes.
	Control
	// Revocation is what a revocation waits for, including a reporter's authentication.
	Revocation
	// Bulk is catch-up, lazy commits and snapshots.
	Bulk
	// ClassCount is the number of classes.
	ClassCount
)

// String returns the label of c in metrics and traces.
func (c Class) String() string {
	return [ClassCount]string{"interactive", "control", "revocation", "bulk"}[c]
}

type classKey struct{}

// WithClass returns a context whose calls between nodes, and their replies, have class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class of the calls of ctx.
func GetClass(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}

type largeRepliesKey struct{}

// WithLargeReplies returns a context whose Interactive calls to shards use sockets of their own, so that on a
// full link their replies do not delay the acknowledgements of messages.
func WithLargeReplies(ctx context.Context) context.Context {
	return context.WithValue(ctx, largeRepliesKey{}, true)
}

// HasLargeReplies reports whether ctx is derived from WithLargeReplies.
func HasLargeReplies(ctx context.Context) bool { return ctx.Value(largeRepliesKey{}) != nil }
