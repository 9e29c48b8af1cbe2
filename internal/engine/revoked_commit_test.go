package engine_test

import (
	"bytes"
	"errors"
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// submitWrongPathSecret makes a commit that all but member can follow, the siblings too.
func (c *compromisedDevice) submitWrongPathSecret(member *fixture.Device) {
	state := c.Groups[c.group].Group
	index, _, err := state.Tree().FindLeaf([]byte(member.User()))
	c.requireNoError(err)
	generation := virtualclient.Generation{EpochID: c.Keyring.Current().ID(), Number: 1000}
	c.requireNoError(stolen.CommitWithWrongLeafKey(c.Config, state, index, func(state *mls.Group) error {
		result, err := c.Keyring.Commit(generation, state, mls.CommitOptions{})
		if err == nil {
			c.submitOuterCommit(result.Message, result.GroupInfo)
		}
		return err
	}))
}

// submitWrongWelcome adds joiner by a commit that all other members can follow.
func (c *compromisedDevice) submitWrongWelcome(joiner *fixture.Device) {
	claimed, err := c.enrolUser().ClaimKeyPackage(c.ctx, joiner.User())
	c.requireNoError(err)
	proposal := mls.NewAddProposal(grouptest.Must(mls.ParseKeyPackage(claimed.Data)))
	result, err := c.Groups[c.group].Group.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{proposal}, OmitPath: true})
	c.requireNoError(err)
	(&attackedGroup{compromisedDevice: c}).submitWithCorruptWelcome(result)
}

func TestMessageAfterATheftReachesAMemberWhomTheThiefDesynchronizedUnnoticed(t *testing.T) {
	tier.SkipIfShort(t)
	for _, name := range []string{"path secret", "Welcome", "path secret and eviction", "path secret and leave"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, sender, offline := h.enrolUser(), h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(sender, phone)
			if name != "Welcome" {
				h.requireSuccess(sender.AddMembers(h.ctx, group, offline.User()))
			}
			h.requireNoError(errors.Join(laptop.SyncGroup(h.ctx, group), offline.Sync(h.ctx)))
			offline.Disconnect()
			thief := h.stealDevice(laptop, group)
			if name == "Welcome" {
				thief.submitWrongWelcome(offline)
			} else {
				thief.submitWrongPathSecret(offline)
			}
			h.requireNoError(sender.SyncGroup(h.ctx, group))
			switch name {
			case "path secret and eviction":
				phone.Disconnect()
				thief.revokeItself()
			case "path secret and leave":
				thief.leaveGroup(sender)
				h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			default:
				h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			}
			thief.waitForRepairRequirement(sender)
			h.requireOfflineDelivery(group, sender, offline)
		})
	}
}

func (c *compromisedDevice) leaveGroup(member *fixture.Device) {
	body := &korvelv1.Request_Leave{Leave: &korvelv1.LeaveRequest{}}
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: body}))
	c.waitUntil("the user has left", func() bool {
		c.requireNoError(member.SyncGroup(c.ctx, c.group))
		return grouptest.Must(member.GetGroup(c.group)).MemberCount == 2
	})
}

// waitForRepairRequirement waits for the seal, which Revoke can precede. The revocation's status omits the groups that
// the user has left.
func (c *compromisedDevice) waitForRepairRequirement(member *fixture.Device) {
	session := c.copyDevice(member, c.group).session
	body := &korvelv1.Request_LeaseRepair{LeaseRepair: &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}}
	c.waitUntil("the group knows of the revocation", func() bool {
		response, err := session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: body})
		c.requireNoError(err)
		return len(response.GetRepairLease().GetUnjoinedUsers()) > 0
	})
}

func TestRepairAfterATheftSparesMembersWhoHaveCommittedSince(t *testing.T) {
	h := newHarness(t)
	laptop, sender, active, silent := h.enrolUser(), h.enrolUser(), h.enrolUser(withClientVersion3), h.enrolUser(withClientVersion3)
	phone := h.linkDevice(laptop)
	group := h.createGroup(sender, phone, active, silent)
	silent.Disconnect()
	h.copyDevice(laptop, group).submitWrongPathSecret(silent)
	h.requireSuccess(active.UpdateLeaf(h.ctx, group))
	active.Disconnect() // Otherwise the service may invite it to commit.
	h.requireNoError(sender.SyncGroup(h.ctx, group))
	findLeafKey := func(member *fixture.Device) []byte { return h.findLeafKey(sender, group, member) }
	activeKey, silentKey := findLeafKey(active), findLeafKey(silent)
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.copyDevice(sender, group).waitForRepairRequirement(sender)
	h.requireOfflineDelivery(group, sender, silent)
	if isKept, isReplaced := bytes.Equal(findLeafKey(active), activeKey), !bytes.Equal(findLeafKey(silent), silentKey); !isKept || !isReplaced {
		t.Fatalf("the active member's leaf is kept: %t, and the silent member's is replaced: %t, expected both", isKept, isReplaced)
	}
}
