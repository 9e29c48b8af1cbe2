package e2e

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func getKey(d *fixture.Device) []byte { return new(d.ID())[:] }

// requireReview reads the laptop's review, and compares it with the names of its active devices and added users.
func (s *scenario) requireReview(client undo.ReviewClient, isOpen bool, expectedNames ...string) *korvelv1.Review {
	s.t.Helper()
	review, err := client.GetReview(s.ctx, getKey(s.laptop))
	s.requireNoError(err)
	var names []string
	for _, device := range review.Devices {
		if device.State == korvelv1.Device_ACTIVE {
			names = append(names, device.Name)
		}
	}
	for _, addition := range review.Additions {
		names = append(names, addition.User)
	}
	slices.Sort(names)
	slices.Sort(expectedNames)
	if review.IsOpen != isOpen || !slices.Equal(names, expectedNames) {
		s.t.Fatalf("the review has is_open=%t and lists %q, expected %t and %q", review.IsOpen, names, isOpen, expectedNames)
	}
	return review
}

// dialHelpDesk gives s.ctx an administrator's token, which the requests of devices ignore.
func (s *scenario) dialHelpDesk() undo.ReviewClient {
	ctx, client := s.dialAdmin()
	s.ctx = ctx
	return admin.NewReviewClient(client, s.user)
}

func TestReviewListsAndRemovesWhatTheThiefAdded(t *testing.T) {
	s := newScenario(t, nil)
	signInCount := 0
	phone := s.linkDevice("phone", func(config *engine.Config) { config.SignIn = countSignIns(config.SignIn, &signInCount) })
	s.createGroups(1)
	group, mallory, trudy, oscar := s.groups[0], s.enrolUser("mallory"), s.enrolUser("trudy"), s.enrolUser("oscar")
	s.addAndSync(s.laptop, mallory, group)
	s.addAndSync(mallory, trudy, group)
	intermediate := s.linkDevice("intermediate")
	implant := s.startDevice(intermediate.LinkSibling, s.user, "implant", nil)
	s.requireSuccess(intermediate.Revoke(s.ctx, intermediate.ID())) // It must hide no entry.
	s.requireNoError(implant.SyncGroup(s.ctx, group))
	s.addAndSync(implant, oscar, group)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))

	status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
	s.requireNoError(err)
	review, client := status.Review, phone.NewReviewClient()
	if !review.IsOpen || !review.IsComplete || len(review.Devices) != 2 || len(review.Additions) != 2 ||
		!bytes.Equal(review.Devices[1].ApprovedBy, getKey(intermediate)) || review.Devices[1].ApprovedUnixMs == 0 {
		t.Fatalf("the status has the review %v, expected an open one with two devices and two additions", review)
	}
	s.verifyDelivery(s.colleague, phone, implant, mallory, trudy) // Nothing cascades unasked.

	signInCount = 0
	s.requireSuccess(client.DecideReview(s.ctx, review, [][]byte{getKey(implant)}, review.Additions))
	if signInCount != 1 {
		t.Errorf("the decision took %d sign-ins, expected 1", signInCount)
	}
	review = s.requireReview(client, true, oscar.User()) // The first list lacked that user.
	s.requireSuccess(client.DecideReview(s.ctx, review, nil, review.Additions))
	s.requireReview(client, false)
	s.requireSuccess(phone.WatchRevocation(s.ctx, implant.ID(), nil))
	for _, removed := range []*fixture.Device{mallory, trudy, oscar} {
		_, err = removed.UpdateLeaf(s.ctx, group)
		s.requireErrorIs(err, engine.ErrNotMember)
	}
	_, err = implant.ListDevices(s.ctx)
	s.requireErrorIs(err, engine.ErrRevoked)
	s.verifyDelivery(s.colleague, phone)
}

func TestApprovedDeviceClosesOnlyItsOwnReview(t *testing.T) {
	s := newScenario(t, nil)
	phone, implant, helpDesk := s.linkDevice("phone"), s.linkDevice("implant"), s.dialHelpDesk()
	s.requireSuccess(implant.Revoke(s.ctx, s.laptop.ID())) // The thief reports first.
	s.requireSuccess(implant.NewReviewClient().DecideReview(s.ctx, s.requireReview(implant.NewReviewClient(), true, "phone"), nil, nil))
	s.requireReview(implant.NewReviewClient(), false, "phone")
	s.requireReview(phone.NewReviewClient(), true, "implant")
	review := s.requireReview(helpDesk, true, "implant", "phone")
	s.requireSuccess(helpDesk.DecideReview(s.ctx, review, nil, nil))
	s.requireReview(phone.NewReviewClient(), false, "implant")
}

