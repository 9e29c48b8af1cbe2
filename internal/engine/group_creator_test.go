package engine_test

import (
	"context"
	"sync"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

func TestGroupsCreatedByRevokedDeviceAreRefreshedLast(t *testing.T) {
	tier.SkipIfShort(t)
	const ownCount, suspectCount = 40, 400
	h := newHarness(t)
	var mutex sync.Mutex
	attemptIndexes := map[engine.GroupID]int{}
	laptop := h.enrolUser()
	phone := h.linkDevice(laptop, func(config *engine.Config) {
		config.Hooks.HandleRefreshStart = func(group engine.GroupID) {
			mutex.Lock()
			defer mutex.Unlock()
			if _, isRepeated := attemptIndexes[group]; !isRepeated {
				attemptIndexes[group] = len(attemptIndexes)
			}
		}
	})
	groups := make([]engine.GroupID, ownCount+suspectCount)
	h.requireNoError(fixture.RunParallel(h.ctx, len(groups), func(ctx context.Context, index int) (err error) {
		creator := laptop
		if index < ownCount {
			creator = phone
		}
		if groups[index], err = creator.CreateGroup(ctx); err != nil {
			return err
		}
		return phone.SyncGroup(ctx, groups[index])
	}))
	// Only the index names a group's creator, and it lags behind the creation.
	for _, group := range groups {
		h.waitUntil("the index lists the group", func() bool { return phone.IsGroupIndexed(group) })
	}
	h.requireNoError(laptop.Close())
	h.revokeDevice(phone, laptop)

	mutex.Lock()
	defer mutex.Unlock()
	for creationIndex, group := range groups {
		if index, isStarted := attemptIndexes[group]; !isStarted || (index < ownCount) != (creationIndex < ownCount) {
			t.Fatalf("group %d has refresh index %d (started: %t), expected the phone's %d groups first",
				creationIndex, index, isStarted, ownCount)
		}
	}
}
