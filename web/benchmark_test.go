//go:build browsertest

package web_test

import (
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device"
)

// BenchmarkRevocation links Chromium to a user with 3,000 groups of two, and revokes the laptop from it.
// Run it with -benchtime 1x. Chromium reports only tasks over 50 ms, so longest-task-ms is 0 without one.
func BenchmarkRevocation(b *testing.B) {
	b.Run("colleague_online", func(b *testing.B) { measureRevocation(b, true) })
	b.Run("colleague_offline", func(b *testing.B) { measureRevocation(b, false) })
}

func measureRevocation(b *testing.B, isColleagueOnline bool) {
	const groupCount = 3000
	p := startChromiumPage(b)
	var creators errgroup.Group
	creators.SetLimit(16)
	for range groupCount {
		creators.Go(func() error { return p.colleague.SyncGroup(p.ctx, p.createGroup("kwame")) })
	}
	requireValue(0, creators.Wait())
	code := p.beginLink()
	p.EvaluateScript(`(window.longestTaskMs = 0, new PerformanceObserver(list => {
		longestTaskMs = Math.max(longestTaskMs, ...list.getEntries().map(task => task.duration));
	}).observe({ type: "longtask" }))`)
	start := time.Now()
	p.approveLink(code)
	b.ReportMetric(time.Since(start).Seconds(), "link-s")
	if !isColleagueOnline {
		p.colleague.Disconnect()
	}
	b.ReportMetric(p.revokeLaptop(groupCount).Seconds(), "done-s")

	p.colleague.Connect()
	start = time.Now()
	p.submitForm("#send", "text")
	for requireValue(p.colleague.Receive(p.ctx)).Kind != device.EventMessage {
	}
	b.ReportMetric(time.Since(start).Seconds(), "next-message-s")
	b.ReportMetric(requireValue(strconv.ParseFloat(p.EvaluateScript("longestTaskMs"), 64)), "longest-task-ms")
}
