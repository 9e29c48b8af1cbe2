package demo

import (
	"fmt"
	"io"
	"strings"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const barWidth = 30

// progressBar shows a revocation's status: on a terminal in one line, otherwise in a line for each
// fifth of the groups.
type progressBar struct {
	output     io.Writer
	isTerminal bool
	start      time.Time
	nextWidth  int
	// sealTime is the time from start until the first sealed status.
	sealTime time.Duration
}

func (b *progressBar) drawStatus(status *korvelv1.RevocationStatus) {
	if status.Sealed && b.sealTime == 0 {
		b.sealTime = time.Since(b.start)
	}
	doneCount := int(status.RefreshedCount + status.EvictedCount)
	width := barWidth * doneCount / max(doneCount+int(status.PendingCount), 1)
	if !b.isTerminal && !status.Done && width < b.nextWidth {
		return
	}
	b.nextWidth = width + barWidth/5
	state, lineEnd := "recorded", "\n"
	switch {
	case status.Done:
		state = "done"
	case status.Enforced:
		state = "sealed"
	}
	if b.isTerminal && !status.Done {
		lineEnd = "\r"
	}
	fmt.Fprintf(b.output, "[%-*s] %5d done %5d pending %6d ms  %-10s%s", barWidth, strings.Repeat("#", width),
		doneCount, status.PendingCount, time.Since(b.start).Milliseconds(), state, lineEnd)
}
