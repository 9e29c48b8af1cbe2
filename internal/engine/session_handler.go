package engine

import (
	"context"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/erasure"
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
	d.groups.Resume(c)
}

// sessionHandler passes the events of the session to the device's parts.
type sessionHandler struct{ device *Device }

func (h sessionHandler) HandleConnect() {
	h.device.account.HandleConnect()
}

func (h sessionHandler) HandleDisconnect() {
	h.device.refresher.HandleEvent(refresh.Disconnected{})
}

func (h sessionHandler) HandleAuthentication(c *session.Connection, hello *korvelv1.Hello) {
	c.Spawn(func() { h.device.resume(c, hello) })
}

func (h sessionHandler) HandleResumption(c *session.Connection) {
	h.device.refresher.ReportResumption(c)
}

func (h sessionHandler) HandleGroupUpdate(update *korvelv1.GroupUpdate) {
	h.device.groups.HandleGroupUpdate(update)
}

func (h sessionHandler) HandleAccountUpdate(update *korvelv1.AccountUpdate) {
	h.device.account.HandlePush(update)
}

func (h sessionHandler) HasPendingRevocation() bool { return h.device.account.HasPendingRevocation() }

func (h sessionHandler) HasUnprocessedPush() bool { return h.device.groups.HasUnprocessedPush() }

func (h sessionHandler) WaitUntilIdle(ctx context.Context) error {
	return h.device.refresher.WaitUntilIdle(ctx)
}

func (h sessionHandler) RunMaintenance(ctx context.Context) error {
	return h.device.runMaintenance(ctx)
}

func (h sessionHandler) BuildErasureConfig(client *transport.Client) erasure.Config {
	config := h.device.config
	config.Client = client
	return buildErasureConfig(config)
}
