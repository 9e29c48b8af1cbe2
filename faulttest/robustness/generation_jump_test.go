//go:build faulttest

package robustness

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildUndecryptableMessage returns a PrivateMessage with valid sender data and a random ciphertext.
func buildUndecryptableMessage(group *mls.Group, senderDataSecret []byte, generation uint32) []byte {
	suite := group.Context().Suite
	message := &mls.PrivateMessage{GroupID: group.Context().GroupID, Epoch: group.Epoch(), ContentType: mls.ContentApplication, Ciphertext: generateRandomBytes(16)}
	key := suite.ExpandWithLabel(senderDataSecret, "key", message.Ciphertext, suite.KeySize())
	nonce := suite.ExpandWithLabel(senderDataSecret, "nonce", message.Ciphertext, suite.NonceSize())
	additionalData := append(wire.AppendUint64(wire.AppendVector(nil, message.GroupID), message.Epoch), byte(message.ContentType))
	senderData := append(wire.AppendUint32(wire.AppendUint32(nil, group.OwnIndex()), generation), 0, 0, 0, 0)
	message.EncryptedSenderData = requireValue(suite.Seal(key, nonce, additionalData, senderData))
	return (&mls.Message{Private: message}).Marshal()
}

// TestFaultGenerationJumpsBlockGroupAfterRevocation checks B2. The stolen device sends 4 MB of undecryptable
// messages that each name generation 16,384. Every receiver repeats that jump for each of them, and each call
// in the group waits for this backlog. The control's messages name generation 0.
func TestFaultGenerationJumpsBlockGroupAfterRevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const messageCount, requestsPerFrame = 40_000, 200
		c := startCluster(t, clusterOptions{})
		phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
		laptop := phone.linkDevice("laptop")
		group := phone.createGroup("bob")
		harness.RequireSuccess(t, "sync the colleague", colleague.SyncGroup(colleague.createContext(), group))
		harness.RequireSuccess(t, "sync the laptop", laptop.SyncGroup(laptop.createContext(), group))
		stolen := laptop.closeAndReadSecrets()
		s, state, start := c.openSession(0, stolen.User, stolen.DeviceKey), stolen.Groups[group], time.Now()
		senderDataSecret, sentBytes := state.Group.ExportSecrets().SenderDataSecret, 0
		var generation uint32
		if hasTrigger {
			generation = mls.MaxGenerationGap
		}
		for range messageCount / requestsPerFrame {
			for _, response := range requireValue(s.callAll(buildRequests(requestsPerFrame, func() *korvelv1.Request {
				send := &korvelv1.SendRequest{Message: buildUndecryptableMessage(state.Group, senderDataSecret, generation), AfterSequence: state.Sequence}
				request := &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: send}}
				sentBytes += request.SizeVT()
				return request
			})...)) {
				if response.GetError() != nil {
					t.Fatalf("send: %v", response.GetError())
				}
				state.Sequence = max(state.Sequence, response.GetSend().Sequence)
			}
		}
		t.Logf("the stolen device sent %d bytes in %v", sentBytes, time.Since(start).Round(time.Second))
		expectWithin(t, time.Minute, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
		var checks sync.WaitGroup
		for _, member := range []*application{phone, colleague} {
			checks.Go(func() {
				expectWithin(t, time.Minute, member.User()+" sends", func(ctx context.Context) error { return member.sendMessage(ctx, group, 10) })
				t.Logf("%s has applied %d of %d records", member.User(), requireValue(member.GetGroup(group)).Sequence, state.Sequence)
			})
		}
		checks.Wait()
	})
}
