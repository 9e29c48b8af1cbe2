//go:build faulttest

package accountservice

import "testing"

func TestFaultOutageLeavesTwoHoldersOfAName(t *testing.T) {
	t.Run("control", func(t *testing.T) { testRenameInOutage(t, claimNameTimeout/2) })
	t.Run("long outage", func(t *testing.T) { testRenameInOutage(t, 2*claimNameTimeout) })
}
