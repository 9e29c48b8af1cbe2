package engine_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// replacementTest is a user whose phone uploads Replacements but never refreshes a group itself, so that every
// refresh is a Replacement however slow the machine is. Only committer accepts invitations.
type replacementTest struct {
	*harness
	proxy                              *proxy
	laptop, phone, committer, observer *fixture.Device
	group                              engine.GroupID
	// uploaded is the latest Replacement that the service has accepted.
	uploaded atomic.Pointer[korvelv1.Replacement]
}

// withoutTakeover leaves each group to the other members, unless the service reports it as unattended.
func withoutTakeover(config *engine.Config) {
	config.TakeoverTimeout, config.Hooks.DisableHedging = time.Hour, true
}

func withoutInvitedCommits(config *engine.Config) { config.DisableSharedRefresh = true }

func newReplacementTest(t *testing.T, phoneOptions ...option) *replacementTest {
	r := &replacementTest{harness: newHarness(t)}
	r.proxy = r.startProxy()
	r.proxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		updates := slices.Clone(frame.AccountUpdates)
		for _, response := range frame.Responses {
			updates = append(updates, response.GetAccount())
		}
		for _, update := range slices.DeleteFunc(updates, func(update *korvelv1.AccountUpdate) bool { return update == nil }) {
			update.UnattendedGroupIds = nil
		}
	})
	r.proxy.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if replacement := request.GetUploadKeyPackages().GetReplacement(); replacement != nil && response.GetError() == nil {
			r.uploaded.Store(replacement)
		}
	})
	r.laptop, r.committer, r.observer = r.enrolUser(withoutTakeover), r.enrolUser(), r.enrolUser(withoutInvitedCommits)
	r.phone = r.linkDevice(r.laptop, append(phoneOptions, r.proxy.configureDevice, withoutTakeover)...)
	r.group = r.createGroup(r.committer, r.phone, r.observer)
	r.requireNoError(r.laptop.SyncGroup(r.ctx, r.group))
	return r
}

// offerReplacement revokes stolen, and returns when the service has stored the Replacement and sealed the groups.
func (r *replacementTest) offerReplacement(stolen *fixture.Device) {
	r.Helper()
	r.requireNoError(stolen.Close())
	r.uploaded.Store(nil)
	r.requireSuccess(r.phone.Revoke(r.ctx, stolen.ID()))
	r.waitUntil("the Replacement is uploaded and the groups are sealed", func() bool {
		return r.uploaded.Load() != nil && grouptest.Must(r.phone.GetRevocation(r.ctx, stolen.ID())).Sealed
	})
}

// requireReplacedCount waits until the revocation of stolen is done.
func (r *replacementTest) requireReplacedCount(sibling, stolen *fixture.Device, expected uint32) {
	r.Helper()
	status, err := sibling.WatchRevocation(r.ctx, stolen.ID(), nil)
	if err != nil || status.DelegatedCount != expected || status.RefreshedCount != expected {
		r.Fatalf("the status is %v with error %v, expected %d replaced groups and no other refresh", status, err, expected)
	}
}

// replaceLeaves revokes stolen, and waits until the user's leaf is replaced in groupCount groups.
func (r *replacementTest) replaceLeaves(stolen *fixture.Device, groupCount uint32) {
	r.Helper()
	r.offerReplacement(stolen)
	r.requireReplacedCount(r.phone, stolen, groupCount)
}

// takeEvents returns the group events of d up to the end of the group's log.
func (r *replacementTest) takeEvents(d *fixture.Device) (events []engine.Event) {
	r.Helper()
	r.requireNoError(d.SyncGroup(r.ctx, r.group))
	cancelled, cancel := context.WithCancel(r.ctx)
	cancel()
	for {
		event, err := d.Receive(cancelled)
		if errors.Is(err, context.Canceled) {
			return events
		}
		r.requireNoError(err)
		if event.Device == nil {
			events = append(events, event)
		}
	}
}

// verifyConvergence has the committer and each of siblings send to the others.
func (r *replacementTest) verifyConvergence(siblings ...*fixture.Device) {
	r.Helper()
	r.requireDelivery(r.group, r.committer, siblings...)
	for _, sibling := range siblings {
		r.requireDelivery(r.group, sibling, r.committer, r.observer)
	}
	r.waitUntil("the siblings agree", func() bool { return getError(fixture.VerifyAgreement(r.ctx, siblings...)) == nil })
}
