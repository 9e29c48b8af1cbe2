//go:build faulttest

package operator

import (
	"context"
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// forger has an issuer key, and the session of one user, as a gateway of 0.3.0 had.
type forger struct {
	*cluster
	issuer  *credential.Issuer
	secrets *engine.Secrets
	session *transport.Session
}

func (c *cluster) readIssuerKey() *credential.Issuer {
	for block, rest := pem.Decode(harness.ReadFile(c.t, c.buildPath("config/node-1/service-keys.pem"))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "KORVEL V1 ISSUER PRIVATE KEY" {
			return grouptest.Must(credential.NewIssuer(ed25519.NewKeyFromSeed(block.Bytes)))
		}
	}
	c.t.Fatal("node 1 has no issuer key")
	return nil
}

// startForger reads a copy of the closed store, which this release would convert.
func (c *cluster) startForger(issuer *credential.Issuer, storeName string) *forger {
	path := filepath.Join(c.t.TempDir(), "copy.db")
	harness.WriteFile(c.t, path, harness.ReadFile(c.t, c.buildPath("%s.db", storeName)))
	disk := grouptest.Must(store.OpenSQLite(path, storeKey))
	defer disk.Close()
	f := &forger{cluster: c, issuer: issuer, secrets: grouptest.Must(engine.ReadSecrets(disk))}
	client := transport.Dial(transport.Config{Addresses: c.addresses, TLS: c.buildTLSConfig()})
	c.t.Cleanup(client.Close)
	f.session = client.OpenSession(f.secrets.User, f.secrets.DeviceKey, transport.Handler{})
	return f
}

// forgeLeaf keeps the real epoch ID. Its credential epoch makes the owner's resync invalid (I3).
// It is the last epoch of the incarnation, because the service refuses those of later incarnations.
func (f *forger) forgeLeaf() mls.LeafOptions {
	key, claims := ciphersuite.Default().GenerateSigningKey(), grouptest.Must(credential.Parse(f.secrets.Keyring.Current().Credential()))
	lastEpoch := korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(claims.Epoch)+1) - 1
	claims.Epoch, claims.SigningKey, claims.EscrowKey = lastEpoch, key.Public, nil
	return mls.LeafOptions{Credential: mls.NewBasicCredential(grouptest.Must(f.issuer.Issue(*claims)).Marshal()), SignatureKey: key}
}

func (f *forger) callService(group device.GroupID, request *korvelv1.Request) (*korvelv1.Response, error) {
	if group != (device.GroupID{}) {
		request.GroupId = group[:]
	}
	return f.session.Call(harness.CreateContext(f.t, callTimeout), request)
}

func (f *forger) newMember() *grouptest.Member {
	member := grouptest.NewAuthority().NewMember(f.secrets.User)
	member.Leaf = f.forgeLeaf()
	return member
}

// replaceLeaf takes over the user's leaf by external commit.
func (f *forger) replaceLeaf(group device.GroupID) error {
	response, err := f.callService(group, &korvelv1.Request{Body: &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}})
	harness.RequireSuccess(f.t, "get the GroupInfo", err)
	state := response.GetGroupInfo()
	tree := grouptest.Must(mls.ParseTree(&mls.Config{Identity: engine.ReadIdentity}, &grouptest.Must(mls.ParseGroupInfo(state.GroupInfo)).Context, state.Tree))
	index, _, err := tree.FindLeaf([]byte(f.secrets.User))
	harness.RequireSuccess(f.t, "find the leaf", err)
	commit := f.newMember().BuildExternalCommit(state, mls.NewRemoveProposal(index))
	response, err = f.callService(group, &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: commit}})
	if err == nil && response.GetCommit().GetSequence() == 0 {
		return f.replaceLeaf(group)
	}
	return err
}

// uploadKeyPackages replaces the user's single-use KeyPackages by forged ones.
func (f *forger) uploadKeyPackages() error {
	upload, leaf := &korvelv1.UploadKeyPackagesRequest{ReplacesPool: true}, f.forgeLeaf()
	for range 3 {
		keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: leaf})
		upload.KeyPackages = append(upload.KeyPackages, grouptest.Must(keyPackage, err).Marshal())
	}
	_, err := f.callService(device.GroupID{}, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: upload}})
	return err
}

