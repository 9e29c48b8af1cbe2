package account

import (
	"context"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/devicelist"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildDeviceView needs the mutex.
func (a *Account) buildDeviceView() devicelist.View {
	view := devicelist.View{RevocationCount: a.stored.RevocationCount, LeafRevocationCount: a.credential.RevocationCount}
	if !a.stored.InnerIsLost && !a.stored.LacksCredential {
		view.LeafKeys, _ = a.inner.Devices() // The inner tree is wholly in memory, so reading it cannot fail.
	}
	return view
}

// startDeviceEvents makes a new device, or a store of an earlier release, report only later changes.
func (a *Account) startDeviceEvents() {
	if a.stored.ReportedDevices == nil {
		view := a.buildDeviceView()
		view.LeafKeys, _ = a.inner.Devices()
		a.stored.ReportedDevices = view.BuildBaseline()
	}
}

// ReportDeviceChanges publishes an event for each link and revocation up to the account's last update.
func (a *Account) ReportDeviceChanges(ctx context.Context) error {
	a.mutex.Lock()
	view := a.buildDeviceView()
	isNeeded := view.LeafKeys == nil || view.HasChanges(a.stored.ReportedDevices)
	a.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	response, err := a.session.Call(ctx, &korvelv1.Request{
		Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}},
	})
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.session.Err(); err != nil {
		return err
	}
	var changes []devicelist.Change
	changes, a.stored.ReportedDevices = view.ListChanges(a.stored.ReportedDevices, response.GetDevices())
	events := make([]inbox.Event, len(changes))
	for index, change := range changes {
		events[index] = buildDeviceEvent(change)
		if change.IsRevocation { // The account keeps no status of an earlier revocation that is done.
			a.recordSeenRevocation(change.Device.Key, false)
		}
	}
	// One transaction has the events and the row that says that they are reported.
	a.config.Publish([]store.Change{persist.EncodeChange(persist.AccountKey, a.stored)}, events)
	a.save(nil)
	return nil
}

func buildDeviceEvent(change devicelist.Change) inbox.Event {
	listed := change.Device
	event, actorKey := inbox.Event{Kind: inbox.EventDeviceLinked, Time: inbox.DecodeTime(listed.ApprovedUnixMs)}, listed.ApprovedBy
	if change.IsRevocation {
		event, actorKey = inbox.Event{Kind: inbox.EventDeviceRevoked}, listed.ReportedBy
	}
	event.Device = inbox.NewDeviceChange(listed.Key, listed.Name, actorKey)
	return event
}
