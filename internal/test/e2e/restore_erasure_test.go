package e2e

import (
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRestoreKeepsAnErasureRequest(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.requireNoError(s.laptop.Close())
	rollBack := s.createBackup()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireNoError(phone.RequestErasure(s.ctx, s.laptop.ID()))
	rollBack()
	s.resumeShards(restore.Options{})
	devices, err := phone.ListDevices(s.ctx)
	s.requireNoError(err)
	if erasure := devices[0].Erasure; erasure.GetState() != korvelv1.Erasure_PENDING {
		t.Fatalf("the laptop's erasure is %v, expected a pending one", erasure)
	}
}
