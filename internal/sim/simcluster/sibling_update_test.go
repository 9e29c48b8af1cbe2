package simcluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
)

// A commit changes each leaf once. Without sharing, each device would need a commit of its own.
func TestSiblingsShareALeafUpdateInABusyGroup(t *testing.T) {
	t.Parallel()
	const roundTrip, deviceCount = time.Second, 9
	results := runInBubble(t, func(t *testing.T, directory string) []callResult {
		g, ctx := startBusyGroup(t, directory), t.Context()
		devices, colleagues := g.enrolUsers("member", 1, roundTrip), g.enrolUsers("colleague", 3, roundTrip)
		var err error
		g.id, err = devices[0].CreateGroupWith(ctx, g.observer.User(), colleagues[0].User(), colleagues[1].User(), colleagues[2].User())
		requireSuccess(t, err)
		for index := 1; index < deviceCount; index++ {
			config := devices[0].Config
			config.Name = fmt.Sprint("tablet", index)
			config.Client = g.Dial(transport.Config{DialContext: g.simulation.StartPhone(roundTrip, 0).DialContext})
			device, err := g.StartDevice(ctx, devices[0].LinkSibling, config)
			requireSuccess(t, err)
			devices = append(devices, device)
		}
		g.syncMembers(slices.Concat(devices, colleagues))
		for _, colleague := range colleagues {
			go func() {
				for _, err := colleague.UpdateLeaf(ctx, g.id); err == nil; _, err = colleague.UpdateLeaf(ctx, g.id) {
				}
			}()
		}
		time.Sleep(5 * roundTrip)
		var calls sync.WaitGroup
		results := make([]callResult, deviceCount)
		for index, device := range devices {
			calls.Go(func() {
				results[index] = g.measureCall("update", func(ctx context.Context) (engine.Position, error) {
					return device.UpdateLeaf(ctx, g.id)
				})
			})
		}
		calls.Wait()
		return results
	})
	callCounts := map[int]int{}
	for _, result := range results {
		if callCounts[result.EpochCount]++; result.Error != "" || result.EpochCount < 1 {
			t.Errorf("an update returned %q in epoch %d of its call, expected success from epoch 1 on", result.Error, result.EpochCount)
		}
	}
	t.Logf("calls by epoch: %v", callCounts)
	if len(callCounts) == deviceCount {
		t.Errorf("%d calls needed as many commits, expected fewer", deviceCount)
	}
}
