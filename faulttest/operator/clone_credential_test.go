//go:build faulttest

package operator

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
)

// A clone signs credentials with production's issuer key.

// startClone returns the addresses of a clone of the archive.
func (c *cluster) startClone() []string {
	profile := harness.ReadFile(c.t, c.buildPath("profile.json"))
	clone := c.addNode()
	c.addNode()                                                  // Its configuration serves the operator's commands.
	harness.WriteFile(c.t, c.buildPath("profile.json"), profile) // The help desk uses only production.
	c.retireNodes(nil, []int{1, 2, 3})
	c.waitForBackup()
	c.startEmptyNodeAlone(clone)
	c.requireCommand("recover", "--clone", "--config", c.getConfigPath(clone))
	return c.addresses[clone-1 : clone]
}

// useStoreCopy calls use with a copy of the closed device a that connects to addresses, and returns the copy's secrets.
func (a *application) useStoreCopy(addresses []string, use func(copied *application)) *engine.Secrets {
	c := a.cluster
	copied := c.installApplication(a.config.User, a.config.Name+"-copy")
	harness.WriteFile(a.t, c.buildPath("%s.db", copied), harness.ReadFile(a.t, c.buildPath("%s.db", a)))
	copied.transport.Addresses = addresses
	use(copied.openDevice())
	copied.closeDevice()
	return copied.readSecrets()
}

// stealLaptop takes the laptop's current state of the group, and closes the laptop and the phone.
func (s theft) stealLaptop() *followedGroup {
	s.phone.closeDevice()
	harness.RequireSuccess(s.laptop.t, "sync", s.laptop.openDevice().Sync(s.laptop.createContext()))
	s.laptop.closeDevice()
	secrets := s.laptop.readSecrets()
	held := secrets.Groups[s.group]
	return &followedGroup{keyring: secrets.Keyring, id: s.group, state: held.Group, sequence: held.Sequence}
}

// P3, P8. A trial revokes the tablet in a clone, where a copy of the laptop gets the next credential. The thief commits a
// leaf with it in production. In the control, the tablet is revoked in production.
func TestFaultCredentialOfACloneSurvivesARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesClone bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		tablet := s.phone.linkDevice("tablet")
		tablet.closeDevice()
		thief, addresses := s.stealLaptop(), s.laptop.transport.Addresses
		if usesClone {
			addresses = c.startClone()
		}
		secrets := s.laptop.useStoreCopy(addresses, func(copied *application) {
			harness.RequireSuccess(t, "revoke the tablet", copied.revokeDevice(tablet.ID()))
		})
		if !usesClone {
			thief = &followedGroup{keyring: secrets.Keyring, id: s.group, state: secrets.Groups[s.group].Group, sequence: secrets.Groups[s.group].Sequence}
		}
		thief.readLog(s.laptop, secrets.DeviceKey)
		if err := thief.commitLeaf(s.laptop, secrets); !usesClone {
			harness.RequireSuccess(t, "commit with a current credential", err)
		}
		s.expectSecrecyAfterReport(thief)
	})
}

// P3, S2. A copy of the stolen laptop gets a credential from a clone, which needs no sign-in. Its credential epoch is
// above any of production. The thief commits a leaf with it. In the control, that leaf has production's credential.
func TestFaultCredentialOfACloneBlocksTheRefresh(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesClone bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		thief, secrets := s.stealLaptop(), s.laptop.readSecrets()
		if usesClone {
			secrets = s.laptop.useStoreCopy(c.startClone(), func(copied *application) { copied.sendMessages(s.group, "in the clone") })
		}
		thief.readLog(s.laptop, secrets.DeviceKey)
		if err := thief.commitLeaf(s.laptop, secrets); !usesClone {
			harness.RequireSuccess(t, "commit with a current credential", err)
		}
		_, err := s.phone.openDevice().Revoke(s.phone.createContext(), s.laptop.ID())
		harness.RequireSuccess(t, "report the laptop", err)
		if _, err := s.phone.WatchRevocation(harness.CreateContext(t, time.Minute), s.laptop.ID(), nil); err != nil {
			output, _ := c.runAdmin("status", "kofi", "laptop")
			t.Errorf("the revocation is not done after 60 s: %v\n%s", err, output)
		}
	})
}

func (c *cluster) recoverCopyOfArchive() *cluster {
	t := c.t
	c.waitForBackup()
	trial := c.createOtherSite()
	for _, id := range trial.listNodes() {
		text := string(harness.ReadFile(t, trial.getConfigPath(id)))
		harness.WriteFile(t, trial.getConfigPath(id), strings.ReplaceAll(text, c.buildPath("config/archive"), trial.buildPath("config/archive")))
	}
	_, err := os.Stat(trial.buildPath("config/archive/objects"))
	harness.RequireSuccess(t, "find the copy of the archive", err)
	trial.startNodes(trial.listNodes()...)
	trial.recoverShards()
	trial.waitUntilHealthy()
	return trial
}

// P3, P8. A trial on a copy of the archive fences nothing, so it needs no --clone. It revokes the tablet, and the count
// of the laptop's next credential is above any of production.
func TestFaultCredentialOfATrialOnACopiedArchiveSurvivesARevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	s := c.prepareTheft("kofi")
	tablet := s.phone.linkDevice("tablet")
	tablet.closeDevice()
	thief := s.stealLaptop()
	trial := c.recoverCopyOfArchive()
	secrets := s.laptop.useStoreCopy(trial.addresses, func(copied *application) {
		harness.RequireSuccess(t, "revoke the tablet", copied.revokeDevice(tablet.ID()))
	})
	trial.signalNodes(syscall.SIGKILL, trial.listNodes()...)
	thief.readLog(s.laptop, secrets.DeviceKey)
	t.Log("the thief's commit returned", thief.commitLeaf(s.laptop, secrets))
	s.expectSecrecyAfterReport(thief)
}
