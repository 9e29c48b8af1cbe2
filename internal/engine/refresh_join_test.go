package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

func withoutReplacement(config *engine.Config) { config.Hooks.DisableReplacement = true }

// The phone follows the thief's commit, so its refresh is an ordinary commit. The offline tablet cannot follow it.
func TestSiblingJoinsAtTheRefreshAfterAWithheldEpoch(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone, tablet := h.linkDevice(laptop, withoutReplacement), h.linkDevice(laptop)
	group := h.createGroupWithSiblings(colleague, laptop, phone, tablet)
	tablet.Disconnect()
	c := h.stealDevice(laptop, group)
	next := c.createInnerCommit()
	c.submitInnerCommit(next.Commit, next.GroupInfo, next.Epoch.ID(), next.Epoch.SigningPublicKey()) // It has no sealed epoch.
	h.requireNoError(phone.SyncAccount(h.ctx))
	c.Inner = next.Inner
	c.Keyring.AddEpoch(next.Epoch)
	h.requireNoError(c.Keyring.SetCredential(next.Epoch.ID(), h.exportSecrets(phone).Keyring.Current().Credential()))
	result, err := c.Keyring.Commit(virtualclient.Generation{EpochID: next.Epoch.ID()}, c.Groups[group].Group, mls.CommitOptions{})
	h.requireNoError(err)
	c.submitOuterCommit(result.Message, result.GroupInfo)
	h.requireNoError(phone.Sync(h.ctx))
	c.expireAccountLog()
	h.requireNoError(phone.Sync(h.ctx))

	h.revokeDevice(phone, laptop)
	position, err := colleague.Send(h.ctx, group, nil)
	h.requireNoError(err)
	h.requireMessageAt(phone, position)
	h.requireNoError(phone.ResyncGroup(h.ctx, group)) // The service lists only this later join.
	h.requireNoError(phone.Close())
	tablet.Connect()
	h.requireMessageAt(tablet, position)
	h.requireDelivery(group, tablet, colleague)
}
