//go:build !linux

package priority

func reniceOtherThreads(int) error { return nil }
