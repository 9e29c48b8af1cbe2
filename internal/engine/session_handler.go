package engine

import (
	"context"
	"slices"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/erasure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// resume follows each authentication. Push is soft state, so every head is compared again.
func (d *Device) resume(c *session.Connection, hello *korvelv1.Hello) {
	if err := d.account.ApplyHello(hello); err != nil {
		d.config.Logger.Warn("applying Hello failed", "error", err)
	}
	d.account.RequestSync()
	d.startMaintenanceTimer(firstMaintenanceDelay)
	d.resumeGroups(c)
}

func (d *Device) handleGroupUpdate(update *korvelv1.GroupUpdate) {
	if len(update.GroupId) != len(api.GroupID{}) {
		return
	}
	if g := d.findGroup(api.GroupID(update.GroupId)); g != nil {
		g.RecordPush(update)
		g.EnqueueRecords(update.HeadSequence, update.Records, true)
		g.acceptInvitation(update.CommitInvitation)
		if g.follower.ShareCommits(update.Records) {
			// The devices that the commit adds need its tree now, not after the backlog of handshakes.
			g.HandleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
		}
		g.Schedule()
	}
}

// sessionHandler passes the events of the session to the device's parts.
type sessionHandler struct{ device *Device }

func (h sessionHandler) HandleConnect() {
	h.device.account.HandleConnect()
}

func (h sessionHandler) HandleDisconnect() {
	h.device.refresher.handleEvent(refresh.Disconnected{})
}

func (h sessionHandler) HandleAuthentication(c *session.Connection, hello *korvelv1.Hello) {
	c.Spawn(func() { h.device.resume(c, hello) })
}

func (h sessionHandler) HandleResumption(c *session.Connection) {
	h.device.refresher.reportResumption(c)
}

func (h sessionHandler) HandleGroupUpdate(update *korvelv1.GroupUpdate) {
	h.device.handleGroupUpdate(update)
}

func (h sessionHandler) HandleAccountUpdate(update *korvelv1.AccountUpdate) {
	h.device.account.HandlePush(update)
}

func (h sessionHandler) HasPendingRevocation() bool { return h.device.account.HasPendingRevocation() }

func (h sessionHandler) HasUnprocessedPush() bool {
	return slices.ContainsFunc(h.device.getGroups(), (*group).HasUnprocessedPush)
}

func (h sessionHandler) WaitUntilIdle(ctx context.Context) error {
	return h.device.refresher.waitUntilIdle(ctx)
}

func (h sessionHandler) RunMaintenance(ctx context.Context) error {
	return h.device.runMaintenance(ctx)
}

func (h sessionHandler) BuildErasureConfig(client *transport.Client) erasure.Config {
	config := h.device.config
	config.Client = client
	return buildErasureConfig(config)
}
