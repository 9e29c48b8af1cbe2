//go:build faulttest

package robustness

import (
	"context"
	"sync"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultEmptyListElementsExhaustNodeMemory checks L12. Four sessions of one user each send a commit request of
// 8 MB for a group that does not exist. The commit's path has 4 million empty nodes, which the leader decodes
// before any count or membership check. The control has the same size in one node.
func TestFaultEmptyListElementsExhaustNodeMemory(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const pathBytes = 8_000_000
		c := startCluster(t, clusterOptions{hasMemoryCap: true})
		colleague, secrets := c.enrolUser("bob"), c.enrolUser("mallory").closeAndReadSecrets()
		otherGroup := colleague.createGroup()
		leaf := requireValue(secrets.Inner.Group().OwnLeaf())
		path := &mls.UpdatePath{Leaf: leaf, Nodes: []mls.UpdatePathNode{{EncryptedPathSecrets: make([]byte, pathBytes)}}}
		if hasTrigger {
			path.Nodes = make([]mls.UpdatePathNode, pathBytes/2)
		}
		var requests []*korvelv1.Request
		var sockets []*socket
		for index := range 4 {
			request := buildInvalidCommit(device.NewGroupID(), 0, &mls.Commit{Path: path}, nil)
			request.FollowsConflict = index >= nodeCount
			requests, sockets = append(requests, request), append(sockets, c.openSession(index%nodeCount, secrets.User, secrets.DeviceKey))
		}
		var calls sync.WaitGroup
		for index, s := range sockets {
			calls.Go(func() {
				_, err := s.call(requests[index])
				t.Logf("the request of %d bytes returned: %.100v", requests[index].SizeVT(), err)
			})
		}
		calls.Wait()
		expectWithin(t, callTimeout, "another user sends", func(ctx context.Context) error { return colleague.sendMessage(ctx, otherGroup, 10) })
		t.Logf("peak RSS %v MiB", c.listPeakRSSMiB())
		for _, crash := range c.listCrashes() {
			t.Error(crash)
		}
	})
}
