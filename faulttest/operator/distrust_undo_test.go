//go:build faulttest

package operator

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A user whom the thief has added forges her own leaf, and the distrust removes and reinstates her. The review must
// still list her, and the undo must remove her. In the control she keeps her genuine leaf.
func TestFaultDistrustHidesAnAddedUserFromTheUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		if hasTrigger {
			harness.RequireSuccess(t, "forge a leaf", c.startForger(c.readIssuerKey(), "mallory-phone").replaceLeaf(s.group))
		}
		s.revokeLaptop()
		c.distrustKeys("0 unverifiable")
		harness.RequireSuccess(t, "rejoin", mallory.openDevice().Sync(mallory.createContext()))
		s.colleague.expectMessage(s.group, mallory.sendMessages(s.group, "before the undo")[0])

		if review := c.requireAdmin("review", "kofi", "laptop"); !strings.Contains(review, "undoable") {
			t.Errorf("the review lists no undoable addition:\n%s", review)
		}
		output := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since)
		texts := s.colleague.sendMessages(s.group, "after the undo")
		if members := grouptest.Must(s.colleague.ListMembers(s.group)); slices.Contains(members, "mallory") {
			mallory.expectMessages(s.group, texts...)
			t.Errorf("mallory reads after undo --all, which printed:\n%s", output)
		}
	})
}

// raiseRevocationCount commits a leaf that no revocation makes stale.
func (f *forger) raiseRevocationCount(group device.GroupID, revocationCount uint64) {
	held, key := f.secrets.Groups[group], ciphersuite.Default().GenerateSigningKey()
	claims := grouptest.Must(credential.Parse(f.secrets.Keyring.Current().Credential()))
	claims.Epoch, claims.RevocationCount, claims.SigningKey, claims.EscrowKey = claims.Epoch+1, revocationCount, key.Public, nil
	leaf := mls.LeafOptions{Credential: mls.NewBasicCredential(grouptest.Must(f.issuer.Issue(*claims)).Marshal()), SignatureKey: key}
	result := grouptest.Must(held.Group.Commit(mls.CommitOptions{Leaf: leaf}))
	request := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: held.Sequence}
	response, err := f.callService(group, &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: request}})
	if response.GetCommit().GetSequence() == 0 {
		f.t.Fatalf("commit returned {%v}, error %v", response, err)
	}
}

// The thief forges a leaf with a high revocation count, and the distrust removes it. A later restore must not take that
// count as the proof of a lost revocation. In the control the forged leaf has the true count.
func TestFaultForgedRevocationCountRevokesAllDevicesAtARestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
		ama, phone := c.enrolUser("ama", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup("kofi")
		harness.RequireSuccess(t, "sync", laptop.SyncGroup(laptop.createContext(), group))
		laptop.closeDevice()
		phone.closeDevice()
		var revocationCount uint64
		if hasTrigger {
			revocationCount = 1000
		}
		c.startForger(c.readIssuerKey(), "kofi-laptop").raiseRevocationCount(group, revocationCount)
		c.distrustKeys("1 forged")
		c.requireAdmin("revoke", "kofi", "laptop")
		ama.sendMessages(group, "without the forged leaf")

		c.restoreCluster(c.createBackup("backup"))
		harness.ExpectSuccess(t, "the phone's Sync after the restore", phone.openDevice().Sync(phone.createContext()))
	})
}

// The thief forges the leaf and asks to leave, and no member commits that before the revocation. The distrust must then
// let the owner rejoin, as the revocation would. In the control the leaf is genuine.
func TestFaultDistrustCompletesARevokedDevicesLeave(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		s.colleague.closeDevice()
		thief := c.startForger(c.readIssuerKey(), "kofi-laptop")
		if hasTrigger {
			harness.RequireSuccess(t, "forge a leaf", thief.replaceLeaf(s.group))
		}
		_, err := thief.callService(s.group, &korvelv1.Request{Body: &korvelv1.Request_Leave{Leave: &korvelv1.LeaveRequest{}}})
		harness.RequireSuccess(t, "leave", err)
		c.requireAdmin("revoke", "kofi", "laptop")
		c.distrustKeys("0 unverifiable")
		s.colleague.openDevice().sendMessages(s.group, "without the stale leaf")
		harness.RequireSuccess(t, "sync", s.phone.openDevice().Sync(s.phone.createContext()))
		if _, err := s.phone.Send(s.phone.createContext(), s.group, []byte("from the owner")); err != nil {
			t.Errorf("the owner has lost the membership: %v\n%s", err, c.requireAdmin("changes", "kofi", "laptop"))
		}
	})
}
