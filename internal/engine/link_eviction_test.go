package engine_test

import (
	"slices"
	"sync"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The message follows the export of the groups and precedes the link. With a stale leaf, it would evict the user, and
// its deposit would lack the new device.
func TestMessageSentDuringALinkReachesTheNewDevice(t *testing.T) {
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice, withoutBackgroundCommits)
	group := h.createGroup(colleague, phone)
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	send := sync.OnceFunc(func() {
		if _, err := colleague.Send(h.ctx, group, []byte("text")); err != nil {
			t.Error(err)
		}
	})
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if len(request.GetInnerCommit().GetWelcome()) > 0 {
			send()
		}
	}))
	h.requireTexts(h.linkDevice(phone), group, "text")
}

// A repair evicts the user with the devices that the account had at its commit, and the account learns of that later.
// No device rejoins in the background here, and the proxy hides the report.
func TestDeviceLinkedBeforeTheReportOfAnEvictionReadsTheLaterMessages(t *testing.T) {
	for _, name := range []string{"evicted before the link", "evicted during the link", "proposed during the link"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p, colleague := h.startProxy(), h.enrolUser(withoutBackgroundCommits)
			phone := h.enrolUser(p.configureDevice, withoutBackgroundCommits)
			group := h.createGroup(colleague, phone)
			h.waitUntil("the account lists the group", func() bool {
				h.requireNoError(phone.Sync(h.ctx))
				return phone.IsIndexed(group)
			})
			p.setFrameEditor(hideEvictionReports)
			repairer := h.copyDevice(colleague, group)
			evict := sync.OnceFunc(func() {
				request := &korvelv1.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{phone.User()}}
				_, err := repairer.session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
				if err == nil && name != "proposed during the link" {
					_, err = colleague.Send(h.ctx, group, nil)
				}
				if err != nil {
					t.Error(err)
				}
			})
			if name == "evicted before the link" {
				evict()
			}
			p.observeRequest.Store(new(func(request *korvelv1.Request) {
				if len(request.GetInnerCommit().GetWelcome()) > 0 {
					evict()
				}
			}))
			tablet := h.linkDevice(phone, withoutBackgroundCommits)
			position, err := colleague.Send(h.ctx, group, []byte("text"))
			h.requireNoError(err)
			members, err := colleague.ListMembers(group)
			if err != nil || !slices.Contains(members, phone.User()) {
				t.Fatalf("after the link the members are %v with error %v, expected a leaf of the user", members, err)
			}
			h.requireMessageAt(tablet, position)
		})
	}
}

func hideEvictionReports(frame *korvelv1.ServerFrame) {
	for _, update := range listAccountUpdates(frame) {
		update.Memberships = slices.DeleteFunc(update.Memberships, func(membership *korvelv1.Membership) bool {
			return membership.State == korvelv1.Membership_EVICTED
		})
	}
}
