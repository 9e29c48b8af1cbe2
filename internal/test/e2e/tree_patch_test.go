package e2e

import (
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/stolen"
)

// The size of a resync must not grow with the group, or a thief who forces one everywhere breaks P3 on a phone.
func TestResyncDownloadsOnlyAPatchOfTheTree(t *testing.T) {
	const memberCount, maxPatchBytes = 40, 1500 // The whole pruned tree compresses to 11 KB.
	for name, losesState := range map[string]bool{"behind": false, "restarted after losing the state": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, nil)
			phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
			members, users := s.enrolUsers(memberCount)
			for _, member := range append(members, s.colleague) {
				member.Disconnect()
			}
			group, err := s.laptop.CreateGroupWith(s.ctx, append(users, s.colleague.User())...)
			s.requireNoError(err)
			s.requireNoError(phone.SyncGroup(s.ctx, group))
			if losesState {
				s.stealLaptop()
				s.requireSuccess(s.thief.Perform(s.ctx, stolen.ActionHijackLeaf))
				s.waitForEvent(phone, engine.EventMalformedCommit)
			}
			s.requireNoError(phone.Close())
			if !losesState {
				s.requireSuccess(s.laptop.Send(s.ctx, group, make([]byte, 300*memberCount)))
			}

			var treeBytes atomic.Int64
			client := s.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
				treeBytes.Add(int64(len(attempt.Response.GetGroupInfo().GetTree())))
			}})
			phone = s.openDevice("phone", phone.Config.Store, func(config *engine.Config) { config.Client = client })
			s.revokeAndWatch(phone)
			if count := treeBytes.Load(); count == 0 || count > maxPatchBytes {
				t.Errorf("the resync downloaded %d bytes of the tree, expected 1 to %d", count, maxPatchBytes)
			}
			s.groups = append(s.groups, group)
			s.colleague.Connect()
			s.verifyDelivery(phone, s.colleague)
		})
	}
}
