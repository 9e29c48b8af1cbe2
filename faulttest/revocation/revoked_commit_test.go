//go:build faulttest

package revocation

import (
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (a *application) expectMessages(group device.GroupID, texts ...string) {
	a.t.Helper()
	harness.ExpectSuccess(a.t, "SyncGroup on "+a.String(), a.SyncGroup(a.createContext(), group))
	time.Sleep(time.Second)
	for _, text := range texts {
		if !a.hasMessage(group, text) {
			a.t.Errorf("%s has lost the acknowledged message %q: %s", a, text, a.describeEvents(group))
		}
	}
}

func (s *stolenDevice) addWithoutPath(id device.GroupID, user string, hasWrongTag bool) {
	claim := &korvelv1.ClaimKeyPackageRequest{User: user, ClaimId: generateBytes(16)}
	response, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}})
	harness.RequireSuccess(s.t, "claim_key_package", err)
	keyPackage, err := mls.ParseKeyPackage(response.GetKeyPackage().GetKeyPackage())
	harness.RequireSuccess(s.t, "parse the KeyPackage", err)
	result, err := s.Groups[id].Group.Commit(mls.CommitOptions{OmitPath: true, Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}})
	harness.RequireSuccess(s.t, "create the commit", err)
	if hasWrongTag {
		result.Message.Public.MembershipTag = generateBytes(32)
	}
	request := &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: s.Groups[id].Sequence,
		Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
	}
	response, err = s.sendRequest(&korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Commit{Commit: request}})
	if response.GetCommit().GetSequence() == 0 {
		s.t.Fatalf("commit returned {%v}, error %v", response, err)
	}
}

// TestFaultNoRepairAfterRevokedCommitWithoutPath covers P7, S3 and S7. In the control the membership tag is correct.
func TestFaultNoRepairAfterRevokedCommitWithoutPath(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		yaw, carol, phone := c.enrolUser("yaw", "phone"), c.enrolUser("carol", "phone"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := yaw.createGroup("kofi")
		yaw.syncAndClose(group)
		phone.syncAndClose(group)
		harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
		stolen := laptop.copySecrets()
		laptop.closeDevice()
		stolen.addWithoutPath(group, "carol", hasTrigger)
		harness.RequireSuccess(t, "carol joins", carol.SyncGroup(carol.createContext(), group))

		c.revokeAsAdministrator(laptop)
		phone.openDevice()
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		carol.sendMessage(group, "carol, after done")
		phone.sendMessage(group, "kofi, after done")
		_, err := c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
		harness.RequireSuccess(t, "undo", err)
		phone.sendMessage(group, "kofi, after the undo")
		t.Logf("%s has the events %s", phone, phone.describeEvents(group))
		yaw.openDevice()
		yaw.expectMessages(group, "carol, after done", "kofi, after done", "kofi, after the undo")
	})
}

// TestFaultAttestationOutlivesRevocation covers S3, S5 and P7. The control has no false attestation.
func TestFaultAttestationOutlivesRevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, yaw, carol, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("carol", "phone"), c.enrolUser("kofi", "phone")
		laptop, tablet := phone.linkDevice("laptop"), yaw.linkDevice("tablet")
		group := ama.createGroup("kofi", "yaw")
		yaw.syncAndClose(group)
		c.revokeAsAdministrator(tablet)
		ama.sendMessage(group, "evicts yaw")
		_, err := ama.AddMembers(ama.createContext(), group, "carol")
		harness.RequireSuccess(t, "add carol", err)
		time.Sleep(time.Second)

		harness.RequireSuccess(t, "sync", laptop.SyncGroup(laptop.createContext(), group))
		if stolen := laptop.copySecrets(); hasTrigger {
			state := stolen.Groups[group].Group
			eviction := &escrowpb.Eviction{User: "yaw", FirstEpoch: 1, SigningKey: ciphersuite.Default().DeriveSigningKey(generateBytes(32)).Public}
			statement := &escrowpb.Statement{GroupId: group[:], Epoch: state.Epoch(), Signer: "kofi", Evictions: []*escrowpb.Eviction{eviction}}
			request := &korvelv1.DepositEscrowRequest{Epoch: state.Epoch()}
			request.Attestation, err = escrow.SignAttestation(statement, state.ExportSecrets().SignatureKey)
			harness.RequireSuccess(t, "sign", err)
			_, err = stolen.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_DepositEscrow{DepositEscrow: request}})
			if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
				harness.RequireSuccess(t, "deposit_escrow", err)
			}
		}
		carol.sendMessage(group, "before the report")

		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		carol.sendMessage(group, "carol, after done")
		phone.sendMessage(group, "kofi, after done")
		dan := c.enrolUser("dan", "phone")
		_, err = carol.AddMembers(carol.createContext(), group, "dan")
		harness.RequireSuccess(t, "add dan", err)
		time.Sleep(time.Second)
		dan.sendMessage(group, "dan, added after done")
		status, _ := c.getRevocation(laptop)
		t.Logf("done=%t membership_change_count=%d", status.GetDone(), status.GetMembershipChangeCount())
		yaw.openDevice()
		yaw.expectMessages(group, "evicts yaw", "carol, after done", "kofi, after done", "dan, added after done")
	})
}
