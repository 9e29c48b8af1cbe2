package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestFullIncomingLinkPacesOnlyTheRefusalsOfLargeUploads(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const uploadBytes, refusal = targetFrameBytes, korvelv1.Error_UNAVAILABLE
		var inputDelay atomic.Int64
		g := newBackend(t).startGateway(t, Config{MeasureInputDelay: func() time.Duration { return time.Duration(inputDelay.Load()) }})
		// The requests of a session that has not authenticated are refused.
		flooding, other := connectClient(t, g).newSession("mallory"), connectClient(t, g).newSession("ama")
		served := connectClient(t, g).openSession("kofi")
		checkDelay := func(description string, s *testSession, byteCount int, expected korvelv1.Error_Code, maxDelay time.Duration) {
			start := time.Now()
			s.expectCode(buildSend(testGroup, byteCount), expected)
			if delay := time.Since(start); delay > maxDelay {
				t.Errorf("%s took %v, expected at most %v", description, delay, maxDelay)
			}
		}
		checkDelay("a refusal on an idle link", flooding, uploadBytes, refusal, minRefusalPause/2)
		inputDelay.Store(int64(fullInputDelay))
		const pause = refusalPauseFactor * fullInputDelay
		start, lastID := time.Now(), uint64(0)
		for range maxHeldRefusals {
			lastID = flooding.sendRequest(buildSend(testGroup, uploadBytes))
		}
		checkDelay("a small refusal", other, 1, refusal, minRefusalPause/2)
		checkDelay("an accepted upload", served, uploadBytes, korvelv1.Error_UNSPECIFIED, minRefusalPause/2)
		checkDelay("the refusal of another connection", other, uploadBytes, refusal, 2*pause)
		flooding.expectResponseCode(lastID, refusal)
		if elapsed := time.Since(start); elapsed < (maxHeldRefusals-1)*pause {
			t.Errorf("%d refusals took %v, expected %v for each", maxHeldRefusals, elapsed, pause)
		}
	})
}
