package demo

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// intrusion is what the thief does to the membership of the first group.
type intrusion struct {
	theftTime           time.Time
	accomplice, removed *fixture.Device
}

func (d *demo) prepareIntrusion(ctx context.Context) (err error) {
	if d.accomplice, err = d.StartDevice(ctx, engine.Enrol, d.BuildConfig("mallory", "desktop")); err != nil {
		return err
	}
	if d.removed, err = d.StartDevice(ctx, engine.Enrol, d.BuildConfig("ama", "desktop")); err != nil {
		return err
	}
	_, err = d.colleagues[0].AddMembers(ctx, d.groups[0], d.removed.User())
	return err
}

func (d *demo) changeMembers(ctx context.Context) error {
	group := d.groups[0]
	d.theftTime = time.Now()
	if _, err := d.laptop.AddMembers(ctx, group, d.accomplice.User()); err != nil {
		return err
	}
	if _, err := d.laptop.RemoveMembers(ctx, group, d.removed.User()); err != nil {
		return err
	}
	d.printLine("In one group the thief adds Mallory and removes Ama.")
	return d.accomplice.SyncGroup(ctx, group)
}

func (d *demo) undoChanges(ctx context.Context) error {
	client := d.phone.NewUndoClient(d.laptop.ID(), d.theftTime)
	changes, err := client.ListChanges(ctx)
	if err != nil {
		return err
	}
	d.printLine("\nThe phone lists the laptop's %d membership changes since the theft, and undoes them:", len(changes))
	for _, change := range changes {
		d.printLine("    group %.4x  %-7s  %s", change.GroupId, change.Kind, change.User)
	}
	err = d.VerifyExclusion(ctx, d.accomplice, d.colleagues[0], d.groups[0], func() error {
		_, err := client.UndoChanges(ctx, changes)
		return err
	})
	if err != nil {
		return err
	}
	d.printLine("ok  Mallory can remove nobody and, given the log, decrypts no new message.")
	return d.addRemovedUsers(ctx, changes)
}

func (d *demo) addRemovedUsers(ctx context.Context, changes []*korvelv1.MembershipChange) error {
	for _, change := range undo.SelectByState(changes, korvelv1.MembershipChange_NEEDS_ADD) {
		if _, err := d.phone.AddMembers(ctx, engine.GroupID(change.GroupId), change.User); err != nil {
			return err
		}
	}
	probe, err := fixture.SendProbe(ctx, d.groups[:1], d.phone)
	if err != nil {
		return err
	}
	if err := d.removed.ReceiveProbe(ctx, probe); err != nil {
		return err
	}
	d.printLine("ok  Kofi has added Ama again, and she receives his next message.")
	return nil
}
