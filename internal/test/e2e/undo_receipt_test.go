package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestReplyToAnUndoHasAReceipt(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	theftTime := time.Now().Add(-time.Minute)
	s.addAndSync(s.laptop, s.enrolUser("accomplice"), s.groups[0])
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	secrets, err := phone.ExportSecrets()
	s.requireNoError(err)
	undo := &korvelv1.UndoMembershipChangesRequest{
		DeviceKey: new(s.laptop.ID())[:], GroupIds: [][]byte{s.groups[0][:]}, All: true, SinceUnixMs: theftTime.UnixMilli(),
		SignIn: s.buildSignIn(s.user, korvelv1.SignIn_UNDO, s.laptop.ID(), 1),
	}
	request := &korvelv1.Request{Body: &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: undo}}
	response, err := s.OpenSession(s.user, secrets.DeviceKey).Call(s.ctx, request)
	if response.GetUndo().GetRemovedUserCount() != 1 || response.GetHistoryReceipt() == nil {
		t.Fatalf("the undo returned %v and error %v, expected one removal and a receipt", response, err)
	}
}
