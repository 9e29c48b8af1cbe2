//go:build faulttest

package web_test

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/device"
)

// TestFaultLoneBrowserRefreshesTooSlowly covers P3 with a hundredth of 3,000 groups, and of the 60 s. No other member is
// online, so the browser encrypts a path secret for each leaf of each blank tree.
func TestFaultLoneBrowserRefreshesTooSlowly(t *testing.T) {
	const groupCount, colleagueCount, maxDuration = 30, 100, 600 * time.Millisecond
	p := startChromiumPage(t)
	colleagues := make([]string, colleagueCount)
	for index := range colleagues {
		colleagues[index] = fmt.Sprint("colleague-", index)
		requireValue(0, p.enrolDevice(colleagues[index], func(config *device.Config) { config.KeyPackageCount = -1 }).Close())
	}
	var group device.GroupID
	for range groupCount {
		group = p.createGroup(colleagues...)
	}
	p.approveLink(p.beginLink())
	requireValue(p.laptop.Send(p.ctx, group, []byte("linked")))
	p.EvaluateScript(fmt.Sprintf(`(s => (s.value = %q, s.onchange()))(document.querySelector("#groups"))`, group))
	p.WaitForText("#messages", "abena: linked")

	duration := p.revokeLaptop(groupCount)
	t.Logf("the refresh took %v", duration)
	if duration > maxDuration {
		t.Errorf("the refresh took %v, expected at most %v", duration, maxDuration)
	}
}
