//go:build faulttest

package sdk

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
)

// This file is the device process: an application of the public SDK that reads requests from its standard input.

const (
	applicationVariable = "REPROSDK_APPLICATION"
	// largeWriteBytes separates commits and uploads from the claims and reads that precede them.
	largeWriteBytes = 400
)

type applicationConfig struct {
	User, Name, StorePath, AuthorityPath, ProviderURL string
	Addresses                                         []string
	DeliverOwnMessages                                bool
	// IsManualReceiver leaves Receive and Acknowledge to requests.
	IsManualReceiver bool
	// ExitsAfterInnerCommit ends the process when the service has accepted an inner commit, before the device applies it.
	ExitsAfterInnerCommit            bool
	SelfUpdateInterval               time.Duration
	MaxLoadedGroups, KeyPackageCount int
	// ReadDelay is added to each read from a node, and up to MaxStoreDelay to each write to the store.
	ReadDelay, MaxStoreDelay time.Duration
}

type request struct {
	ID                   int64
	Operation, Text, Key string
	Group                device.GroupID
	Users                []string
	Device               device.ID
	PaddingBytes         int
	Timeout              time.Duration
}

type event struct {
	Kind, Sender, Text            string
	Group                         device.GroupID
	Sequence, LastSequence, Epoch uint64
	Changes                       []string
	IsAcknowledged                bool
}

func (e event) String() string {
	if e.Kind == "gap" {
		return fmt.Sprintf("gap(%d-%d)", e.Sequence, e.LastSequence)
	}
	return fmt.Sprintf("%s(%d %s %s%s)", e.Kind, e.Sequence, e.Sender, e.Text, strings.Join(e.Changes, ","))
}

type response struct {
	ID                     int64
	Error, ErrorName, Text string
	Position               device.Position
	Group                  device.GroupID
	Groups                 []device.GroupID
	Device                 device.ID
	Users                  []string
	// A response with ID 0 has one of the following.
	Event          *event
	IsAcknowledged bool
	Generation     string
}

var namedErrors = []struct {
	name string
	err  error
}{
	{"ErrRevoked", device.ErrRevoked}, {"DeadlineExceeded", context.DeadlineExceeded}, {"ErrClosed", device.ErrClosed},
	{"ErrOffline", device.ErrOffline}, {"ErrStorage", device.ErrStorage}, {"ErrNotEnrolled", device.ErrNotEnrolled},
	{"ErrAlreadyEnrolled", device.ErrAlreadyEnrolled}, {"ErrNotMember", device.ErrNotMember},
	{"ErrAlreadyMember", device.ErrAlreadyMember}, {"ErrKeyPackageRejected", device.ErrKeyPackageRejected},
	{"ErrNoKeyPackage", device.ErrNoKeyPackage}, {"ErrInvalidArgument", device.ErrInvalidArgument},
	{"ErrUnknownLinkCode", device.ErrUnknownLinkCode},
}

type application struct {
	applicationConfig
	config      device.Config
	device      atomic.Pointer[device.Device]
	link        *device.Link
	receiver    sync.WaitGroup
	outputMutex sync.Mutex
	// received maps the Key of a "receive" request to its event.
	received       sync.Map
	sockets        sync.Map
	dropsResponses atomic.Bool
	// dropsAfterFetch makes the response to LeaveGroup's fetch of the head set dropsResponses.
	dropsAfterFetch atomic.Bool
	// dropsAfterLargeWrite makes the next write of at least largeWriteBytes set dropsResponses.
	dropsAfterLargeWrite atomic.Bool
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(applicationVariable); encoded != "" {
		runApplication(encoded)
		return
	}
	m.Run()
}