func TestDecisionOfARevokedDeviceIsVoid(t *testing.T) {
	s := newScenario(t, nil)
	desktop, helpDesk := s.laptop, s.dialHelpDesk()
	s.laptop = s.linkDevice("second laptop")
	s.linkDevice("implant")
	s.requireSuccess(desktop.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(desktop.NewReviewClient().DecideReview(s.ctx, s.requireReview(helpDesk, true, "implant"), nil, nil))
	s.requireReview(helpDesk, false, "implant")
	s.requireSuccess(desktop.Revoke(s.ctx, desktop.ID()))
	s.requireReview(helpDesk, true, "implant")
}

func TestDecisionNeedsASignInAndSparesTheReporter(t *testing.T) {
	s := newScenario(t, nil)
	desktop := s.laptop
	s.laptop = s.linkDevice("second laptop")
	phone, tablet, helpDesk := s.linkDevice("phone"), s.linkDevice("tablet"), s.dialHelpDesk()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	review := s.requireReview(helpDesk, true, "phone", "tablet")
	for name, key := range map[string][]byte{"the reporter": getKey(phone), "the caller": getKey(tablet), "an unlisted device": getKey(desktop)} {
		_, err := tablet.NewReviewClient().DecideReview(s.ctx, review, [][]byte{key}, nil)
		if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
			t.Errorf("the revocation of %s returned %v, expected INVALID_ARGUMENT", name, err)
		}
	}
	buildSignIn := func(user string, action korvelv1.SignIn_Action, caller *fixture.Device, count uint64) *korvelv1.SignIn {
		token, err := s.Cluster.SignIn(user)(s.ctx, korvelv1.ComputeSignInNonce(action, slices.Concat(getKey(s.laptop), getKey(caller)), count, nil))
		s.requireNoError(err)
		return &korvelv1.SignIn{IdToken: token, RevocationCount: count}
	}
	decide := func(signIn *korvelv1.SignIn) error {
		return phone.NewReviewClient().CallDecide(s.ctx,
			&korvelv1.DecideReviewRequest{DeviceKey: getKey(s.laptop), SignIn: signIn, RevokedKeys: [][]byte{getKey(tablet)}})
	}
	for name, signIn := range map[string]*korvelv1.SignIn{
		"no token":                       nil,
		"another user's token":           buildSignIn(s.colleague.User(), korvelv1.SignIn_REVIEW, phone, 1),
		"the token of another action":    buildSignIn(s.user, korvelv1.SignIn_UNDO, phone, 1),
		"the token of another device":    buildSignIn(s.user, korvelv1.SignIn_REVIEW, tablet, 1),
		"a token from before the report": buildSignIn(s.user, korvelv1.SignIn_REVIEW, phone, 0),
	} {
		if code := korvelv1.GetErrorCode(decide(signIn)); code != korvelv1.Error_PERMISSION_DENIED && code != korvelv1.Error_STALE_SIGN_IN {
			t.Errorf("a decision with %s has code %s, expected a refusal", name, code)
		}
	}
	s.requireReview(helpDesk, true, "phone", "tablet")
	s.requireNoError(decide(buildSignIn(s.user, korvelv1.SignIn_REVIEW, phone, 1)))
	s.requireReview(helpDesk, true, "phone")
}

func TestAdditionAfterTheOwnersExclusionKeepsTheReviewOpen(t *testing.T) {
	s := newScenario(t, nil)
	phone, implant, helpDesk := s.linkDevice("phone"), s.linkDevice("implant"), s.dialHelpDesk()
	s.createGroups(1)
	group, mallory, trudy := s.groups[0], s.enrolUser("mallory"), s.enrolUser("trudy")
	s.addAndSync(s.laptop, mallory, group)
	s.requireNoError(implant.SyncGroup(s.ctx, group))
	s.requireNoError(implant.LeaveGroup(s.ctx, group))
	s.requireNoError(mallory.SyncGroup(s.ctx, group))
	s.requireSuccess(mallory.Send(s.ctx, group, []byte("commits the leave")))
	s.addAndSync(mallory, trudy, group)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	client := phone.NewReviewClient()
	review, err := client.DecideReview(s.ctx, s.requireReview(client, true, "implant", mallory.User()), [][]byte{getKey(implant)}, nil)
	if err != nil || !review.IsOpen || !review.NeedsAdministrator {
		t.Fatalf("the decision returned %v and error %v, expected an open review that needs an administrator", review, err)
	}
	review = s.requireReview(helpDesk, true, "phone", mallory.User(), trudy.User())
	s.requireSuccess(helpDesk.DecideReview(s.ctx, review, nil, review.Additions))
	s.requireReview(client, false)
}

func TestStatusLeadsToEveryAddition(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	var users []string
	for range 8 {
		users = append(users, s.enrolUser("added").User())
	}
	for range 13 {
		s.requireSuccess(s.laptop.CreateGroupWith(s.ctx, users...))
	}
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
	s.requireNoError(err)
	first := status.Review
	second, err := phone.NewReviewClient().CallGet(s.ctx, &korvelv1.GetReviewRequest{DeviceKey: first.DeviceKey, Cursor: first.NextCursor})
	s.requireNoError(err)
	entries := slices.Concat(undo.ListReviewEntries(first), undo.ListReviewEntries(second))
	if slices.Sort(entries); len(first.Additions) != 100 || len(entries) != 104 || len(slices.Compact(entries)) != 104 {
		t.Fatalf("the pages have %d and %d additions, expected 100 and 4 others", len(first.Additions), len(second.Additions))
	}
	s.requireSuccess(phone.NewReviewClient().DecideReview(s.ctx, first, nil, nil)) // The first page does not cover the rest.
	s.requireReview(phone.NewReviewClient(), true, slices.Repeat(users, 13)...)
}

func countSignIns(signIn func(context.Context, string) (string, error), count *int) func(context.Context, string) (string, error) {
	return func(ctx context.Context, nonce string) (string, error) {
		*count++
		return signIn(ctx, nonce)
	}
}

func TestRecoveringDeviceClosesOnlyItsOwnReview(t *testing.T) {
	s := newScenario(t, nil)
	helpDesk := s.dialHelpDesk()
	s.requireSuccess(s.laptop.CreateGroupWith(s.ctx, s.colleague.User()))
	client := s.startDevice(engine.Recover, s.user, "implant", nil).NewReviewClient()
	s.requireSuccess(client.DecideReview(s.ctx, s.requireReview(client, true, s.colleague.User()), nil, nil))
	s.requireReview(client, false)
	s.requireReview(helpDesk, true, "implant", s.colleague.User())
}
