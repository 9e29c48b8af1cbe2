//go:build faulttest

// Package stress holds outside stress tests. Each TestFault* fails while its fault exists.
package stress

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/device/transport"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

func envInt(name string, fallback int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return fallback
}

// env is a local cluster with production defaults.
type env struct {
	*fixture.Fixture
	t      *testing.T
	ctx    context.Context
	admins []korvelgrpc.AdminClient
}

func newEnv(t *testing.T, timeout time.Duration, options localcluster.Options) *env {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	options.UseDefaultQuotas = true
	f, err := fixture.Start(ctx, options)
	if err != nil {
		cancel()
		t.Fatal(err)
	}
	e := &env{Fixture: f, t: t, ctx: ctx}
	t.Cleanup(func() {
		cancel()
		if err := f.Close(); err != nil {
			t.Errorf("a node exited: %v", err)
		}
	})
	for _, address := range f.Cluster.ClientAddresses() {
		channel, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(f.Cluster.ClientTLSConfig())))
		e.ok(err)
		t.Cleanup(func() { channel.Close() })
		e.admins = append(e.admins, korvelgrpc.NewAdminClient(channel))
	}
	return e
}

func (e *env) ok(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func (e *env) ok2(_ any, err error) { e.t.Helper(); e.ok(err) }

// admin repeats call on the nodes in turn until it succeeds.
func (e *env) admin(ctx context.Context, call func(context.Context, korvelgrpc.AdminClient) error) (err error) {
	for i := 0; ctx.Err() == nil; i++ {
		token, _ := e.Cluster.SignIn(signin.DevelopmentAdministrator)(ctx, kv.DirectNoncePrefix)
		attempt, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token), 3*time.Second)
		err = call(attempt, e.admins[i%len(e.admins)])
		if cancel(); err == nil {
			return nil
		}
		time.Sleep(30 * time.Millisecond)
	}
	return fmt.Errorf("%w: %w", ctx.Err(), err)
}

func (e *env) adminRevoke(ctx context.Context, user string, id de.ID) error {
	return e.admin(ctx, func(ctx context.Context, c korvelgrpc.AdminClient) error {
		_, err := c.RevokeDevice(ctx, &kv.RevokeDeviceRequest{User: user, DeviceKey: id[:]})
		return err
	})
}

