package runner

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/platform/iolock"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/timing"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Group IDs outside the plan.
const (
	barrierGroup       = 1 << 40
	firstStaleAddGroup = 1 << 41
)

func (w *worker) formatUserName(user int) string { return w.plan.FormatUserName(user) }

func parseUserName(name string) uint32 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, "user"), "@")
	user, _ := strconv.Atoi(digits)
	return uint32(user)
}

func (w *worker) buildGroupID(group int) engine.GroupID { return w.plan.BuildGroupID(group) }

// isLocal reports whether this worker hosts user.
func (w *worker) isLocal(user int) bool { return w.getFirstDevice(user) != nil }

// getFirstDevice returns nil if another worker hosts user.
func (w *worker) getFirstDevice(user int) *simulatedDevice {
	return w.devices[w.plan.Users[user].FirstDevice]
}

// getDevices requires a local user.
func (w *worker) getDevices(user int) []*simulatedDevice {
	return w.devices[w.plan.Users[user].FirstDevice:][:w.plan.Users[user].DeviceCount]
}

// findRevocation requires a local revoked user.
func (w *worker) findRevocation(user int) *revocation {
	return w.revocations[slices.IndexFunc(w.revocations, func(r *revocation) bool { return r.User == user })]
}

func (w *worker) hasRevokedMember(group *plan.Group) bool {
	return slices.ContainsFunc(group.Members, func(user int32) bool { return w.plan.IsRevoked(int(user)) })
}

// hasStaleLeaf reports whether a revocation or the incident makes a leaf of group stale.
func (w *worker) hasStaleLeaf(group *plan.Group) bool {
	return w.hasRevokedMember(group) || w.plan.CountIncidentLeaves(group) > 0
}

// getOwner returns nil if another worker hosts the group's owner.
func (w *worker) getOwner(group int) *simulatedDevice {
	return w.getFirstDevice(int(w.plan.FindGroup(uint64(group)).Members[0]))
}

// listDevices returns the local devices that satisfy isSelected.
func (w *worker) listDevices(isSelected func(*simulatedDevice) bool) (devices []*simulatedDevice) {
	for _, d := range w.devices {
		if d != nil && isSelected(d) {
			devices = append(devices, d)
		}
	}
	return devices
}

func (w *worker) listOnlineDevices() []*simulatedDevice {
	return w.listDevices(func(d *simulatedDevice) bool { return d.isOnline })
}

// simulatedDevice is one device of the plan, and the observe.Sink of its events.
type simulatedDevice struct {
	// Device is nil while the device is closed or runs in its own process.
	*engine.Device
	worker      *worker
	id          engine.ID
	index, user int
	// isOnline marks a background device that is connected in the measured phase.
	isOnline, isStolen bool
	// isSibling marks the other devices of a revoked user.
	isSibling bool
	// isReturning marks an offline device that connects and is checked after the measured phase.
	isReturning bool
	// recoveryTime is when Recover returned, for an online device that has recovered its account in the measured phase.
	recoveryTime int64
	// sendsProbes marks a derived device that connects in verification even if it is offline.
	sendsProbes bool
	// reconnectMutex is held from Disconnect until reconnectCount has been incremented.
	reconnectMutex iolock.Mutex
	reconnectCount atomic.Uint32
	// sendCount supplies the idempotency keys.
	sendCount   atomic.Uint64
	commitCount atomic.Int64

	streamMutex sync.Mutex
	streams     map[uint64]*stream
}

type malformedCommit struct {
	group  int
	sender string
}

func (d *simulatedDevice) buildConfig() engine.Config {
	w, user := d.worker, d.worker.formatUserName(d.user)
	config := engine.Config{
		User: user, Name: plan.FormatDeviceName(d.index), Client: w.setupClients[d.index%len(w.setupClients)],
		SignIn: d.signIn, Shared: w.shared, Logger: w.logger.With("device", d.index),
		KeyPackageCount: -1, SelfUpdateInterval: -1,
		HandleEvent: func(event engine.Event) { observe.RecordEvent(d, event) },
	}
	config.Hooks.DelayInvitedRequest = w.chargeCommitterLink
	// A later stolen device takes no part in the refresh for an earlier revocation, which would then bypass
	// the siblings' cores and links.
	config.Hooks.DisableRefresh = d.isStolen && d != w.getFirstDevice(d.user)
	observe.AttachSink(&config, d)
	return config
}

func (d *simulatedDevice) signIn(ctx context.Context, nonce string) (string, error) {
	w := d.worker
	organization := w.plan.GetOrganization(d.user).FormatName()
	return w.buildSignIn(organization, w.formatUserName(d.user))(ctx, nonce)
}

