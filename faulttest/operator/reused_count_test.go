//go:build faulttest

package operator

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A recovery that loses an unacknowledged revocation lowers the account's revocation count. The next revocation must
// not have the count of the lost one.

// recoverAfterTotalLoss runs change, during an outage of the archive if losesChange, and then replaces all machines.
func (c *cluster) recoverAfterTotalLoss(losesChange bool, change func()) {
	c.waitForBackup()
	resumeArchive := func() {}
	if losesChange {
		resumeArchive = c.interruptArchive()
	}
	if change(); !losesChange {
		c.waitForBackup()
	}
	c.signalNodes(syscall.SIGKILL, c.listNodes()...)
	resumeArchive()
	c.startOnNewMachines("standby")
	c.recoverShards()
	c.waitUntilHealthy()
}

// revokeUntilRefreshed does not wait for the archive. It closes a.
func (a *application) revokeUntilRefreshed(id device.ID) {
	a.t.Helper()
	_, err := a.Revoke(a.createContext(), id)
	harness.RequireSuccess(a.t, "revoke a sibling", err)
	harness.RequireSuccess(a.t, "wait for the refresh", retryCall(callTimeout, func() error {
		status, err := a.GetRevocation(a.createContext(), id)
		if err == nil && (!status.Enforced || status.PendingCount > 0) {
			return errors.New(status.String())
		}
		return err
	}))
	harness.RequireSuccess(a.t, "sync", a.Sync(a.createContext()))
	a.closeDevice()
}

// readSecrets requires that a is closed.
func (a *application) readSecrets() *engine.Secrets {
	a.t.Helper()
	disk, err := store.OpenSQLite(a.cluster.buildPath("%s.db", a), storeKey)
	harness.RequireSuccess(a.t, "open the store", err)
	defer disk.Close()
	secrets, err := engine.ReadSecrets(disk)
	harness.RequireSuccess(a.t, "read the secrets", err)
	return secrets
}

// callGroup sends one request in a new session of the device with key.
func (a *application) callGroup(key ed25519.PrivateKey, group device.GroupID, request *korvelv1.Request) (*korvelv1.Response, error) {
	client := transport.Dial(a.transport)
	defer client.Close()
	session := client.OpenSession(a.config.User, key, transport.Handler{})
	defer session.Close()
	request.GroupId = group[:]
	return session.Call(a.createContext(), request)
}

// joinFromWelcome follows the user's latest Welcome, which one of copies must open.
func (a *application) joinFromWelcome(group device.GroupID, copies ...*engine.Secrets) *followedGroup {
	a.t.Helper()
	body := &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{}}
	response, err := a.callGroup(copies[0].DeviceKey, group, &korvelv1.Request{Body: body})
	harness.RequireSuccess(a.t, "fetch the join", err)
	message, err := mls.ParseMessage(response.GetJoin().Message)
	harness.RequireSuccess(a.t, "parse the Welcome", err)
	var welcome *virtualclient.OpenedWelcome
	for _, secrets := range copies {
		if welcome, err = secrets.Keyring.OpenWelcome(message.Welcome); err == nil {
			break
		}
	}
	harness.RequireSuccess(a.t, "open the Welcome", err)
	tree, err := mls.ParseTree(copies[0].Config, &welcome.GroupInfo.Context, response.GetJoin().Tree)
	harness.RequireSuccess(a.t, "parse the tree", err)
	joined, err := welcome.Join(tree)
	harness.RequireSuccess(a.t, "join", err)
	return &followedGroup{keyring: copies[0].Keyring, id: group, state: joined.Group, sequence: response.GetJoin().Sequence}
}

// followedGroup is a thief's state of a group, after the record at sequence.
type followedGroup struct {
	keyring  *virtualclient.Keyring
	id       device.GroupID
	state    *mls.Group
	sequence uint64
}

// readLog fetches the later records as the device of reader with key, and returns the texts that g can decrypt.
func (g *followedGroup) readLog(reader *application, key ed25519.PrivateKey) (texts []string) {
	fetch := &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: g.sequence}}
	response, err := reader.callGroup(key, g.id, &korvelv1.Request{Body: fetch})
	harness.RequireSuccess(reader.t, "fetch the log", err)
	var proposals []*mls.Message
	for _, record := range response.GetFetch().Records {
		message, err := mls.ParseMessage(record.Body)
		if g.sequence = record.Sequence; err == nil && record.Kind == korvelv1.Record_COMMIT {
			var processed virtualclient.Processed
			if processed, err = g.keyring.ProcessCommit(g.state, message, proposals); err == nil {
				g.state, proposals = processed.Group, nil
			}
		} else if err == nil && record.Kind == korvelv1.Record_PROPOSAL {
			proposals = append(proposals, message)
		} else if err == nil && record.Kind == korvelv1.Record_MESSAGE {
			var decrypted *mls.Decrypted
			if _, decrypted, err = g.state.Decrypt(message); err == nil {
				texts = append(texts, string(decrypted.Plaintext))
			}
		}
		reader.t.Logf("the thief has read %s %d of user %q: %v", record.Kind, record.Sequence, record.User, err)
	}
	return texts
}

