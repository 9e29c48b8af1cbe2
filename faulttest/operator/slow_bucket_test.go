//go:build faulttest

package operator

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/archive/objectstore/miniotest"
)

// Each request to the bucket takes 2 s, and the account shard's leader restarts. In the control, a request takes 250 ms.
func TestFaultSlowBucketStopsAcknowledgementsAfterAFailover(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", miniotest.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", miniotest.SecretAccessKey)
	for name, slowDelay := range map[string]time.Duration{"trigger": 2 * time.Second, "control": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target, err := url.Parse(miniotest.Start(t).Endpoint)
			harness.RequireSuccess(t, "parse the endpoint", err)
			var delay atomic.Int64
			proxy := httputil.NewSingleHostReverseProxy(target)
			proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
			proxy.ModifyResponse = func(*http.Response) error { time.Sleep(time.Duration(delay.Load())); return nil }
			server := httptest.NewServer(proxy)
			t.Cleanup(server.Close)
			c := startCluster(t, clusterOptions{shardCount: 1, archiveURL: server.URL + "/" + miniotest.Bucket + "/prod"})
			c.prepareTheft("kofi")
			delay.Store(int64(slowDelay))
			leader := c.findLeader("account-0")
			c.signalNodes(syscall.SIGTERM, leader)
			c.startNodes(leader)
			if _, err := c.runAdmin("revoke", "kofi", "laptop", "--timeout", "65s"); err != nil {
				status, _ := c.runOperator("membership", "status")
				t.Errorf("the revocation is not acknowledged after 65 s:\n%s", status)
			}
		})
	}
}