func runApplication(encodedConfig string) {
	a := &application{}
	decodeErr := json.Unmarshal([]byte(encodedConfig), &a.applicationConfig)
	authority, readErr := os.ReadFile(a.AuthorityPath)
	disk, openErr := store.OpenSQLite(a.StorePath, storeKey)
	if err := errors.Join(decodeErr, readErr, openErr); err != nil {
		log.Fatal("fatal error: ", err)
	}
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	a.config = device.Config{
		User: a.User, Name: a.Name, Store: slowStore{disk, a.MaxStoreDelay}, SignIn: a.fetchToken, DeliverOwnMessages: a.DeliverOwnMessages,
		Client:             transport.Dial(transport.Config{Addresses: a.Addresses, TLS: tlsConfig, DialContext: a.dialNode, Observe: a.observeAttempt}),
		SelfUpdateInterval: a.SelfUpdateInterval, MaxLoadedGroups: a.MaxLoadedGroups, KeyPackageCount: a.KeyPackageCount,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		Observe: func(o device.Observation) {
			if o.Kind == device.ObservedGeneration {
				a.writeResponse(response{Generation: fmt.Sprintf("%x/%d/%d", o.EpochID, o.OperationType, o.Generation)})
			}
		},
	}
	for decoder := json.NewDecoder(os.Stdin); ; {
		var r request
		if decoder.Decode(&r) != nil {
			break
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), r.Timeout)
			defer cancel()
			result := response{ID: r.ID}
			if err := a.handleRequest(ctx, r, &result); err != nil {
				result.Error, result.ErrorName = err.Error(), "other"
				for _, named := range namedErrors {
					if errors.Is(err, named.err) {
						result.ErrorName = named.name
						break
					}
				}
			}
			a.writeResponse(result)
		}()
	}
	if d := a.device.Load(); d != nil {
		_ = d.Close()
	}
	a.receiver.Wait()
	a.config.Client.Close()
	_ = disk.Close()
}

func (a *application) writeResponse(result response) {
	a.outputMutex.Lock()
	defer a.outputMutex.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(result)
}

func (a *application) fetchToken(_ context.Context, nonce string) (string, error) {
	reply, err := http.PostForm(a.ProviderURL+"/token", url.Values{"user": {a.User}, "nonce": {nonce}})
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	var body map[string]string
	err = json.NewDecoder(reply.Body).Decode(&body)
	return body["id_token"], err
}

type slowStore struct {
	*store.SQLite
	maxDelay time.Duration
}

func (s slowStore) Write(changes []store.Change) error {
	if isAcknowledgement := len(changes) == 1 && changes[0].Value == nil; !isAcknowledgement {
		time.Sleep(rand.N(s.maxDelay + 1))
	}
	return s.SQLite.Write(changes)
}

func (a *application) observeAttempt(attempt transport.Attempt) {
	if a.ExitsAfterInnerCommit && attempt.Request.GetInnerCommit() != nil && attempt.Response.GetAccount() != nil {
		os.Exit(0)
	}
	if attempt.Request.GetFetch().GetAfterSequence() == math.MaxInt64 && a.dropsAfterFetch.Swap(false) {
		a.dropsResponses.Store(true)
	}
}

// faultySocket discards its input while dropsResponses is set.
type faultySocket struct {
	net.Conn
	application *application
	hasDropped  bool
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	for {
		count, err := s.Conn.Read(buffer)
		if s.hasDropped = s.hasDropped || s.application.dropsResponses.Load(); err != nil || !s.hasDropped {
			time.Sleep(s.application.ReadDelay)
			return count, err
		}
	}
}

func (s *faultySocket) Write(buffer []byte) (int, error) {
	if len(buffer) >= largeWriteBytes && s.application.dropsAfterLargeWrite.Swap(false) {
		s.application.dropsResponses.Store(true)
	}
	return s.Conn.Write(buffer)
}

func (a *application) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	a.sockets.Store(socket, nil)
	return &faultySocket{Conn: socket, application: a}, nil
}

func (a *application) adoptDevice(d *device.Device, err error) (device.ID, error) {
	if err != nil {
		return device.ID{}, err
	}
	if a.device.Store(d); !a.IsManualReceiver {
		a.receiver.Go(func() { a.receiveEvents(d) })
	}
	return d.ID(), nil
}

func convertEvent(e device.Event) *event {
	converted := &event{
		Kind: e.Kind.String(), Sender: e.Sender, Text: strings.TrimRight(string(e.Plaintext), "\x00"),
		Group: e.Group, Sequence: e.Sequence, LastSequence: e.LastSequence, Epoch: e.Epoch,
	}
	for _, change := range e.Changes {
		converted.Changes = append(converted.Changes, change.Kind.String()+":"+change.User)
	}
	return converted
}

