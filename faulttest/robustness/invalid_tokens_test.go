//go:build faulttest

package robustness

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestHeldInvalidTokenFlood checks L12 and D11 with the default limits. A client with no account sends 4,000 enrol
// requests a second to each node, and overstates waited_ms. Their token has a wrong signature, so each waits for
// a rate-limited download of the provider's keys, inside the account shard's window.
func TestHeldInvalidTokenFlood(t *testing.T) {
	const sessionsPerNode, requestsPerFrame, frameInterval = 4, 100, 100 * time.Millisecond
	c := startCluster(t, clusterOptions{})
	phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
	laptop := phone.linkDevice("laptop")
	phone.createGroup("bob")
	group, token := colleague.createGroup(), c.provider.SignToken("unknown", "")
	enrol := &korvelv1.EnrolRequest{SignIn: &korvelv1.SignIn{IdToken: token[:len(token)-8] + "AAAAAAAA"}}
	floodContext, stopFlood := context.WithTimeout(t.Context(), 3*time.Minute)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stopFlood()
	for index := range sessionsPerNode * nodeCount {
		s := c.openSession(index%nodeCount, fmt.Sprint("unknown-", index), ed25519.NewKeyFromSeed(generateRandomBytes(ed25519.SeedSize)))
		flood.Go(func() {
			for err := error(nil); err == nil && floodContext.Err() == nil; time.Sleep(frameInterval) {
				_, err = s.sendRequests(buildRequests(requestsPerFrame, func() *korvelv1.Request {
					return &korvelv1.Request{WaitedMs: 60_000, Body: &korvelv1.Request_Enrol{Enrol: enrol}}
				})...)
			}
		})
	}
	time.Sleep(25 * time.Second)
	expectWithin(t, callTimeout, "another user adds a member", func(ctx context.Context) error {
		_, err := colleague.AddMembers(ctx, group, "kofi")
		return err
	})
	expectWithin(t, callTimeout, "link a device", func(ctx context.Context) error {
		_, err := colleague.tryLinkDevice(ctx, "tablet")
		return err
	})
	expectWithin(t, time.Minute, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
}
