//go:build faulttest

package storage

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// startLossyProxy forwards to port. It calls discardReply for each chunk of replies, and forwards requests
// meanwhile. If that returns true, it closes the connection instead of forwarding the chunk.
func startLossyProxy(t *testing.T, port int, discardReply func() bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireSuccess(t, "listen", err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client); server.Close() }()
		for buffer := make([]byte, 64<<10); err == nil; {
			var size int
			if size, err = server.Read(buffer); discardReply() {
				return
			}
			_, _ = client.Write(buffer[:size])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return listener.Addr().String()
}

func (c *cluster) dialThroughProxies(ids []int, discardReply func() bool) {
	overrides := ""
	for id, n := range c.nodes {
		overrides += fmt.Sprintf("{id = %d, address = %q},", id, startLossyProxy(c.t, n.port+1, discardReply))
	}
	for _, id := range ids {
		c.editConfig(id, "[cluster]\n", "[cluster]\naddress_overrides = ["+overrides+"]\n")
	}
}

// writeOutcome summarizes the answers to all transmissions of one message or commit.
type writeOutcome struct {
	sequence                  uint64
	isRefused, mayHaveApplied bool
}

// TestHeldLostReplies checks D1 and D2 for messages and commits while replies between nodes are lost and nodes are killed.
func TestHeldLostReplies(t *testing.T) {
	c := createCluster(t, clusterOptions{accountShards: 2, groupShards: 4, storageKeys: `segment_age = "2s"`})
	var isLossy atomic.Bool
	var lossCount atomic.Int64
	c.dialThroughProxies([]int{1, 2, 3}, func() bool {
		if !isLossy.Load() || rand.IntN(25) > 0 {
			return false
		}
		lossCount.Add(1)
		time.Sleep(rand.N(300 * time.Millisecond))
		return true
	})
	var mutex sync.Mutex
	outcomes, codeCounts := map[[32]byte]writeOutcome{}, map[korvelv1.Error_Code]int{}
	c.observeAttempt = func(attempt transport.Attempt) {
		body, response := append(attempt.Request.GetSend().GetMessage(), attempt.Request.GetCommit().GetCommit()...), attempt.Response
		if len(body) == 0 {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		outcome, code := outcomes[sha256.Sum256(body)], response.GetError().GetCode()
		codeCounts[code]++
		outcome.sequence = max(outcome.sequence, response.GetSend().GetSequence(), response.GetCommit().GetSequence())
		outcome.mayHaveApplied = outcome.mayHaveApplied || outcome.sequence != 0 || code == korvelv1.Error_OUTCOME_UNKNOWN
		outcome.isRefused = outcome.isRefused || response.GetCommit().GetConflict() != nil ||
			code != 0 && !code.IsRetryable() && code != korvelv1.Error_ESCROW_REQUIRED
		outcomes[sha256.Sum256(body)] = outcome
	}
	c.startNodes()
	duration := time.Duration(harness.ReadIntegerVariable("SECONDS_OF_FAULTS", 60)) * time.Second
	w, creator := c.startWorkload(duration+time.Minute), c.enrolUser("creator")
	isLossy.Store(true)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		ctx := harness.CreateContext(t, time.Minute)
		group, err := creator.CreateGroup(ctx)
		harness.RequireSuccess(t, "CreateGroup", err)
		_, err = creator.AddMembers(ctx, group, "alice", "bob")
		harness.RequireSuccess(t, "AddMembers", err)
		_, err = creator.RemoveMembers(ctx, group, "bob")
		harness.RequireSuccess(t, "RemoveMembers", err)
		harness.RequireSuccess(t, "LeaveGroup", creator.LeaveGroup(ctx, group))
		if id := 1 + rand.IntN(20); id <= len(c.nodes) {
			c.stopNode(id, syscall.SIGKILL)
			c.startNode(id)
		}
		time.Sleep(200 * time.Millisecond)
	}
	isLossy.Store(false)
	w.verifyResults()
	reader, recordCount := w.online.openSession(c.listAddresses()[0], nil), 0
	for group := range w.sequences {
		for sequence, head := uint64(0), uint64(1); sequence < head; {
			response, err := reader.Call(w.online.createContext(), buildFetchRequest(group, &korvelv1.FetchRequest{AfterSequence: sequence}))
			harness.RequireSuccess(t, "fetch", err)
			head = response.GetFetch().HeadSequence
			mutex.Lock()
			for _, record := range response.GetFetch().Records {
				sequence = record.Sequence
				if outcome, found := outcomes[sha256.Sum256(record.Body)]; found {
					if recordCount++; outcome.isRefused || !outcome.mayHaveApplied || outcome.sequence != 0 && outcome.sequence != sequence {
						t.Errorf("the %v at sequence %d was answered with %+v", record.Kind, sequence, outcome)
					}
				}
			}
			mutex.Unlock()
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	t.Logf("%d connections lost replies; %d requests, %d of them in the log; answers: %v", lossCount.Load(), len(outcomes), recordCount, codeCounts)
}

// runWithLostReplies gives test a phone on a gateway-only node. After loseReplies, that node loses
// the replies of its peers for 2 s, except in the control.
func runWithLostReplies(t *testing.T, test func(t *testing.T, c *cluster, phone *application, loseReplies func())) {
	for name, duration := range map[string]time.Duration{"lost reply": 2 * time.Second, "control": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			var endUnixNano atomic.Int64
			c.dialThroughProxies([]int{c.addNode("--gateway-only")}, func() bool {
				remaining := time.Until(time.Unix(0, endUnixNano.Load()))
				time.Sleep(remaining)
				return remaining > 0
			})
			c.startNode(4)
			phone := c.enrolUser("kofi")
			phone.restrictToNodes(4)
			test(t, c, phone, func() { endUnixNano.Store(time.Now().Add(duration).UnixNano()) })
		})
	}
}