func (e *env) awaitStatus(ctx context.Context, user string, id de.ID, isMet func(*kv.RevocationStatus) bool) (status *kv.RevocationStatus, err error) {
	for {
		err = e.admin(ctx, func(ctx context.Context, c korvelgrpc.AdminClient) error {
			s, err := c.GetRevocation(ctx, &kv.GetDeviceRevocationRequest{User: user, DeviceKey: id[:], ListPending: true})
			if err == nil {
				status = s
			}
			return err
		})
		if err != nil || isMet(status) {
			return status, err
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func isSealed(s *kv.RevocationStatus) bool { return s.Sealed }
func isDone(s *kv.RevocationStatus) bool   { return s.Done }

func (e *env) revokeUntilSealed(d *dev) {
	e.t.Helper()
	e.ok(e.adminRevoke(e.ctx, d.User(), d.ID()))
	e.ok2(e.awaitStatus(e.ctx, d.User(), d.ID(), isSealed))
}

// dev is a device whose events are recorded.
type dev struct {
	*de.Device
	config de.Config
	mutex  sync.Mutex
	events []de.Event
	log    lockedBuffer
}

type lockedBuffer struct {
	mutex sync.Mutex
	data  []byte
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.data = append(b.data, p...); len(b.data) > 1<<16 {
		b.data = slices.Clone(b.data[1<<15:])
	}
	return len(p), nil
}

func (b *lockedBuffer) String() string { b.mutex.Lock(); defer b.mutex.Unlock(); return string(b.data) }

type option func(*de.Config)

func (e *env) withRoundTrip(roundTrip time.Duration, mbit float64) option {
	return func(c *de.Config) {
		c.Client = e.Dial(transport.Config{DialContext: link.New(roundTrip, mbit).DialContext})
	}
}

func (e *env) tryStart(ctx context.Context, start fixture.StartFunc, user, name string, options ...option) (*dev, error) {
	d := &dev{config: e.BuildConfig(user, name)}
	d.config.SelfUpdateInterval = 0 // The default.
	var output io.Writer = &d.log
	if os.Getenv("DEVLOG") != "" {
		output = os.Stderr
	}
	d.config.Logger = slog.New(slog.NewTextHandler(output, nil)).With("device", name)
	d.config.HandleEvent = func(event de.Event) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		event.Plaintext = slices.Clone(event.Plaintext[:min(len(event.Plaintext), 64)])
		d.events = append(d.events, event)
	}
	for _, apply := range options {
		apply(&d.config)
	}
	started, err := e.StartDevice(ctx, start, d.config)
	if err != nil {
		return nil, err
	}
	d.Device = started.Device
	return d, nil
}

func (e *env) start(start fixture.StartFunc, user, name string, options ...option) *dev {
	e.t.Helper()
	d, err := e.tryStart(e.ctx, start, user, name, options...)
	e.ok(err)
	return d
}

func (e *env) enrol(name string, options ...option) *dev {
	e.t.Helper()
	return e.start(de.Enrol, name+"-"+rand.Text()[:6], name, options...)
}

func linkFunc(approver *dev) fixture.StartFunc {
	return (&fixture.Device{Device: approver.Device}).LinkSibling
}

func (e *env) link(approver *dev, name string, options ...option) *dev {
	e.t.Helper()
	return e.start(linkFunc(approver), approver.User(), name, options...)
}

func (e *env) reopen(d *dev) error {
	_ = d.Close()
	started, err := e.StartDevice(e.ctx, func(_ context.Context, c de.Config) (*de.Device, error) { return de.Open(c) }, d.config)
	if err == nil {
		d.Device = started.Device
	}
	return err
}

// group creates a group of the users of devices, and syncs every one of them.
func (e *env) group(creator *dev, devices ...*dev) de.GroupID {
	e.t.Helper()
	id, err := creator.CreateGroup(e.ctx)
	e.ok(err)
	var users []string
	for _, d := range devices {
		if d.User() != creator.User() && !slices.Contains(users, d.User()) {
			users = append(users, d.User())
		}
	}
	e.ok2(creator.AddMembers(e.ctx, id, users...))
	for _, d := range devices {
		e.ok(d.SyncGroup(e.ctx, id))
	}
	return id
}

func (e *env) send(d *dev, id de.GroupID, text string) de.Position {
	e.t.Helper()
	position, err := d.Send(e.ctx, id, []byte(text))
	e.ok(err)
	return position
}

func (d *dev) listEvents(id de.GroupID) (events []de.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, event := range d.events {
		if event.Group == id {
			events = append(events, event)
		}
	}
	return events
}

func (d *dev) count(id de.GroupID, text string) (n int) {
	for _, event := range d.listEvents(id) {
		if event.Kind == de.EventMessage && string(event.Plaintext) == text {
			n++
		}
	}
	return n
}

func seq(s uint64) string {
	if s>>36 == 0 {
		return fmt.Sprint(s)
	}
	return fmt.Sprintf("%d:%d", s>>36, s&(1<<36-1))
}

func (d *dev) describe(id de.GroupID) (text string) {
	for _, event := range d.listEvents(id) {
		switch event.Kind {
		case de.EventMessage:
			text += fmt.Sprintf(" %s=%q", seq(event.Sequence), event.Plaintext)
		case de.EventGap:
			text += fmt.Sprintf(" GAP[%s-%s]", seq(event.Sequence), seq(event.LastSequence))
		default:
			text += fmt.Sprintf(" %s@%s%v", event.Kind, seq(event.Sequence), event.Changes)
		}
	}
	return text
}

func eventually(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// expectTexts requires that d gets each text exactly once.
func (e *env) expectTexts(d *dev, id de.GroupID, texts ...string) {
	e.t.Helper()
	eventually(15*time.Second, func() bool { return d.count(id, texts[len(texts)-1]) > 0 })
	for _, text := range texts {
		if n := d.count(id, text); n != 1 {
			e.t.Errorf("%s got %q %d times, expected once; its events:%s", d.config.Name, text, n, d.describe(id))
			return
		}
	}
}
