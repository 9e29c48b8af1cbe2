package engine_test

import (
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func (h *harness) exportSecrets(d *fixture.Device) *engine.Secrets {
	h.Helper()
	secrets, err := d.ExportSecrets()
	h.requireNoError(err)
	return secrets
}

func (c *compromisedDevice) buildValidUpload(generation uint32) *korvelv1.UploadKeyPackagesRequest {
	batch, err := c.Keyring.CreateKeyPackages(virtualclient.Generation{EpochID: c.Keyring.Current().ID(), Number: generation},
		virtualclient.KeyPackageOptions{Count: 1})
	c.requireNoError(err)
	return engine.BuildUploadRequest(batch)
}

func (c *compromisedDevice) submitUpload(request *korvelv1.UploadKeyPackagesRequest) error {
	return getError(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}}))
}

func TestUploadMustNameOwnLeafOfCurrentEpoch(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	firstEpochID := h.exportSecrets(phone).Keyring.Current().ID()
	c := h.stealDevice(h.linkDevice(phone), engine.GroupID{})
	current := c.Keyring.Current()
	encodeUpload := func(epochID []byte, leaf mls.LeafIndex) []byte {
		return wire.AppendVector(wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, epochID), leaf), uint32(3)), nil)
	}
	for index, test := range []struct {
		upload   []byte
		expected korvelv1.Error_Code
	}{
		{encodeUpload(current.ID(), 0), korvelv1.Error_PERMISSION_DENIED},
		{encodeUpload(firstEpochID, current.OwnIndex()), korvelv1.Error_STALE_CREDENTIAL},
		{[]byte("text"), korvelv1.Error_INVALID_ARGUMENT},
	} {
		request := c.buildValidUpload(uint32(100 + index))
		request.Upload = test.upload
		if err := c.submitUpload(request); korvelv1.GetErrorCode(err) != test.expected {
			t.Errorf("upload %d returned %v, expected %s", index, err, test.expected)
		}
	}

	accepted := c.buildValidUpload(200)
	h.requireNoError(c.submitUpload(accepted))
	c.advanceInnerEpoch()
	h.requireNoError(c.submitUpload(accepted))
}

func TestTransferredEpochNeedsValidCredential(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	c := h.stealDevice(h.linkDevice(phone), engine.GroupID{})
	invented, err := virtualclient.CreateInnerGroup(generateSecret(), c.DeviceKey)
	h.requireNoError(err)
	forged, err := credential.Parse(c.Keyring.Current().Credential())
	h.requireNoError(err)
	forged.Epoch, forged.EpochID, forged.SigningKey = 1<<62, invented.Epoch.ID(), invented.Epoch.SigningPublicKey()
	c.Keyring.AddEpoch(invented.Epoch)
	h.requireNoError(c.Keyring.SetCredential(forged.EpochID, forged.Marshal()))
	request := &korvelv1.InnerMessageRequest{}
	request.Message, err = c.Inner.SealTransfer(c.Keyring.BeginTransfer())
	h.requireNoError(err)
	h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: request}}))

	h.requireNoError(phone.Sync(h.ctx))
	if h.exportSecrets(phone).Keyring.FindEpoch(forged.EpochID) != nil {
		t.Error("the device has adopted a derivation epoch with a forged credential")
	}
}

func TestSendCommitsAfterAnUnreadableMessageOfItsUser(t *testing.T) {
	h := newHarness(t)
	phone, colleague := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone)
	group := h.createGroup(phone, colleague)
	h.requireNoError(laptop.SyncGroup(h.ctx, group))
	c := h.stealDevice(laptop, group)
	_, encrypted, err := c.Keyring.Encrypt(c.Groups[group].Group, make([]byte, 100), nil)
	h.requireNoError(err)
	request := &korvelv1.SendRequest{Message: encrypted.Message.Marshal(), AfterSequence: c.Groups[group].Sequence}
	request.Message[len(request.Message)-1] ^= 1
	h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: request}}))
	h.receiveEvent(phone, engine.EventGap)

	position, err := phone.Send(h.ctx, group, []byte("text"))
	if epoch := c.Groups[group].Group.Epoch(); err != nil || position.Epoch <= epoch {
		t.Errorf("Send returned %+v, %v, expected an epoch after %d", position, err, epoch)
	}
}