func (c *cluster) expectForgeryRefusal(action string, err error) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "forged credential") {
		c.t.Errorf("%s returned %v, expected the refusal of a forged credential", action, err)
	}
}

func (c *cluster) distrustKeys(expected string, options ...string) string {
	c.t.Helper()
	output := c.requireCommand(append([]string{"cluster", "distrust-issuer-keys", c.buildPath("config")}, options...)...)
	if !strings.Contains(output, expected) {
		c.t.Fatalf("the output is %q, expected %q", output, expected)
	}
	return output
}

func (a *application) expectNoGap(group device.GroupID) {
	a.t.Helper()
	if len(a.listEvents(group, device.EventGap)) > 0 {
		a.t.Errorf("%s has a gap: %s", a, a.describeEvents(group))
	}
}

// The key leaks from 0.3.0, and forges a leaf and KeyPackages there. Kofi's phone is offline throughout, and his laptop
// keeps the SDK of 0.3.0.
func TestDistrustOfTheThirdReleasesIssuerKey(t *testing.T) {
	c, previous, groupText := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{})
	group, leakedKey := grouptest.Must(device.ParseGroupID(groupText)), c.readIssuerKey()
	for _, user := range []string{"efua", "esi", "yaw"} {
		previous.requireDevice(user+"-phone", "enrol", user, "phone")
	}
	previous.requireDevice("ama-phone", "add", groupText, "esi", "yaw")
	previous.requireDevice("esi-tablet", "recover", "esi", "tablet")
	asBob, asEfua := c.startForger(leakedKey, "bob-phone"), c.startForger(leakedKey, "efua-phone")
	harness.RequireSuccess(t, "forge a leaf", asBob.replaceLeaf(group))
	harness.RequireSuccess(t, "forge KeyPackages", asEfua.uploadKeyPackages())
	previous.requireDevice("ama-phone", "send", groupText, "before")
	c.upgradeNodes()
	c.requireAdmin("deactivate", "yaw", "--yes")
	ama := c.installApplication("ama", "phone").openDevice()
	claimed := grouptest.Must(ama.ClaimKeyPackage(ama.createContext(), "efua"))
	oldKeys := harness.ReadFile(t, c.buildPath("config/node-1/service-keys.pem"))
	c.signalNodes(syscall.SIGKILL, 3)

	output := c.distrustKeys("1 forged, 0 unverifiable")
	if expected := fmt.Sprintf("Group %s had a forged leaf of user \"bob\"", group); !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected %q", output, expected)
	}
	texts := ama.sendMessages(group, "after")
	if members := grouptest.Must(ama.ListMembers(group)); slices.Contains(members, "bob") {
		t.Errorf("the first message went to %q, expected no leaf of bob", members)
	}
	// Node 3 has missed the command, and node 2 must have stored the keys.
	c.signalNodes(syscall.SIGKILL, 1, 2)
	for _, id := range c.listNodes() { // Nobody has installed the new files.
		harness.WriteFile(t, c.buildPath("config/node-%d/service-keys.pem", id), oldKeys)
	}
	c.startNodes(1, 2, 3)
	c.waitUntilHealthy()
	c.signalNodes(syscall.SIGTERM, 1)
	_, err := ama.Commit(ama.createContext(), group, device.Change{Add: []*device.KeyPackage{claimed}})
	c.expectForgeryRefusal("adding a KeyPackage that was claimed before", err)
	c.expectForgeryRefusal("an upload", asEfua.uploadKeyPackages())
	ama.addMembers(group, "efua") // Her last-resort KeyPackage is genuine.
	bob := c.installApplication("bob", "phone").openDevice()
	harness.RequireSuccess(t, "rejoin", bob.Sync(bob.createContext()))
	c.expectForgeryRefusal("an external commit", asBob.replaceLeaf(group))
	last := bob.sendMessages(group, "from the real user")

	efua, kofi := c.installApplication("efua", "phone").openDevice(), c.installApplication("kofi", "phone").openDevice()
	efua.expectMessages(group, last...)
	kofi.expectMessages(group, slices.Concat([]string{"first", "before"}, texts, last)...)
	kofi.expectNoGap(group)
	previous.requireDevice("kofi-laptop", "send", groupText, "from 0.3.0")
	bob.expectMessage(group, "from 0.3.0")
	if slices.Contains(bob.listMessages(group), "after") {
		t.Error("the keys of the forged leaf's period were in escrow")
	}
	laptop := c.startForger(leakedKey, "kofi-laptop").secrets.DeviceKey.Public().(ed25519.PublicKey)
	harness.ExpectSuccess(t, "revoke", kofi.revokeDevice(device.ID(laptop)))
}

