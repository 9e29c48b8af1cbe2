//go:build faulttest

package robustness

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildInvalidCommit returns a well-formed commit request whose sender is outside the tree.
func buildInvalidCommit(group device.GroupID, epoch uint64, content *mls.Commit, signature []byte) *korvelv1.Request {
	message := &mls.Message{Public: &mls.PublicMessage{Signature: signature, FramedContent: mls.FramedContent{
		GroupID: group[:], Epoch: epoch, Sender: mls.Sender{Type: mls.SenderMember, Index: 1 << 20}, ContentType: mls.ContentCommit, Commit: content,
	}}}
	return &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{Commit: message.Marshal()}}}
}

// TestFaultRefusedCommitsCrashEveryReplica checks L12, S2 and O4. Each refused commit leaves a fence row that no
// quota charges, and the group's next commit deletes them all in one command. That command is the refresh of
// the revocation. The control sends as many requests, but identical ones, which share one row.
func TestFaultRefusedCommitsCrashEveryReplica(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const commitCount, floodTimeout, requestsPerFrame = 3_000_000, 8 * time.Minute, 100
		c := startCluster(t, clusterOptions{hasMemoryCap: true})
		phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
		laptop := phone.linkDevice("laptop")
		group, otherGroup := phone.createGroup("bob"), colleague.createGroup()
		stolen, epoch := laptop.closeAndReadSecrets(), requireValue(phone.GetGroup(group)).Epoch

		var refusedCount atomic.Int64
		var flood sync.WaitGroup
		start := time.Now()
		buildCommit := func() *korvelv1.Request {
			signature := make([]byte, 16)
			if hasTrigger {
				signature = generateRandomBytes(len(signature))
			}
			return buildInvalidCommit(group, epoch, &mls.Commit{}, signature)
		}
		for index := range 4 * nodeCount {
			s := c.openSession(index%nodeCount, stolen.User, stolen.DeviceKey)
			flood.Go(func() {
				defer s.close()
				for refusedCount.Load() < commitCount && time.Since(start) < floodTimeout {
					responses, err := s.callAll(buildRequests(requestsPerFrame, buildCommit)...)
					if err != nil {
						t.Errorf("send invalid commits: %v", err)
						return
					}
					for _, response := range responses {
						if response.GetError().GetCode() == korvelv1.Error_INVALID_ARGUMENT {
							refusedCount.Add(1)
						}
					}
				}
			})
		}
		flood.Wait()
		t.Logf("%d commits of %d bytes were refused in %v; peak RSS %v MiB", refusedCount.Load(), buildCommit().SizeVT(), time.Since(start).Round(time.Second), c.listPeakRSSMiB())
		sendInOtherGroup := func(ctx context.Context) error { return colleague.sendMessage(ctx, otherGroup, 10) }
		expectWithin(t, callTimeout, "another group sends before the revocation", sendInOtherGroup)

		expectWithin(t, time.Minute, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
		for restartCount := 0; ; restartCount++ {
			expectWithin(t, callTimeout, "another group sends", sendInOtherGroup)
			time.Sleep(5 * time.Second)
			crashes := c.listCrashes()
			for _, crash := range crashes {
				t.Errorf("after %d restarts: %s", restartCount, crash)
			}
			t.Logf("peak RSS %v MiB", c.listPeakRSSMiB())
			if len(crashes) == 0 || restartCount == 2 {
				return
			}
			for index, n := range c.nodes {
				if n.hasExited() {
					c.startNode(index)
				}
			}
		}
	})
}
