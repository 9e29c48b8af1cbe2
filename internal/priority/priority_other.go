//go:build !linux

package priority

func verifyPrivilege() error { return nil }

func reniceOtherThreads(int, int) error { return nil }
