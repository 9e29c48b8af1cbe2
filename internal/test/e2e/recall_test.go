package e2e

import (
	"context"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRecalledUsersShareCommitsAndKeepReading(t *testing.T) {
	const userCount = 48
	s := newScenario(t, &localcluster.Options{})
	laptops, users := s.enrolUsers(userCount)
	phones := make([]*fixture.Device, userCount)
	forEachUser := func(run func(ctx context.Context, index int) error) {
		t.Helper()
		s.requireNoError(fixture.RunParallel(s.ctx, userCount, run))
	}
	forEachUser(func(ctx context.Context, index int) (err error) {
		config := laptops[index].Config
		config.Name = "phone"
		if phones[index], err = s.StartDevice(ctx, laptops[index].LinkSibling, config); err != nil {
			return err
		}
		return phones[index].UploadKeyPackages(ctx, 1)
	})
	group, err := s.colleague.CreateGroupWith(s.ctx, users...)
	s.requireNoError(err)
	forEachUser(func(ctx context.Context, index int) error { return phones[index].SyncGroup(ctx, group) })

	adminContext, admin := s.dialAdmin()
	forEachUser(func(_ context.Context, index int) error {
		key := laptops[index].ID()
		_, err := admin.RevokeDevice(adminContext, &korvelv1.RevokeDeviceRequest{User: users[index], DeviceKey: key[:]})
		return err
	})
	statuses := make([]*korvelv1.RevocationStatus, userCount)
	forEachUser(func(ctx context.Context, index int) (err error) {
		statuses[index], err = phones[index].WatchRevocation(ctx, laptops[index].ID(), nil)
		return err
	})
	if !slices.ContainsFunc(statuses, func(status *korvelv1.RevocationStatus) bool { return status.DelegatedCount > 0 }) {
		t.Errorf("each of the %d users made a commit, expected shared ones", userCount)
	}
	probe, err := fixture.SendProbe(s.ctx, []engine.GroupID{group}, s.colleague)
	s.requireNoError(err)
	forEachUser(func(ctx context.Context, index int) error { return phones[index].ReceiveProbe(ctx, probe) })
}
