//go:build faulttest

package revocation

import (
	"crypto/ed25519"
	"encoding/pem"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls/ciphersuite"
)

// distrustIssuerKey returns the key that it has distrusted.
func (c *cluster) distrustIssuerKey() (leaked *credential.Issuer) {
	for block, rest := pem.Decode(harness.ReadFile(c.t, c.buildPath("config/node-1/service-keys.pem"))); leaked == nil; block, rest = pem.Decode(rest) {
		if block.Type == "KORVEL V1 ISSUER PRIVATE KEY" {
			leaked = grouptest.Must(credential.NewIssuer(ed25519.NewKeyFromSeed(block.Bytes)))
		}
	}
	_, err := c.runCommand(2*callTimeout, "cluster", "distrust-issuer-keys", c.buildPath("config"))
	harness.RequireSuccess(c.t, "distrust the key", err)
	return leaked
}

// The thief certifies invented derivation epochs with a key that is already distrusted. In the control, their
// credentials have a low epoch, and so go stale.
func TestFaultEpochsOfADistrustedKeyBlockEveryLaterLink(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		leaked := c.distrustIssuerKey()
		c.enrolUser("ama", "desktop")
		phone := c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		phone.createGroup("ama")
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		for range 4 {
			seed := generateBytes(32)
			claims := credential.Credential{User: "kofi", Epoch: 1, EpochID: generateBytes(32), SigningKey: ciphersuite.Default().DeriveSigningKey(seed).Public}
			if hasTrigger {
				claims.Epoch = 1 << 62
			}
			stolen.transferEpochWithSeed(claims.EpochID, seed, 1, make([]byte, 7<<20), grouptest.Must(leaked.Issue(claims)).Marshal())
		}
		harness.RequireSuccess(t, "sync the phone", phone.Sync(phone.createContext()))
		_, err := phone.Revoke(phone.createContext(), laptop.id)
		harness.RequireSuccess(t, "revoke", err)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))

		// The deletion of unused derivation epochs runs once in each SelfUpdateInterval.
		phone.closeDevice()
		phone.config.SelfUpdateInterval = 2 * time.Second
		phone.openDevice()
		time.Sleep(12 * time.Second)
		harness.ExpectSuccess(t, "link a replacement", c.createApplication("kofi", "replacement").startDevice(phone.approveNewDevice))
	})
}
