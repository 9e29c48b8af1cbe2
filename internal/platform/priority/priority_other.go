//go:build !linux

package priority

import "time"

func verifyPrivilege() error { return nil }

func reniceOtherThreads(int, int) error { return nil }

func setTimerSlack(time.Duration) {}
