//go:build faulttest

package robustness

import (
	"context"
	"encoding/binary"
	"math/bits"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// invertOddNumber returns the multiplicative inverse of value modulo 2^64.
func invertOddNumber(value uint64) uint64 {
	inverse := value
	for range 5 {
		inverse *= 2 - value*inverse
	}
	return inverse
}

// invertXXH64 returns the 8 bytes whose XXH64 is hash.
func invertXXH64(hash uint64) []byte {
	const prime1, prime2, prime3, prime4, prime5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
	hash = (hash ^ hash>>32) * invertOddNumber(prime3)
	hash = (hash ^ hash>>29 ^ hash>>58) * invertOddNumber(prime2)
	hash ^= hash >> 33
	hash = bits.RotateLeft64((hash-prime4)*invertOddNumber(prime1), -27) ^ (prime5 + 8)
	return binary.LittleEndian.AppendUint64(nil, bits.RotateLeft64(hash*invertOddNumber(prime1), -31)*invertOddNumber(prime2))
}

// TestFaultCollidingGenerationIDsStallGroupShard checks S2 and P3. The stolen device sends 2,000 messages whose
// distinct generation IDs have the same 32-bit fingerprint, then one burst of retries of the last, and disconnects.
// Each retry reads all those records in the apply loop of every replica. The control's fingerprints differ.
func TestFaultCollidingGenerationIDsStallGroupShard(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const messageCount, messageBytes, retriesPerNode = 2000, 32 << 10, 3800
		c := startCluster(t, clusterOptions{})
		phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
		laptop := phone.linkDevice("laptop")
		phone.createGroup("bob")
		group, otherGroup := laptop.createGroup(), colleague.createGroup()
		stolen := laptop.closeAndReadSecrets()
		phone.Disconnect()
		var sockets []*socket
		for index := range nodeCount {
			sockets = append(sockets, c.openSession(index, stolen.User, stolen.DeviceKey))
		}
		buildSend := func(number, afterSequence uint64, byteCount int) *korvelv1.Request {
			if hasTrigger {
				number <<= 32
			}
			message := &mls.Message{Private: &mls.PrivateMessage{GroupID: group[:], ContentType: mls.ContentApplication, Ciphertext: generateRandomBytes(byteCount)}}
			send := &korvelv1.SendRequest{Message: message.Marshal(), GenerationId: invertXXH64(number), AfterSequence: afterSequence}
			return &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: send}}
		}
		for sequence := uint64(1); sequence < messageCount; sequence++ {
			requireValue(sockets[0].call(buildSend(sequence, sequence, messageBytes)))
		}
		requireValue(sockets[0].call(buildSend(messageCount, messageCount, 0)))

		enlargeWindows(sockets, retriesPerNode/2, func() *korvelv1.Request { return buildSend(messageCount, messageCount, 0) })
		sendBurstAndClose(sockets, retriesPerNode, func() *korvelv1.Request { return buildSend(messageCount, 1, 0) })

		phone.Connect()
		start := time.Now()
		var checks sync.WaitGroup
		checks.Go(func() {
			expectWithin(t, time.Minute, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
		})
		checks.Go(func() {
			expectWithin(t, 10*time.Second, "another group of the shard sends", func(ctx context.Context) error { return colleague.sendMessage(ctx, otherGroup, 10) })
			err := colleague.SyncGroup(harness.CreateContext(t, 2*time.Minute), otherGroup)
			t.Logf("SyncGroup returned %v after the stolen device disconnected, with error %v", time.Since(start).Round(time.Second), err)
		})
		checks.Wait()
	})
}
