package deviceengine_test

import (
	"context"
	"sync"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
)

func TestGroupsCreatedByRevokedDeviceAreRefreshedLast(t *testing.T) {
	const ownCount, suspectCount = 40, 400
	h := newHarness(t)
	var mutex sync.Mutex
	attemptIndexes := map[deviceengine.GroupID]int{}
	laptop := h.enrolUser()
	phone := h.linkDevice(laptop, func(config *deviceengine.Config) {
		config.Observe = func(observation deviceengine.Observation) {
			mutex.Lock()
			defer mutex.Unlock()
			_, isRepeated := attemptIndexes[observation.Group]
			if observation.Kind == deviceengine.ObservedCommitAttempt && observation.Refresh && !isRepeated {
				attemptIndexes[observation.Group] = len(attemptIndexes)
			}
		}
	})
	groups := make([]deviceengine.GroupID, ownCount+suspectCount)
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
	h.requireNoError(laptop.Close())
	h.revokeDevice(phone, laptop)

	mutex.Lock()
	defer mutex.Unlock()
	// Refreshes run concurrently, so a few may be overtaken.
	lateCount := 0
	for _, group := range groups[:ownCount] {
		if attemptIndexes[group] > len(groups)/3 {
			lateCount++
		}
	}
	if len(attemptIndexes) != len(groups) || lateCount > ownCount/4 {
		t.Errorf("%d of the phone's %d groups were not in the first third of %d", lateCount, ownCount, len(attemptIndexes))
	}
}