// Release 0.3.0 has trimmed the record of Bob's credential from his account's log.
func TestDistrustEvictsAnUnverifiableLeafWithEscrow(t *testing.T) {
	c, _, groupText := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
	group, session := grouptest.Must(device.ParseGroupID(groupText)), c.startForger(nil, "bob-phone").session
	harness.RequireSuccess(t, "fill the log", fixture.RunParallel(harness.CreateContext(t, 4*callTimeout), 4100, func(ctx context.Context, index int) error {
		message := &korvelv1.InnerMessageRequest{Message: fmt.Append(nil, index)}
		_, err := session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: message}})
		return err
	}))
	c.upgradeNodes()
	c.distrustKeys("0 forged, 1 unverifiable")
	ama := c.installApplication("ama", "phone").openDevice()
	texts := ama.sendMessages(group, "evicted")
	ama.expectCondition(callTimeout, group, "the eviction of bob", func() bool {
		return slices.ContainsFunc(ama.copyEvents(), func(event device.Event) bool {
			return len(event.Changes) > 0 && event.Changes[0].Kind == device.MemberEvicted
		})
	})
	bob := c.installApplication("bob", "phone").openDevice()
	bob.expectMessages(group, append([]string{"first"}, texts...)...)
	bob.expectNoGap(group)
}

// The backup has the forged leaf, and precedes the distrust.
func TestRestoreKeepsTheDistrust(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1})
	ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	group := ama.createGroup("bob")
	bob.closeDevice()
	asBob := c.startForger(c.readIssuerKey(), "bob-phone")
	c.requireCommand("cluster", "rotate-issuer-key", c.buildPath("config"))
	harness.RequireSuccess(t, "forge a leaf with the retired key", asBob.replaceLeaf(group))
	backup := c.createBackup("backup")
	c.distrustKeys("1 forged, 0 unverifiable")
	ama.closeDevice()
	c.restoreCluster(backup)
	c.distrustKeys("1 forged, 0 unverifiable", "--resume")
	ama.openDevice().sendMessages(group, "after")
	if members := grouptest.Must(ama.ListMembers(group)); slices.Contains(members, "bob") {
		t.Errorf("the first message went to %q, expected no leaf of bob", members)
	}
	bob.openDevice()
	harness.RequireSuccess(t, "rejoin", bob.Sync(bob.createContext()))
	bob.closeDevice()
	asBob = c.startForger(asBob.issuer, "bob-phone") // The restore began a new incarnation.
	bob.openDevice()
	c.expectForgeryRefusal("an external commit", asBob.replaceLeaf(group))
	ama.expectMessage(group, bob.sendMessages(group, "from the real user")[0])
}

// A revocation evicts the forged leaf before the distrust. Its credential has the escrow key to which Ama deposits.
func TestDistrustEndsTheEvictionOfAForgedLeaf(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
	ama, phone := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	laptop := phone.linkDevice("laptop")
	group := ama.createGroup("bob")
	phone.closeDevice()
	laptop.closeDevice()
	harness.RequireSuccess(t, "forge a leaf", c.startForger(c.readIssuerKey(), "bob-laptop").replaceLeaf(group))
	c.requireAdmin("revoke", "bob", "laptop")
	ama.sendMessages(group, "evicted")

	c.distrustKeys("1 forged, 0 unverifiable")
	ama.sendMessages(group, "after")
	ama.expectCondition(callTimeout, group, "the end of bob's eviction", func() bool {
		return slices.ContainsFunc(ama.copyEvents(), func(event device.Event) bool {
			return len(event.Changes) > 0 && event.Changes[0].Kind == device.MemberRemovedByService
		})
	})
	phone.openDevice()
	harness.RequireSuccess(t, "rejoin", phone.Sync(phone.createContext()))
	ama.expectMessage(group, phone.sendMessages(group, "from the real user")[0])
	phone.expectCondition(callTimeout, group, "a gap", func() bool { return len(phone.listEvents(group, device.EventGap)) > 0 })
}