// chargeCommitterLink gives a background device, which has no emulated link, a round trip of 50 ms and
// 50 Mbit/s while it commits for another user.
func (w *worker) chargeCommitterLink(ctx context.Context, byteCount int) {
	const roundTrip, timePerByte = 50 * time.Millisecond, 8 * time.Second / 50_000_000
	delay := roundTrip + w.CommitterDelay + time.Duration(byteCount)*timePerByte
	_ = backoff.Sleep(ctx, delay) // The request fails if ctx has ended.
}

func (d *simulatedDevice) setDevice(opened *engine.Device) {
	d.Device, d.id = opened, opened.ID()
	d.worker.devicesByID.Store(d.id, d)
}

// messageSender is a device in this process or in its own.
type messageSender interface {
	Send(context.Context, engine.GroupID, []byte) (engine.Position, error)
}

// sendMessage sends plaintext through sender, which runs d, and records the sender's view of it.
func (d *simulatedDevice) sendMessage(ctx context.Context, sender messageSender, group engine.GroupID, plaintext []byte) (sequence uint64, err error) {
	position, err := sender.Send(ctx, group, plaintext)
	if err == nil {
		d.RecordView(observe.BuildMessageView(group, position.Sequence, d.worker.formatUserName(d.user), plaintext))
	}
	return position.Sequence, err
}

// RecordAttempt implements observe.Sink. Reads are kept only for a stolen device.
func (d *simulatedDevice) RecordAttempt(attempt *history.Attempt) {
	d.worker.metrics.countRequest(attempt)
	isAccountStep := d.isSibling && timing.IsAccountStep(attempt)
	if attempt.Operation == history.Attempt_OTHER && !d.isStolen && !isAccountStep {
		return
	}
	if attempt.Operation == history.Attempt_COMMIT && attempt.IsAccepted() {
		d.commitCount.Add(1)
	}
	attempt.Device = uint32(d.index)
	d.worker.recorder.Record(&history.History{Attempts: []*history.Attempt{attempt}})
}

// RecordGenerations implements observe.Sink.
func (d *simulatedDevice) RecordGenerations(generations *history.Generations) {
	generations.Device = uint32(d.index)
	d.worker.recorder.Record(&history.History{Generations: []*history.Generations{generations}})
}

// RecordView implements observe.Sink.
func (d *simulatedDevice) RecordView(view history.View) {
	if view.Kind == korvelv1.Record_COMMIT {
		d.worker.metrics.countDelivery()
	}
	d.worker.recorder.RecordView(uint32(d.index), view)
}

// RecordEvent implements observe.Sink.
func (d *simulatedDevice) RecordEvent(event observe.Event) {
	if event.Kind == engine.EventMessage && d.isOnline {
		d.worker.metrics.addDelivery(d.user, d.index, event.ScheduledTime)
	} else if builder := d.worker.builder.Load(); builder != nil && event.Kind == engine.EventJoined {
		builder.handleJoin(d, int(event.Group))
	}
	d.streamMutex.Lock()
	defer d.streamMutex.Unlock()
	switch event.Kind {
	case engine.EventMessage:
		d.getStream(event.Group).addDelivery(event.Sequence)
	case engine.EventGap:
		entry := d.getStream(event.Group).endRun()
		entry.Gaps = append(entry.Gaps, &history.Span{First: event.Sequence, Last: event.LastSequence})
	case engine.EventMalformedCommit:
		d.worker.malformedCommits.Store(malformedCommit{int(event.Group), event.Sender}, true)
	case engine.EventJoined, engine.EventRemoved:
		if s := d.streams[event.Group]; s != nil {
			s.endRun()
		}
	}
}

// getStream needs streamMutex.
func (d *simulatedDevice) getStream(group uint64) *stream {
	if d.streams == nil {
		d.streams = map[uint64]*stream{}
	}
	if d.streams[group] == nil {
		d.streams[group] = &stream{}
	}
	return d.streams[group]
}

// recordFinalState writes entry, which describes d, and d's streams with their final states.
func (d *simulatedDevice) recordFinalState(entry *history.Device, states []observe.GroupState) {
	entry.Index, entry.User, entry.Worker = uint32(d.index), uint32(d.user), uint32(d.worker.WorkerIndex)
	entry.IsOnline, entry.Recovered = d.isOnline && d.recoveryTime == 0, d.recoveryTime
	d.streamMutex.Lock()
	defer d.streamMutex.Unlock()
	for _, state := range states {
		s := d.getStream(state.Group).endRun()
		s.Sequence, s.Epoch, s.Authenticator = state.Sequence, state.Epoch, state.Authenticator
	}
	entries := &history.History{Devices: []*history.Device{entry}}
	for group, s := range d.streams {
		recorded := s.endRun()
		recorded.Device, recorded.Group = uint32(d.index), group
		entries.Streams = append(entries.Streams, recorded)
	}
	d.worker.recorder.Record(entries)
	d.streams = nil
}
