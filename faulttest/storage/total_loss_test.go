//go:build faulttest

package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/archive/objectstore/miniotest"
)

const maxRecoveryLoss = 5 * time.Second

// useLossyBucket puts the archive in MinIO, behind a proxy that loses one reply in twenty, or refuses every request.
func (c *cluster) useLossyBucket() (setDown func(bool)) {
	target, err := url.Parse(miniotest.Start(c.t).Endpoint)
	harness.RequireSuccess(c.t, "parse the endpoint", err)
	var isDown atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(*http.Response) error {
		if rand.IntN(20) == 0 {
			return errors.New("the reply is lost")
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	c.t.Cleanup(server.Close)
	for id := range c.nodes {
		c.editConfig(id, fmt.Sprintf("directory = '%s'", c.buildPath("config/archive")),
			fmt.Sprintf("endpoint = %q\nbucket = %q\naccess_key_id = %q\nsecret_access_key = %q",
				server.URL, miniotest.Bucket, miniotest.AccessKeyID, miniotest.SecretAccessKey))
	}
	harness.RequireSuccess(c.t, "remove the directory", os.RemoveAll(c.buildPath("config/archive")))
	return isDown.Store
}

func (c *cluster) setDirectoryDown(isDown bool) {
	paths := map[bool]string{false: c.buildPath("config/archive"), true: c.buildPath("unmounted")}
	harness.RequireSuccess(c.t, "move the archive", os.Rename(paths[!isDown], paths[isDown]))
}

// truncateLastLogObjects damages the head of each group shard's backup in a directory.
func (c *cluster) truncateLastLogObjects() {
	directories, _ := filepath.Glob(c.buildPath("config/archive/objects/backup/*/group-*/log"))
	for _, directory := range directories {
		paths, _ := filepath.Glob(directory + "/*/*/[^.]*") // The newest sorts first.
		harness.RequireSuccess(c.t, "truncate an object", os.Truncate(paths[0], 50))
	}
}

// sentMessages are the acknowledged messages of one group.
type sentMessages struct {
	group device.GroupID
	texts []string
	times []time.Time
}

// sendUntilStopped ends at the first failure, so that no message has an unknown outcome but the last.
func (s *sentMessages) sendUntilStopped(sender *application, isStopped *atomic.Bool) {
	for index := 0; !isStopped.Load(); index++ {
		text := fmt.Sprint("message ", index)
		_, err := sender.sendMessage(callTimeout, s.group, text, 4000)
		if err == nil {
			s.texts, s.times = append(s.texts, text), append(s.times, time.Now())
		}
		if err == nil && index%50 == 0 {
			_, err = sender.UpdateLeaf(sender.createContext(), s.group)
		}
		if err != nil && !isStopped.Load() {
			sender.t.Errorf("%s: %v", text, err)
			return
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// TestHeldLossOfEveryMachine checks P7 and P9. Under load, each node is killed once and the archive has an outage that
// outlasts the nodes' logs. All nodes are then lost just after a revocation. One recovery must keep that, and give an
// offline reader every message but those of the last seconds, from the segments of the lost cluster.
func TestHeldLossOfEveryMachine(t *testing.T) {
	for name, isBucket := range map[string]bool{"directory with truncated objects": false, "bucket with lost replies": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{
				accountShards: 2, groupShards: 2, storageKeys: "segment_age = \"2s\"\nlog_retention_bytes = 131072",
			})
			setArchiveDown := c.setDirectoryDown
			if isBucket {
				setArchiveDown = c.useLossyBucket()
			}
			c.startNodes()
			sender, reader, phone := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("kofi")
			laptop, logs := phone.linkDevice("laptop"), make([]sentMessages, 6)
			laptopID, stolenGroup := laptop.ID(), phone.createGroup()
			harness.RequireSuccess(t, "sync the laptop", laptop.Sync(laptop.createContext()))
			laptop.closeDevice()
			for index := range logs {
				logs[index].group = sender.createGroup(reader)
			}
			reader.closeDevice()
			var senders sync.WaitGroup
			var isStopped atomic.Bool
			defer senders.Wait()
			defer isStopped.Store(true)
			for index := range logs {
				senders.Go(func() { logs[index].sendUntilStopped(sender, &isStopped) })
			}

			for id := range c.nodes {
				c.stopNode(id, syscall.SIGKILL)
				time.Sleep(time.Second)
				c.startNode(id)
				harness.RequireSuccess(t, "wait for the node", c.waitUntilHealthy(time.Minute))
			}
			setArchiveDown(true)
			time.Sleep(12 * time.Second)
			if c.getStatus().Healthy {
				t.Error("the cluster is healthy without its archive")
			}
			setArchiveDown(false)
			harness.RequireSuccess(t, "wait for the backup", c.waitUntilHealthy(time.Minute))
			time.Sleep(maxRecoveryLoss + 2*time.Second)
			phone.revokeUntilDone(laptopID)
			isStopped.Store(true)
			lossTime := time.Now()
			for id := range c.nodes {
				c.signalNode(id, syscall.SIGKILL)
			}
			_ = sender.Close() // It must not repeat its last messages.
			senders.Wait()
			for id := range c.nodes {
				c.stopNode(id, syscall.SIGKILL)
				harness.RequireSuccess(t, "erase a machine", errors.Join(os.RemoveAll(c.buildPath("disk-%d", id)), os.RemoveAll(c.buildPath("runtime/%d", id))))
			}
			if !isBucket {
				c.truncateLastLogObjects()
			}
			for id := range c.nodes {
				c.startNode(id)
			}
			t.Log(c.runRequiredOperator("recover"))
			harness.RequireSuccess(t, "wait for the recovered cluster", c.waitUntilHealthy(time.Minute))

			sender.closeDevice()
			sender.openDevice()
			reader.openDevice()
			for _, sent := range logs {
				reader.checkRecoveredMessages(sent, lossTime, sender.sendMessages(sent.group, "recovered", 1, 0)[0])
			}
			laptop.openDevice()
			if _, err := laptop.sendMessage(callTimeout, stolenGroup, "stolen", 0); !errors.Is(err, device.ErrRevoked) {
				t.Errorf("the laptop's send returned %v, expected ErrRevoked", err)
			}
		})
	}
}

// checkRecoveredMessages expects a prefix of sent, a gap for the rest, and then lastText.
func (a *application) checkRecoveredMessages(sent sentMessages, lossTime time.Time, lastText string) {
	var received []string
	harness.RequireSuccess(a.t, "wait for the message after the recovery", retryCall(time.Minute, func() error {
		if received = a.listMessages(sent.group); !slices.Contains(received, lastText) {
			return errors.New(a.describeEvents(sent.group))
		}
		return nil
	}))
	count := min(len(received)-1, len(sent.texts))
	if len(received) > len(sent.texts)+2 || !slices.Equal(received[:count], sent.texts[:count]) {
		a.t.Fatalf("the messages are no prefix of the %d acknowledged ones: %s", len(sent.texts), a.describeEvents(sent.group))
	} else if count == len(sent.texts) {
		return
	}
	loss := lossTime.Sub(sent.times[count])
	a.t.Logf("%d of %d messages are lost, from the last %v", len(sent.texts)-count, len(sent.texts), loss.Round(time.Millisecond))
	if loss > maxRecoveryLoss || len(a.listEvents(sent.group, device.EventGap)) == 0 {
		a.t.Errorf("expected a loss of at most %v, and a gap: %s", maxRecoveryLoss, a.describeEvents(sent.group))
	}
}