// commitLeaf gives the leaf of sender's user the latest credential of secrets. It returns a refusal of that credential.
func (g *followedGroup) commitLeaf(sender *application, secrets *engine.Secrets) error {
	generation := virtualclient.Generation{EpochID: secrets.Keyring.Current().ID(), Number: 1000}
	committed, err := secrets.Keyring.Commit(generation, g.state, mls.CommitOptions{})
	harness.RequireSuccess(sender.t, "build the thief's commit", err)
	commit := &korvelv1.CommitRequest{Commit: committed.Message.Marshal(), GroupInfo: committed.GroupInfo.Marshal(), AfterSequence: g.sequence}
	response, err := sender.callGroup(secrets.DeviceKey, g.id, &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: commit}})
	if sequence := response.GetCommit().GetSequence(); sequence != 0 {
		g.state, g.sequence = committed.Group, sequence
	} else if korvelv1.GetErrorCode(err) != korvelv1.Error_STALE_CREDENTIAL {
		sender.t.Fatalf("the thief's commit returned %v, %v", response, err)
	}
	return err
}

// expectSecrecyAfterReport has the help desk revoke the laptop, and the colleague send. It closes the colleague.
func (s theft) expectSecrecyAfterReport(thief *followedGroup) {
	t := s.colleague.t
	harness.RequireSuccess(t, "sync", s.colleague.SyncGroup(s.colleague.createContext(), s.group))
	output := s.colleague.cluster.requireAdmin("revoke", s.laptop.config.User, "laptop")
	s.colleague.sendMessages(s.group, "after the report")
	s.colleague.closeDevice()
	if texts := thief.readLog(s.colleague, s.colleague.readSecrets().DeviceKey); len(texts) > 0 {
		t.Errorf("the revoked device decrypts %q; korvel admin revoke printed:\n%s", texts, output)
	}
}

// P3, P8, I2. The laptop has the credential that followed the tablet's revocation. A recovery loses that revocation, and
// the laptop's thief commits a leaf with that credential. The laptop's own revocation must still make the leaf stale.
// In the control, the archive has the tablet's revocation.
func TestFaultCredentialOfALostRevocationSurvivesTheNextOne(t *testing.T) {
	runWithControl(t, func(t *testing.T, losesRevocation bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		tablet := s.phone.linkDevice("tablet")
		tablet.closeDevice()
		s.phone.closeDevice()
		harness.RequireSuccess(t, "sync", s.laptop.openDevice().Sync(s.laptop.createContext()))
		s.laptop.closeDevice()
		earlier := s.laptop.readSecrets()
		c.recoverAfterTotalLoss(losesRevocation, func() { s.laptop.openDevice().revokeUntilRefreshed(tablet.ID()) })
		later := s.laptop.readSecrets()

		s.colleague.sendMessages(s.group, "after the recovery")
		thief := s.laptop.joinFromWelcome(s.group, later, earlier)
		thief.readLog(s.laptop, later.DeviceKey)
		if err := thief.commitLeaf(s.laptop, later); !losesRevocation {
			harness.RequireSuccess(t, "commit with a current credential", err)
		}
		s.expectSecrecyAfterReport(thief)
	})
}

func (a *application) listRevokedNames() (names []string) {
	for _, event := range a.listEvents(device.GroupID{}, device.EventDeviceRevoked) {
		names = append(names, event.Device.Name)
	}
	return names
}

// A sibling that has seen a lost revocation must stop (docs/restore.md#when-the-archive-is-lost), even if another device
// was revoked before it connects. The control has no second revocation.
func TestFaultNextRevocationHidesALostOneFromASibling(t *testing.T) {
	runWithControl(t, func(t *testing.T, revokesTablet bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.phone.linkDevice("tablet").closeDevice()
		c.recoverAfterTotalLoss(true, func() { s.phone.revokeUntilRefreshed(s.laptop.ID()) })
		if revokesTablet {
			c.requireAdmin("revoke", "kofi", "tablet")
		}
		err := s.phone.openDevice().Sync(s.phone.createContext())
		if errors.Is(err, device.ErrRevoked) {
			return
		}
		harness.RequireSuccess(t, "sync", err)
		s.phone.sendMessages(s.group, "from the phone")
		hasRead := retryCall(callTimeout, func() error {
			if s.laptop.config.Store == nil {
				s.laptop.openDevice()
			}
			if !slices.Contains(s.laptop.listMessages(s.group), "from the phone") {
				return errors.New("no message")
			}
			return nil
		}) == nil
		t.Errorf("the phone continues, expected ErrRevoked; its EventDeviceRevoked name %q; the laptop has read its message: %t\n%s",
			s.phone.listRevokedNames(), hasRead, c.requireAdmin("devices", "kofi"))
	})
}

// A recovery loses the phone's report, and the thief then revokes the laptop, which starts no hold. WatchRevocation must
// return ErrRevocationLost, also if the phone's application has restarted. In the control it was only disconnected.
func TestFaultRestartHidesALostReport(t *testing.T) {
	runWithControl(t, func(t *testing.T, restartsPhone bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.recoverAfterTotalLoss(true, func() {
			_, err := s.phone.Revoke(s.phone.createContext(), s.laptop.ID())
			harness.RequireSuccess(t, "report the laptop", err)
			s.phone.Disconnect()
		})
		_, err := s.laptop.openDevice().Revoke(s.laptop.createContext(), s.laptop.ID())
		harness.RequireSuccess(t, "revoke the own device", err)
		if restartsPhone {
			s.phone.closeDevice()
			s.phone.openDevice()
		}
		s.phone.Connect()
		status, err := s.phone.WatchRevocation(s.phone.createContext(), s.laptop.ID(), nil)
		if !errors.Is(err, device.ErrRevocationLost) {
			t.Errorf("WatchRevocation returned {%v}, %v; expected ErrRevocationLost", status, err)
			c.expectRecoveryHold("kofi")
		}
	})
}
