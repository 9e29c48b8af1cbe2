//go:build faulttest

package operator

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/archive/objectstore/miniotest"
)

// bucket is the archive in MinIO, behind a proxy.
type bucket struct {
	*miniotest.Server
	t       *testing.T
	objects *objectstore.S3
	// While losesReplies is set, the proxy closes the connection after every second successful write.
	losesReplies atomic.Bool
	writeCount   atomic.Int64
	// While isDown is set, the proxy closes each connection. Otherwise, while isSilent is set, it answers no request.
	isDown, isSilent atomic.Bool
}

func startClusterWithBucket(t *testing.T, extraConfig string) (*cluster, *bucket) {
	b := &bucket{Server: miniotest.Start(t), t: t}
	t.Setenv("AWS_ACCESS_KEY_ID", miniotest.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", miniotest.SecretAccessKey)
	target, err := url.Parse(b.Endpoint)
	harness.RequireSuccess(t, "parse the endpoint", err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(response *http.Response) error {
		isWrite := response.Request.Method == http.MethodPut && response.StatusCode == http.StatusOK
		if isWrite && b.losesReplies.Load() && b.writeCount.Add(1)%2 == 0 {
			return errors.New("the test drops the reply")
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if b.isDown.Load() {
			panic(http.ErrAbortHandler)
		} else if b.isSilent.Load() {
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			<-request.Context().Done()
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	b.objects, err = objectstore.NewS3(objectstore.S3Config{
		Endpoint: b.Endpoint, Bucket: miniotest.Bucket, Prefix: "prod", AccessKeyID: miniotest.AccessKeyID, SecretAccessKey: miniotest.SecretAccessKey,
	})
	harness.RequireSuccess(t, "open the bucket", err)
	archiveURL := server.URL + "/" + miniotest.Bucket + "/prod"
	return startCluster(t, clusterOptions{shardCount: 1, archiveURL: archiveURL, extraConfig: extraConfig}), b
}

// damageHead returns the key of the account shard's last chunk.
func (b *bucket) damageHead(damage func([]byte) []byte) string {
	ctx := b.t.Context()
	keys, err := b.objects.List(ctx, "", "", objectstore.MaxListedKeys)
	harness.RequireSuccess(b.t, "list the bucket", err)
	key := keys[slices.IndexFunc(keys, func(key string) bool { return strings.Index(key, "/account-0/") == 16 })]
	data, err := b.objects.Get(ctx, key)
	harness.RequireSuccess(b.t, "read the head", errors.Join(err, b.objects.Delete(ctx, key)))
	harness.RequireSuccess(b.t, "damage the head", b.objects.PutIfAbsent(ctx, key, damage(data)))
	return key
}

// P7, P9. Each fault of the bucket is followed by a revocation and a message. All machines are then lost.
func TestFaultBucketFaultsLoseNothing(t *testing.T) {
	c, b := startClusterWithBucket(t, "")
	ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	group, texts := ama.createGroup("bob"), []string{"first"}
	bob.expectMessage(group, ama.sendMessages(group, texts...)[0])
	bob.closeDevice()
	thefts := []theft{c.prepareTheft("kofi"), c.prepareTheft("esi"), c.prepareTheft("yaw"), c.prepareTheft("abena")}

	b.losesReplies.Store(true)
	thefts[0].revokeLaptop()
	texts = append(texts, ama.sendMessages(group, "with lost replies")...)
	c.waitForBackup()
	if b.losesReplies.Store(false); b.writeCount.Load() < 4 {
		t.Fatalf("the proxy has seen %d writes, expected at least 4", b.writeCount.Load())
	}

	b.SetQuota(t, 1)
	if output, err := c.runAdmin("revoke", "esi", "laptop", "--timeout", "3s"); err == nil {
		t.Fatalf("a revocation is acknowledged with a full bucket: %s", output)
	}
	texts = append(texts, ama.sendMessages(group, "with a full bucket")...)
	c.waitForStatusText("quota")
	b.SetQuota(t, 0)
	c.requireAdmin("revoke", "esi", "laptop")

	for index, damage := range []func([]byte) []byte{
		func(data []byte) []byte { return data[:len(data)/2] },
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	} {
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		key := b.damageHead(damage)
		c.startNodes(c.listNodes()...)
		c.waitForStatusText(key)
		texts = append(texts, ama.sendMessages(group, "with a damaged "+key)...)
		harness.RequireSuccess(t, "delete the named object", b.objects.Delete(t.Context(), key))
		thefts[2+index].revokeLaptop()
	}

	c.waitUntilHealthy()
	c.waitForBackup()
	c.startOnNewMachines("standby")
	t.Log(c.recoverShards())
	bob.openDevice().expectMessages(group, texts...)
	for _, s := range thefts {
		s.laptop.expectLockout(s.colleague, s.group)
	}
}
