package e2e

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *scenario) buildSignIn(user string, action korvelv1.SignIn_Action, id engine.ID, revocationCount uint64) *korvelv1.SignIn {
	signIn := &korvelv1.SignIn{RevocationCount: revocationCount, Salt: make([]byte, 16)}
	var err error
	signIn.IdToken, err = s.Cluster.SignIn(user)(s.ctx, korvelv1.ComputeSignInNonce(action, id[:], revocationCount, signIn.Salt))
	s.requireNoError(err)
	return signIn
}

// The owner has retired the laptop, and a thief has the phone.
func TestUndoByADeviceNeedsTheOwnersSignIn(t *testing.T) {
	s := newScenario(t, nil)
	phone, retiredID := s.linkDevice("phone"), s.laptop.ID()
	s.createGroups(1)
	s.addAndSync(s.laptop, s.enrolUser("invited"), s.groups[0])
	s.requireSuccess(phone.Revoke(s.ctx, retiredID))
	secrets, err := phone.ExportSecrets()
	s.requireNoError(err)
	session := s.OpenSession(s.user, secrets.DeviceKey)
	undoAll := func(signIn *korvelv1.SignIn) (*korvelv1.Response, error) {
		undo := &korvelv1.UndoMembershipChangesRequest{DeviceKey: retiredID[:], GroupIds: [][]byte{s.groups[0][:]}, All: true, SignIn: signIn}
		return session.Call(s.ctx, &korvelv1.Request{Body: &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: undo}})
	}
	for name, signIn := range map[string]*korvelv1.SignIn{
		"no token":                     nil,
		"another user's token":         s.buildSignIn(s.colleague.User(), korvelv1.SignIn_UNDO, retiredID, 1),
		"the token of another action":  s.buildSignIn(s.user, korvelv1.SignIn_REVOKE, retiredID, 1),
		"a token of an earlier count":  s.buildSignIn(s.user, korvelv1.SignIn_UNDO, retiredID, 0),
		"the token for another device": s.buildSignIn(s.user, korvelv1.SignIn_UNDO, phone.ID(), 1),
	} {
		_, err := undoAll(signIn)
		if code := korvelv1.GetErrorCode(err); code != korvelv1.Error_PERMISSION_DENIED && code != korvelv1.Error_STALE_SIGN_IN {
			t.Errorf("an undo with %s returned %v, expected a refusal", name, err)
		}
	}
	response, err := undoAll(s.buildSignIn(s.user, korvelv1.SignIn_UNDO, retiredID, 1))
	if response.GetUndo().GetRemovedUserCount() != 1 {
		t.Errorf("the owner's undo returned %v and error %v, expected one removal", response, err)
	}
}
