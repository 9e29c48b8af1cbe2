package network

import (
	"bytes"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestDelaysOverlapAndKeepTheOrder(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var received bytes.Buffer
		writer, start, segment := delayedWriter{destination: &received}, time.Now(), []byte("a")
		for _, delay := range []time.Duration{0, 3 * time.Second, time.Second, 0, 2 * time.Second} {
			requireSuccess(t, writer.writeSegment(segment, delay))
			segment[0]++
		}
		writer.flushSegments()
		if elapsed := time.Since(start); received.String() != "abcde" || elapsed != 3*time.Second {
			t.Errorf("received %q after %v, expected \"abcde\" after 3s", received.String(), elapsed)
		}
	})
}