func (a *application) receiveEvents(d *device.Device) {
	for {
		received, err := d.Receive(context.Background())
		if err != nil {
			log.Print("Receive: ", err)
			return
		}
		a.writeResponse(response{Event: convertEvent(received)})
		if d.Acknowledge(received) == nil {
			a.writeResponse(response{IsAcknowledged: true})
		}
	}
}

func (a *application) handleRequest(ctx context.Context, r request, result *response) (err error) {
	switch r.Operation {
	case "enrol":
		result.Device, err = a.adoptDevice(device.Enrol(ctx, a.config))
	case "recover":
		result.Device, err = a.adoptDevice(device.Recover(ctx, a.config))
	case "open":
		result.Device, err = a.adoptDevice(device.Open(a.config))
	case "begin_link":
		if a.link, err = device.BeginLink(ctx, a.config); err == nil {
			result.Text = a.link.Code()
		}
	case "wait_link":
		result.Device, err = a.adoptDevice(a.link.Wait(ctx))
	case "drop_responses":
		a.dropsResponses.Store(true)
	case "drop_after_fetch":
		a.dropsAfterFetch.Store(true)
	case "drop_after_large_write":
		a.dropsAfterLargeWrite.Store(true)
	case "reset_sockets":
		a.dropsResponses.Store(false)
		for socket := range a.sockets.Range {
			a.sockets.Delete(socket)
			socket.(net.Conn).Close()
		}
	default:
		if d := a.device.Load(); d != nil {
			return a.callDevice(ctx, d, r, result)
		}
		return device.ErrClosed
	}
	return err
}

func (a *application) callDevice(ctx context.Context, d *device.Device, r request, result *response) (err error) {
	switch r.Operation {
	case "close":
		err = d.Close()
	case "connect":
		d.Connect()
	case "disconnect":
		d.Disconnect()
	case "approve":
		result.Device, err = d.ApproveLink(ctx, r.Text)
	case "revoke":
		_, err = d.Revoke(ctx, r.Device)
	case "watch":
		_, err = d.WatchRevocation(ctx, r.Device, nil)
	case "create":
		result.Group, err = d.CreateGroup(ctx)
	case "add":
		result.Position, err = d.AddMembers(ctx, r.Group, r.Users...)
	case "remove":
		result.Position, err = d.RemoveMembers(ctx, r.Group, r.Users...)
	case "replace":
		result.Position, err = d.ReplaceMembers(ctx, r.Group, r.Users...)
	case "update":
		result.Position, err = d.UpdateLeaf(ctx, r.Group)
	case "leave":
		err = d.LeaveGroup(ctx, r.Group)
	case "resync":
		err = d.ResyncGroup(ctx, r.Group)
	case "sync_group":
		if err = d.SyncGroup(ctx, r.Group); err == nil {
			state, _ := d.GetGroup(r.Group)
			result.Position = device.Position{Sequence: state.Sequence, Epoch: state.Epoch}
		}
	case "sync":
		err = d.Sync(ctx)
		if state, _ := d.GetGroup(r.Group); err == nil && !state.NeedsResync {
			result.Position = device.Position{Sequence: state.Sequence, Epoch: state.Epoch}
		}
		digest, digestErr := d.ComputeStateDigest()
		result.Text, result.Groups, err = fmt.Sprintf("%x", digest), d.ListGroups(), errors.Join(err, digestErr)
	case "upload":
		err = d.UploadKeyPackages(ctx, 1)
	case "members":
		result.Users, err = d.ListMembers(r.Group)
	case "send":
		if plaintext := append([]byte(r.Text), make([]byte, r.PaddingBytes)...); r.Key == "" {
			result.Position, err = d.Send(ctx, r.Group, plaintext)
		} else {
			result.Position, err = d.SendWithKey(ctx, r.Group, plaintext, r.Key)
		}
	case "receive":
		var received device.Event
		if received, err = d.Receive(ctx); err == nil {
			a.received.Store(r.Key, received)
			result.Event = convertEvent(received)
		}
	case "acknowledge":
		received, _ := a.received.Load(r.Key)
		err = d.Acknowledge(received.(device.Event))
	default:
		err = fmt.Errorf("unknown operation %q", r.Operation)
	}
	return err
}
