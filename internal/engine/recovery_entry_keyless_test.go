package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A commit adds a user and publishes a wrong external_pub, so another member's resync desynchronizes everybody. The
// added user has no recovery key, and so does not know the epoch of the other members' key.
func TestRepairByAMemberWithoutARecoveryKeyRestoresTheOthers(t *testing.T) {
	runWithControls(t, func(h *harness, c triggerCase) {
		added, resyncing, repairer := h.enrolUser(), h.enrolUser(withoutBackgroundCommits), h.enrolUser()
		g := createStolenGroup(h, h.enrolUser(c.victimOptions...), resyncing, repairer)
		claimed := grouptest.Must(g.sender.ClaimKeyPackage(h.ctx, added.User()))
		added.Disconnect()
		g.sender.Disconnect()
		g.phone.Disconnect()
		proposal := mls.NewAddProposal(grouptest.Must(mls.ParseKeyPackage(claimed.Data)))
		result := grouptest.Must(g.thief.Groups[g.id].Group.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{proposal}, OmitPath: true}))
		wrong := g.thief.replaceSecret(g.thief.Config, result.Group, func(s *mls.MemberSecrets) { s.ExternalSecret = generateSecret() })
		g.thief.submitCommitRequest(result.Group, &korvelv1.CommitRequest{
			Commit: result.Message.Marshal(), GroupInfo: grouptest.Must(wrong.SignGroupInfo(mls.GroupInfoOptions{})).Marshal(),
			Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
		})
		resyncing.Connect()
		h.requireNoError(resyncing.ResyncGroup(h.ctx, g.id))
		resyncing.Disconnect()
		if c.hasTrigger {
			repairer = added
		}
		repairer.Connect()
		h.receiveEvent(repairer, engine.EventMalformedCommit)
		h.requireOfflineDelivery(g.id, repairer, g.victim)
	})
}
