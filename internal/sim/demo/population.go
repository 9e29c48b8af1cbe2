package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

const (
	owner             = "kofi"
	colleagueCount    = 16
	maxExtraMembers   = 4
	trafficInterval   = 40 * time.Millisecond // for each colleague
	trafficWarmUp     = time.Second
	messagesPerCommit = 10
)

func (d *demo) createDevices(ctx context.Context) (err error) {
	if d.laptop, err = d.StartDevice(ctx, engine.Enrol, d.BuildConfig(owner, "laptop")); err != nil {
		return err
	}
	if d.phone, err = d.StartDevice(ctx, d.laptop.LinkSibling, d.BuildConfig(owner, "phone")); err != nil {
		return err
	}
	if d.tablet, err = d.StartDevice(ctx, d.phone.LinkSibling, d.BuildConfig(owner, "tablet")); err != nil {
		return err
	}
	d.printLine("Kofi has a laptop, a phone and a tablet.")
	d.colleagues = make([]*fixture.Device, colleagueCount)
	return fixture.RunParallel(ctx, colleagueCount, func(ctx context.Context, index int) (err error) {
		d.colleagues[index], err = d.StartDevice(ctx, engine.Enrol, d.BuildConfig(fmt.Sprint("colleague", index), "desktop"))
		return err
	})
}

func (d *demo) createGroups(ctx context.Context) error {
	d.groups = make([]engine.GroupID, d.GroupCount)
	err := fixture.RunParallel(ctx, d.GroupCount, func(ctx context.Context, index int) (err error) {
		users := []string{owner}
		for offset := range rand.IntN(maxExtraMembers + 1) {
			users = append(users, d.colleagues[(index+offset+1)%colleagueCount].User())
		}
		d.groups[index], err = d.colleagues[index%colleagueCount].CreateGroupWith(ctx, users...)
		if err != nil {
			return err
		}
		// Sync alone would miss a group that has not yet reported the join to the account.
		return d.laptop.SyncGroup(ctx, d.groups[index])
	})
	if err != nil {
		return fmt.Errorf("create groups: %w", err)
	}
	d.printLine("He is in %d groups with %d colleagues.", d.GroupCount, colleagueCount)
	return errors.Join(d.laptop.Sync(ctx), d.phone.Sync(ctx), d.tablet.Sync(ctx))
}

// startTraffic makes the colleagues send and commit until the returned function is called.
func (d *demo) startTraffic(ctx context.Context) (stop func() error) {
	var senders errgroup.Group
	var isStopped atomic.Bool
	var messageCount, commitCount atomic.Int64
	for range colleagueCount {
		senders.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); time.Sleep(trafficInterval) {
				index := rand.IntN(len(d.groups))
				if sender := d.colleagues[index%colleagueCount]; rand.IntN(messagesPerCommit) == 0 {
					_, err = sender.UpdateLeaf(ctx, d.groups[index])
					commitCount.Add(1)
				} else {
					_, err = sender.Send(ctx, d.groups[index], []byte("status update"))
					messageCount.Add(1)
				}
			}
			return err
		})
	}
	time.Sleep(trafficWarmUp)
	return func() error {
		isStopped.Store(true)
		if err := senders.Wait(); err != nil {
			return fmt.Errorf("background traffic: %w", err)
		}
		d.printLine("Colleagues sent %d messages and %d commits, starting %v before the report.",
			messageCount.Load(), commitCount.Load(), trafficWarmUp)
		return nil
	}
}
