//go:build !linux && !js

package store

// lockInode does nothing, because a lock of the whole file would conflict with SQLite's own on this system.
func lockInode(string) (release func() error, _ error) { return func() error { return nil }, nil }