// TestFaultAppliedRevocationIsAnsweredAsRefused checks D1 and D2. The sign-in reaches sign_in.max_age between
// the gateway's two transmissions of one request.
func TestFaultAppliedRevocationIsAnsweredAsRefused(t *testing.T) {
	runWithLostReplies(t, func(t *testing.T, c *cluster, phone *application, loseReplies func()) {
		laptop := phone.linkDevice("laptop")
		laptopID := laptop.ID()
		laptop.closeDevice()
		c.provider.ClockOffset.Store(int64(-298 * time.Second))
		loseReplies()
		_, err := phone.Revoke(phone.createContext(), laptopID)
		if status, _ := phone.GetRevocation(phone.createContext(), laptopID); status != nil && err != nil && korvelv1.GetErrorCode(err) != korvelv1.Error_OUTCOME_UNKNOWN {
			t.Errorf("the laptop is revoked, but Revoke returned: %v", err)
		}
	})
}

// TestFaultRetransmittedLeaveEndsLaterMembership checks D2. Kofi leaves once, and Alice adds him again when he is gone.
func TestFaultRetransmittedLeaveEndsLaterMembership(t *testing.T) {
	runWithLostReplies(t, func(t *testing.T, c *cluster, phone *application, loseReplies func()) {
		alice := c.enrolUser("alice")
		alice.restrictToNodes(1)
		group, result := alice.createGroup(phone), make(chan error, 1)
		countMembers := func() int {
			_, err := alice.UpdateLeaf(alice.createContext(), group)
			harness.RequireSuccess(t, "commit", err)
			members, _ := alice.ListMembers(group)
			return len(members)
		}
		c.observeAttempt = func(attempt transport.Attempt) {
			if attempt.Request.GetFetch().GetAfterSequence() == math.MaxInt64 { // LeaveGroup first fetches the head.
				loseReplies()
			}
		}
		phone.restrictToNodes(4) // The new client has the observer.
		go func() { result <- phone.LeaveGroup(phone.createContext(), group) }()
		for deadline := time.Now().Add(callTimeout); countMembers() != 1; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("timeout waiting for the commit of the leave")
			}
		}
		_, err := alice.AddMembers(alice.createContext(), group, "kofi")
		harness.RequireSuccess(t, "add Kofi again", err)
		harness.RequireSuccess(t, "LeaveGroup", <-result)
		time.Sleep(time.Second)
		if countMembers() != 2 {
			t.Errorf("one LeaveGroup call removed Kofi twice: %s", alice.describeEvents(group))
		}
	})
}
