//go:build faulttest

package operator

import (
	"os"
	"testing"

	"korvel.example/korvel/internal/cluster/archive/objectstore/miniotest"
)

// TestHeldUpgradeToABucket checks P9 with the archive in MinIO.
func TestHeldUpgradeToABucket(t *testing.T) {
	server := miniotest.Start(t)
	t.Setenv("AWS_ACCESS_KEY_ID", miniotest.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", miniotest.SecretAccessKey)
	c, previous, group := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{shardCount: 8})
	c.stopAllNodes()
	c.snapshotVolumes("snapshot")
	c.binary = os.Getenv("KORVEL_BINARY")
	c.requireCommand("cluster", "upgrade", c.buildPath("config"), "--required-acr", "any", "--archive", server.Endpoint+"/"+miniotest.Bucket+"/prod/")
	c.deleteRuntimeDirectories(c.listNodes()...)
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	previous.requireDevice("kofi-phone", "revoke", "laptop")
	c.bootSnapshot("snapshot")
	if output, isFenced := c.waitUntilHealthyOrFenced(); !isFenced {
		t.Fatalf("no shard is fenced:\n%s", output)
	}
	c.requireOperator("recover")
	if _, err := previous.runDevice("kofi-laptop", "send", group, "stolen"); err == nil {
		t.Error("send of the revoked laptop succeeded")
	}
	c.expectConversation(group)
	t.Log(c.findLogLines(`"level":"(WARN|ERROR)".*archiv.*`))
}
