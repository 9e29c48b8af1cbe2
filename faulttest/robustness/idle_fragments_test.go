//go:build faulttest

package robustness

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultIdleFragmentsBlockLargeRequests checks L5 and L12 with the default limits. A client with no account
// and no sign-in leaves unfinished requests on 140 connections to each node, and then sends nothing more. They
// hold limits.max_input_bytes with no timeout. In the control, the client finishes each request.
func TestFaultIdleFragmentsBlockLargeRequests(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const connectionCount, requestBytes, fragmentBytes, groupCount = 140, 2 << 20, 16 << 10, 150
		c := startCluster(t, clusterOptions{})
		phone := c.enrolUser("kofi")
		c.enrolUser("bob")
		group := phone.createGroup("bob")
		for range groupCount - 1 {
			phone.createGroup("bob")
		}
		for index := range nodeCount * connectionCount {
			key := ed25519.NewKeyFromSeed(generateRandomBytes(ed25519.SeedSize))
			s := c.openSession(index%nodeCount, fmt.Sprint("unknown-", index), key)
			requireValue(s.call(&korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}}))
			for offset := 0; offset < requestBytes; offset += fragmentBytes {
				isLast := !hasTrigger && offset+fragmentBytes == requestBytes
				_ = s.writeFrame(&korvelv1.ClientFrame{Fragment: &korvelv1.Fragment{Offset: uint32(offset), Data: make([]byte, fragmentBytes), IsLast: isLast}})
				if hasTrigger && exceedsInputBudget(index/nodeCount, requestBytes, offset+fragmentBytes) {
					break
				}
			}
			_, _ = s.call(&korvelv1.Request{Body: &korvelv1.Request_Ping{Ping: &korvelv1.PingRequest{}}})
		}
		time.Sleep(70 * time.Second) // Longer than every documented timeout of a connection.
		expectWithin(t, callTimeout, "send 1 KiB", func(ctx context.Context) error { return phone.sendMessage(ctx, group, 1<<10) })
		expectWithin(t, callTimeout, "send 100 KiB", func(ctx context.Context) error { return phone.sendMessage(ctx, group, 100<<10) })
		expectWithin(t, callTimeout, "link a device", func(ctx context.Context) error {
			_, err := phone.tryLinkDevice(ctx, "tablet")
			return err
		})
	})
}

// exceedsInputBudget reports whether fullCount requests of requestBytes and one of lastBytes exceed the default
// limits.max_input_bytes.
func exceedsInputBudget(fullCount, requestBytes, lastBytes int) bool {
	const freeBytes, maxInputBytes = 64 << 10, 256 << 20
	return fullCount*(requestBytes-freeBytes)+max(0, lastBytes-freeBytes) > maxInputBytes
}
