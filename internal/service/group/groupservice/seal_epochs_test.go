package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestEachStaleLeafSealsTheGroup(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		sender, owners := f.members[0], f.members[1:]
		for _, owner := range owners {
			f.sealMember(owner, 1)
			f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		}
		for _, owner := range owners {
			f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
			f.refreshMember(owner, 1)
		}
		f.requireSendResult(sender, 0)
	})
}

func TestSealClosesEveryEarlierEpochForGood(t *testing.T) {
	for name, endSeal := range map[string]func(f *fixture, colleague, owner *grouptest.Member){
		"refresh": func(f *fixture, _, owner *grouptest.Member) { f.refreshMember(owner, 1) },
		"removal": func(f *fixture, colleague, owner *grouptest.Member) {
			f.commitProposals(colleague, owner.BuildRemove())
		},
		"resync": func(f *fixture, _, owner *grouptest.Member) {
			owner.IssueCredential(1)
			f.resyncMember(owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				sender, owner := f.members[0], f.members[1]
				control, previous := sender.BuildMessage("control"), sender.BuildMessage("previous epoch")
				f.commitProposals(sender)
				f.syncMembers(sender)
				f.requireSuccess(sender, control)
				messages := []*korvelv1.SendRequest{previous, sender.BuildMessage("current epoch")}
				f.sealMember(owner, 1)
				for _, message := range messages {
					f.requireError(sender, message, korvelv1.Error_GROUP_SEALED)
				}
				endSeal(f, sender, owner)
				for _, message := range messages {
					f.requireError(sender, message, korvelv1.Error_WRONG_EPOCH)
				}
				f.requireSendResult(sender, 0)
			})
		})
	}
}
