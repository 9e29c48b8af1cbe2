package engine_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const testTimeout = 2 * time.Minute

// cluster is shared by all tests, each of which has its own users.
var cluster *localcluster.Cluster

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	var err error
	if cluster, err = localcluster.Start(context.Background(), localcluster.Options{}); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := cluster.Close(); err != nil {
		log.Fatal(err)
	}
}

type harness struct {
	*testing.T
	*fixture.Fixture
	ctx context.Context
}

func newHarness(t *testing.T) *harness {
	t.Parallel()
	h := &harness{T: t, Fixture: &fixture.Fixture{Cluster: cluster}}
	h.restartTimeout()
	t.Cleanup(h.CloseClients)
	return h
}

// restartTimeout gives the following steps a new testTimeout. No other goroutine may be using h.ctx.
func (h *harness) restartTimeout() {
	ctx, cancel := context.WithTimeout(h.Context(), testTimeout)
	h.Cleanup(cancel)
	h.ctx = ctx
}

func (h *harness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// requireSuccess takes the results of a call whose value is not needed.
func (h *harness) requireSuccess(_ any, err error) {
	h.Helper()
	h.requireNoError(err)
}

func getError(_ any, err error) error { return err }

type option func(*engine.Config)

func (h *harness) startDevice(start fixture.StartFunc, user string, options ...option) *fixture.Device {
	h.Helper()
	config := h.BuildConfig(user, rand.Text()[:4])
	config.Logger = slog.New(slog.NewTextHandler(h.Output(), nil))
	for _, apply := range options {
		apply(&config)
	}
	started, err := h.StartDevice(h.ctx, start, config)
	h.requireNoError(err)
	return started
}

func (h *harness) enrolUser(options ...option) *fixture.Device {
	h.Helper()
	return h.startDevice(engine.Enrol, rand.Text()[:10], options...)
}

func (h *harness) linkDevice(sibling *fixture.Device, options ...option) *fixture.Device {
	h.Helper()
	return h.startDevice(sibling.LinkSibling, sibling.User(), options...)
}

// reopenDevice closes d and opens the device in source.
func (h *harness) reopenDevice(d *fixture.Device, source store.Store) *fixture.Device {
	h.Helper()
	if err := d.Close(); !errors.Is(err, errCrash) {
		h.requireNoError(err)
	}
	return h.startDevice(openDevice, d.User(), withStore(source))
}

func openDevice(_ context.Context, config engine.Config) (*engine.Device, error) {
	return engine.Open(config)
}

func withStore(source store.Store) option {
	return func(config *engine.Config) { config.Store = source }
}

func (h *harness) copyStore(source store.Store) store.Store {
	h.Helper()
	destination := store.NewMemory()
	h.requireNoError(store.Copy(destination, source))
	return destination
}

// createGroup returns a group that creator and members have joined.
func (h *harness) createGroup(creator *fixture.Device, members ...*fixture.Device) engine.GroupID {
	h.Helper()
	var users []string
	for _, member := range members {
		users = append(users, member.User())
	}
	group, err := creator.CreateGroupWith(h.ctx, users...)
	h.requireNoError(err)
	for _, member := range members {
		h.requireNoError(member.SyncGroup(h.ctx, group))
	}
	return group
}

func (h *harness) receiveEvent(d *fixture.Device, kind engine.EventKind) engine.Event {
	h.Helper()
	for {
		event, err := d.Receive(h.ctx)
		h.requireNoError(err)
		if event.Kind == kind {
			return event
		}
	}
}

func (h *harness) requireDelivery(group engine.GroupID, sender *fixture.Device, receivers ...*fixture.Device) {
	h.Helper()
	probe, err := fixture.SendProbe(h.ctx, []engine.GroupID{group}, sender)
	h.requireNoError(err)
	for _, receiver := range receivers {
		h.requireNoError(receiver.ReceiveProbe(h.ctx, probe))
	}
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.Helper()
	for !condition() {
		if h.ctx.Err() != nil {
			h.Fatalf("timeout waiting until %s", description)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

var errCrash = errors.New("injected write failure")

// crashingStore applies remainingWrites transactions and refuses the rest, as a crash would.
type crashingStore struct {
	store.Store
	remainingWrites, writtenBytes atomic.Int64
}

func newCrashingStore(source store.Store, writeCount int64) *crashingStore {
	s := &crashingStore{Store: source}
	s.remainingWrites.Store(writeCount)
	return s
}

func (s *crashingStore) Write(changes []store.Change) error {
	if s.remainingWrites.Add(-1) < 0 {
		return errCrash
	}
	for _, change := range changes {
		s.writtenBytes.Add(int64(len(change.Value)))
	}
	return s.Store.Write(changes)
}

// proxy forwards a device's stream to the cluster and lets a test edit the server's frames.
type proxy struct {
	korvelgrpc.UnimplementedDeliveryServer
	upstream korvelgrpc.DeliveryClient
	client   *transport.Client

	mutex     sync.Mutex
	editFrame func(*korvelv1.ServerFrame)
	// editResponse precedes editFrame.
	editResponse func(*korvelv1.Request, *korvelv1.Response)
	// observeRequest runs before a request is forwarded, and delays all later ones.
	observeRequest atomic.Pointer[func(*korvelv1.Request)]
	// deposit is the device's latest escrow deposit.
	deposit atomic.Pointer[korvelv1.DepositEscrowRequest]
	// hidesDepositSupport makes the device appear as a client that cannot deposit.
	hidesDepositSupport atomic.Bool
}

func (h *harness) startProxy() *proxy { return h.startEditingProxy(nil) }

// startEditingProxy also passes editFrame the Hello of the first connection, which setFrameEditor may miss.
func (h *harness) startEditingProxy(editFrame func(*korvelv1.ServerFrame)) *proxy {
	channel, err := grpc.NewClient(h.Cluster.ClientAddresses()[0],
		grpc.WithTransportCredentials(credentials.NewTLS(h.Cluster.ClientTLSConfig())))
	h.requireNoError(err)
	p, handler := &proxy{upstream: korvelgrpc.NewDeliveryClient(channel), editFrame: editFrame}, grpc.NewServer()
	korvelgrpc.RegisterDeliveryServer(handler, p)
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	p.client = transport.Dial(transport.Config{
		OpenStream: grpctransport.OpenStream,
		Addresses:  []string{server.Listener.Addr().String()}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
	})
	h.Cleanup(func() {
		p.client.Close()
		server.Close()
		channel.Close()
	})
	return p
}

func (p *proxy) configureDevice(config *engine.Config) { config.Client = p.client }

func (p *proxy) setFrameEditor(edit func(*korvelv1.ServerFrame)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.editFrame = edit
}

func (p *proxy) setExchangeEditor(edit func(*korvelv1.Request, *korvelv1.Response)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.editResponse = edit
}

// setRecordEditor edits each pushed or fetched group record.
func (p *proxy) setRecordEditor(edit func(*korvelv1.Record)) {
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		var records []*korvelv1.Record
		for _, update := range frame.GroupUpdates {
			records = append(records, update.Records...)
		}
		for _, response := range frame.Responses {
			records = append(records, response.GetFetch().GetRecords()...)
		}
		for _, record := range records {
			edit(record)
		}
	})
}

func (p *proxy) Exchange(downstream korvelgrpc.Delivery_ExchangeServer) error {
	upstream, err := p.upstream.Exchange(downstream.Context())
	if err != nil {
		return err
	}
	var requestsByID sync.Map
	go func() {
		for {
			frame, err := downstream.Recv()
			for _, request := range frame.GetRequests() {
				requestsByID.Store(request.Id, request)
				if observe := p.observeRequest.Load(); observe != nil {
					(*observe)(request)
				}
				if deposit := request.GetDepositEscrow(); deposit != nil && len(deposit.Attestation) == 0 {
					p.deposit.Store(deposit)
				}
				if authentication := request.GetAuthenticate(); authentication != nil && p.hidesDepositSupport.Load() {
					authentication.HandlesDeposits = false
				}
			}
			if err != nil || upstream.Send(frame) != nil {
				return
			}
		}
	}()
	for {
		frame, err := upstream.Recv()
		if err != nil {
			return fmt.Errorf("reading from the cluster: %w", err)
		}
		p.mutex.Lock()
		for _, response := range frame.Responses {
			if request, found := requestsByID.LoadAndDelete(response.Id); found && p.editResponse != nil {
				p.editResponse(request.(*korvelv1.Request), response)
			}
		}
		if p.editFrame != nil {
			p.editFrame(frame)
		}
		p.mutex.Unlock()
		if err := downstream.Send(frame); err != nil {
			return err
		}
	}
}
