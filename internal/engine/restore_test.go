package engine_test

import (
	"strings"
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestJoinFromAnUncertifiedRestoreIsRefused has a proxy, which lacks the issuer key, date an old Welcome after
// a restore that never happened.
func TestJoinFromAnUncertifiedRestoreIsRefused(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	owner, member := h.enrolUser(), h.enrolUser(p.configureDevice)
	group := h.createGroup(owner, member)
	h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()))
	h.receiveEvent(member, engine.EventRemoved)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if join := response.GetJoin(); join != nil {
				join.Sequence += korvelv1.ComputeIncarnationStart(1)
			}
		}
	})
	if err := member.SyncGroup(h.ctx, group); err == nil || !strings.Contains(err.Error(), "has not certified") {
		t.Fatalf("SyncGroup returned %v, expected the refusal of an uncertified restore", err)
	}
}

func TestLinkTransfersSeenRemovals(t *testing.T) {
	h := newHarness(t)
	owner, member := h.enrolUser(), h.enrolUser()
	h.requireSuccess(owner.RemoveMembers(h.ctx, h.createGroup(owner, member), member.User()))
	var values []string
	h.requireNoError(h.linkDevice(owner).Config.Store.Scan("removal/", func(key string, value []byte) error {
		if strings.Contains(key, member.User()) {
			t.Errorf("key %q reveals the user", key)
		}
		values = append(values, string(value))
		return nil
	}))
	if len(values) != 1 || !strings.HasSuffix(values[0], member.User()) {
		t.Fatalf("the new device has the removals %q, expected that of %s", values, member.User())
	}
}
