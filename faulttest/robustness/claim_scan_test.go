//go:build faulttest

package robustness

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// TestFaultClaimsOfExpiringPoolStallAccountShard checks S2 and H1. A stolen device fills its user's pool with
// KeyPackages that expire in under 10 minutes, sends one permitted burst of claims and disconnects. Each claim
// then reads the whole pool in the apply loop of every replica. The control's KeyPackages last one day.
func TestFaultClaimsOfExpiringPoolStallAccountShard(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const batchCount, batchSize, claimsPerNode = 16, 1020, 1330
		c := startCluster(t, clusterOptions{})
		phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
		c.enrolUser("carol")
		laptop := phone.linkDevice("laptop")
		phone.createGroup("bob")
		otherGroup := colleague.createGroup("carol")
		stolen := laptop.closeAndReadSecrets()
		var sockets []*socket
		for index := range nodeCount {
			sockets = append(sockets, c.openSession(index, stolen.User, stolen.DeviceKey))
		}
		buildClaim := func() *korvelv1.Request {
			claim := &korvelv1.ClaimKeyPackageRequest{User: stolen.User, ClaimId: generateRandomBytes(16)}
			return &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}}
		}
		buildCount := func() *korvelv1.Request {
			return &korvelv1.Request{Body: &korvelv1.Request_CountKeyPackages{CountKeyPackages: &korvelv1.CountKeyPackagesRequest{}}}
		}

		lifetime := 24 * time.Hour
		if hasTrigger {
			lifetime = 9 * time.Minute
		}
		originalCount := requireValue(sockets[0].call(buildCount())).GetKeyPackageCount().AvailableCount
		for index := range batchCount {
			generation := virtualclient.Generation{EpochID: stolen.Keyring.Current().ID(), Number: uint32(100 + index)}
			options := virtualclient.KeyPackageOptions{Count: batchSize, Lifetime: mls.NewLifetime(time.Now(), lifetime)}
			upload := engine.BuildUploadRequest(requireValue(stolen.Keyring.CreateKeyPackages(generation, options)))
			_, err := sockets[0].call(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: upload}})
			harness.RequireSuccess(t, "upload KeyPackages", err)
		}
		requireValue(sockets[0].callAll(buildRequests(int(originalCount), buildClaim)...))

		enlargeWindows(sockets, claimsPerNode, buildCount)
		sendBurstAndClose(sockets, claimsPerNode, buildClaim)

		var checks sync.WaitGroup
		checks.Go(func() {
			expectWithin(t, time.Minute, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
		})
		checks.Go(func() {
			expectWithin(t, time.Minute, "the help desk revokes the laptop", func(context.Context) error {
				_, err := c.runAdmin(time.Minute, "revoke", "kofi", "laptop")
				return err
			})
		})
		checks.Go(func() {
			expectWithin(t, time.Minute, "another user of the shard sends", func(ctx context.Context) error { return colleague.sendMessage(ctx, otherGroup, 10) })
		})
		checks.Wait()
	})
}
