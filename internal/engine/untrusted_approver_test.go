package engine_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// approveNewDevice commits its Add in the account's inner group, and sends it a Welcome to welcomeGroup.
func (c *compromisedDevice) approveNewDevice(welcomeGroup *virtualclient.InnerGroup, transfer *virtualclient.Transfer) *fixture.Device {
	return c.startDevice(func(ctx context.Context, config engine.Config) (*engine.Device, error) {
		link, err := engine.BeginLink(ctx, config)
		c.requireNoError(err)
		response, err := c.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}})
		c.requireNoError(err)
		devices, change := response.GetDevices().Devices, virtualclient.InnerChange{Transfer: transfer}
		index := slices.IndexFunc(devices, func(device *korvelv1.Device) bool { return device.State == korvelv1.Device_LINKING })
		change.Add, err = mls.ParseKeyPackage(devices[index].KeyPackage)
		c.requireNoError(err)
		committed, err := c.Inner.Commit(change)
		c.requireNoError(err)
		welcomed := committed
		if welcomeGroup != c.Inner {
			welcomed, err = welcomeGroup.Commit(change)
			c.requireNoError(err)
		}
		request := &korvelv1.InnerCommitRequest{
			Commit: committed.Commit.Marshal(), GroupInfo: committed.GroupInfo.Marshal(),
			Welcome:    (&mls.Message{Welcome: welcomed.Welcome}).Marshal(),
			Credential: &korvelv1.CredentialRequest{EpochId: welcomed.Epoch.ID(), SigningKey: welcomed.Epoch.SigningPublicKey()},
		}
		c.requireSuccess(c.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}}))
		return link.Wait(ctx)
	}, c.User)
}

func TestRevocationAfterLinkByStolenApprover(t *testing.T) {
	tier.SkipIfShort(t)
	approveWithCursor := func(cursor *storepb.TransferredGroup, hasSecrets bool) func(*compromisedDevice) *fixture.Device {
		return func(c *compromisedDevice) *fixture.Device {
			encoded, err := cursor.MarshalVT()
			c.requireNoError(err)
			transfer := c.Keyring.BeginTransfer()
			if hasSecrets {
				transfer.AddGroup(c.Groups[c.group].Group, encoded)
			} else {
				transfer.AddGroupID(c.group[:], encoded)
			}
			return c.approveNewDevice(c.Inner, transfer)
		}
	}
	const headSequence = 3
	oversizedRemovals := map[string]uint64{strings.Repeat("x", 1<<17): 1 << 30}
	for index := range korvelv1.MaxSeenRemovals {
		oversizedRemovals[fmt.Sprintf("%0255d", index)] = 1 << 30
	}
	for name, approve := range map[string]func(*compromisedDevice) *fixture.Device{
		"another inner group": func(c *compromisedDevice) *fixture.Device {
			creation, err := virtualclient.CreateInnerGroup(generateSecret()[:korvelv1.GroupIDBytes], c.DeviceKey)
			c.requireNoError(err)
			return c.approveNewDevice(creation.Inner, c.Keyring.BeginTransfer())
		},
		"later inner epoch": func(c *compromisedDevice) *fixture.Device {
			fork := c.Inner
			for range 5 {
				unsent, err := fork.Commit(virtualclient.InnerChange{})
				c.requireNoError(err)
				fork = unsent.Inner
			}
			return c.approveNewDevice(fork, c.Keyring.BeginTransfer())
		},
		"removal after the head":    approveWithCursor(&storepb.TransferredGroup{Sequence: 1 << 30, IsRemoved: true}, false),
		"removal at the head":       approveWithCursor(&storepb.TransferredGroup{Sequence: headSequence, IsRemoved: true}, false),
		"cursor after the head":     approveWithCursor(&storepb.TransferredGroup{Sequence: 1 << 30}, true),
		"old epoch at the head":     approveWithCursor(&storepb.TransferredGroup{Sequence: headSequence}, true),
		"distant unrepaired epoch":  approveWithCursor(&storepb.TransferredGroup{Sequence: 2, UnrepairedEpoch: 1 << 62}, true),
		"distant unconfirmed epoch": approveWithCursor(&storepb.TransferredGroup{Sequence: 2, UnconfirmedEpoch: 1 << 62}, true),
		"invented removal":          approveWithCursor(&storepb.TransferredGroup{Sequence: 2, SeenRemovals: map[string]uint64{"ama": 1 << 30}}, true),
		"oversized removals":        approveWithCursor(&storepb.TransferredGroup{Sequence: 2, SeenRemovals: oversizedRemovals}, true),
		"malformed past epochs":     approveWithCursor(&storepb.TransferredGroup{Sequence: 2, PastEpochs: []byte("text")}, true),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague := h.enrolUser(), h.enrolUser()
			group := h.createGroup(colleague, laptop)
			thief := h.stealDevice(laptop, group)
			position, err := colleague.UpdateLeaf(h.ctx, group)
			if err != nil || position.Sequence != headSequence {
				t.Fatalf("UpdateLeaf returned %+v, %v, expected sequence %d", position, err, headSequence)
			}
			colleague.Disconnect()
			phone := approve(thief)
			h.revokeDevice(phone, laptop)
			colleague.Connect()
			h.requireDelivery(group, colleague, phone)
			h.requireDelivery(group, phone, colleague)
			if count, _ := h.measureStore(phone.Config.Store, "removal/"); count != 0 {
				t.Errorf("the store has %d removals to repeat after a restore, expected none", count)
			}
		})
	}
}

func TestLinkDropsARemovalThatTheLogContradicts(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, laptop)
	thief := h.stealDevice(laptop, group)
	cursor, err := (&storepb.TransferredGroup{Sequence: 2, SeenRemovals: map[string]uint64{colleague.User(): 2}}).MarshalVT()
	h.requireNoError(err)
	transfer := thief.Keyring.BeginTransfer()
	transfer.AddGroup(thief.Groups[group].Group, cursor)
	phone := thief.approveNewDevice(thief.Inner, transfer)
	h.revokeDevice(phone, laptop)
	h.requireDelivery(group, phone, colleague)
	if count, _ := h.measureStore(phone.Config.Store, "removal/"); count != 0 {
		t.Errorf("the store has %d removals to repeat after a restore, expected none", count)
	}
}

func TestLinkDropsTheRemovalsOfAGroupThatTheUserHasLeft(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, laptop)
	thief := h.stealDevice(laptop, group)
	position, err := colleague.RemoveMembers(h.ctx, group, laptop.User())
	h.requireNoError(err)
	forged := &storepb.TransferredGroup{Sequence: position.Sequence, IsRemoved: true, SeenRemovals: map[string]uint64{colleague.User(): 2}}
	cursor, err := forged.MarshalVT()
	h.requireNoError(err)
	transfer := thief.Keyring.BeginTransfer()
	transfer.AddGroupID(group[:], cursor)
	phone := thief.approveNewDevice(thief.Inner, transfer)
	if count, _ := h.measureStore(h.createStoreBackup(phone), "removal/"); count != 0 {
		t.Errorf("the store has %d removals to repeat after a restore, expected none", count)
	}
}
