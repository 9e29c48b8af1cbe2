// Package concurrency has the engine's synchronisation primitives, whose waits end with a context.
package concurrency
