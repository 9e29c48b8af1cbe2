//go:build linux && !race

package limitstest

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const providerRequestsPerSecond, providerRequestBurst = 5, 20

// checkProviderRate checks the number of requests that have reached the sign-in provider since start.
func (l *limitTest) checkProviderRate(requestCount int64, start time.Time) {
	l.Helper()
	if allowedCount := providerRequestBurst + providerRequestsPerSecond*time.Since(start).Seconds(); requestCount == 0 || float64(requestCount) > allowedCount {
		l.Errorf("the provider got %d requests, expected 1 to %.0f", requestCount, allowedCount)
	}
}

func TestKeyRequestsToProvider(t *testing.T) {
	const tokenCount = 2 * providerRequestBurst
	t.Parallel()
	l := startLimitTest(t)
	token := requireValue(l.Cluster.SignIn(heavyUser)(l.ctx, "nonce"))
	signIn := &korvelv1.SignIn{IdToken: token[:strings.LastIndex(token, ".")] + ".AAAA", Salt: make([]byte, 16)}
	start := time.Now()
	// The node downloads the keys before it refuses a signature. Concurrent tokens would share a download.
	for range tokenCount {
		l.checkRefusal(l.callService(wrapBody(&korvelv1.EnrolRequest{SignIn: signIn})), korvelv1.Error_PERMISSION_DENIED, "signature")
	}
	l.checkProviderRate(tokenCount, start)
}

func TestTokenRequestsToProvider(t *testing.T) {
	t.Parallel()
	l := startLimitTest(t)
	var forwardedCount atomic.Int64
	start := time.Now()
	l.runConcurrently(500, func(int) error {
		_, reply := l.postToConsole("FinishSignIn", "", `{"authorization": {"State": "s"}, "url": "/?state=s&code=unknown"}`)
		if strings.Contains(reply, "unknown code") {
			forwardedCount.Add(1)
		}
		return nil
	})
	l.checkProviderRate(forwardedCount.Load(), start)
	l.enrolUser("newcomer")
}
