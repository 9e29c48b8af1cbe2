package engine_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// installLeafWithOwnSigningKey has a key certified that no sibling has, and names it as the escrow key too.
func (c *compromisedDevice) installLeafWithOwnSigningKey() {
	key, valid := ciphersuite.Default().GenerateSigningKey(), c.createInnerCommit()
	reservation := &korvelv1.ReserveGenerationsRequest{
		EpochId: c.Keyring.Current().ID(), OperationType: 1, Count: 1, EscrowKey: key.Public,
	}
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_ReserveGenerations{ReserveGenerations: reservation}}))
	request := &korvelv1.InnerCommitRequest{
		Commit: valid.Commit.Marshal(), GroupInfo: valid.GroupInfo.Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: valid.Epoch.ID(), SigningKey: key.Public, EscrowKey: key.Public},
	}
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}}))
	response, err := c.session.Call(c.ctx,
		&korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}})
	c.requireNoError(err)
	records := response.GetAccount().GetRecords()
	leaf := mls.LeafOptions{Credential: mls.NewBasicCredential(records[len(records)-1].Credential), SignatureKey: key}
	result, err := c.Groups[c.group].Group.Commit(mls.CommitOptions{Leaf: leaf})
	c.requireNoError(err)
	c.submitOuterCommit(result.Message, result.GroupInfo)
}

func (c *compromisedDevice) revokeItself() {
	request := &korvelv1.RevokeRequest{DeviceKey: c.DeviceKey[32:]}
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: request}}))
}

func TestDepositOpensAlthoughTheThiefChoseTheSigningKeyOfTheLeaf(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, laptop)
	// The phone gets the escrow key after the laptop has deleted its derivation epoch.
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
	h.requireSuccess(laptop.DropEarlierEpochs())
	phone := h.linkDevice(laptop)
	phone.Disconnect()
	stolen := h.stealDevice(laptop, group)
	stolen.installLeafWithOwnSigningKey()
	stolen.revokeItself()
	// The revocation's reply can precede the seal, and a message in between is a gap.
	session := h.copyDevice(colleague, group).session
	h.waitUntil("the group is sealed", func() bool {
		body := &korvelv1.Request_AwaitUnseal{AwaitUnseal: &korvelv1.AwaitUnsealRequest{}}
		response, err := session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: body})
		h.requireNoError(err)
		return response.GetUnseal().GetSealed()
	})
	h.requireOfflineDelivery(group, colleague, phone)
}

func TestDeviceRefusesACredentialWithTheServicesEscrowKey(t *testing.T) {
	h := newHarness(t)
	p, laptop := h.startProxy(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	group := h.createGroup(phone, h.enrolUser())
	phone.Disconnect()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	secrets, err := laptop.ExportSecrets()
	h.requireNoError(errors.Join(err, laptop.Close()))
	authentic, forgedKey := secrets.Keyring.Current().Credential(), ciphersuite.Default().GenerateSigningKey().Public
	claims := grouptest.Must(credential.Parse(authentic))
	claims.EscrowKey = forgedKey
	forged := grouptest.Must(grouptest.Must(credential.NewIssuer(loadServiceKeys().Issuer)).Issue(*claims)).Marshal()
	var isForged atomic.Bool
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		encoded := grouptest.Must(frame.MarshalVT())
		if bytes.Contains(encoded, authentic) && len(forged) == len(authentic) {
			frame.Reset()
			_ = frame.UnmarshalVT(bytes.ReplaceAll(encoded, authentic, forged)) // The lengths are equal.
			isForged.Store(true)
		}
	})
	phone.Connect()
	h.requireNoError(phone.SyncAccount(h.ctx))
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	if key := h.exportEscrowKey(phone, group).Public; !isForged.Load() || key == nil {
		t.Fatalf("the credential was forged: %t, and the device has the leaf's escrow key %x, expected true and a key",
			isForged.Load(), key)
	}
}

// exportEscrowKey returns the key pair that the credential of the leaf of d names, if d has its derivation epoch.
func (h *harness) exportEscrowKey(d *fixture.Device, group engine.GroupID) mls.KeyPair {
	secrets := h.copyDevice(d, group)
	issued := grouptest.Must(credential.Parse(grouptest.Must(secrets.Groups[group].Group.OwnLeaf()).Credential.Identity))
	for _, epoch := range secrets.Keyring.Epochs() {
		if bytes.Equal(epoch.SigningPublicKey(), issued.GetEscrowKey()) {
			return epoch.ExportSigningKey()
		}
	}
	return mls.KeyPair{}
}
