package compatibility

import (
	"archive/zip"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	// testTimeout only ends a test that is stuck.
	testTimeout = 150 * time.Second
	// maxArchiveAge keeps the stored revocation pending and the stored records unexpired.
	maxArchiveAge  = 200 * 365 * 24 * time.Hour
	siblingTimeout = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

// archive is an extracted archive with a running node.
type archive struct {
	// DeviceIDs maps the name of a store, USER-DEVICE, to the device's ID in hexadecimal.
	DeviceIDs map[string]string
	// Messages maps a group ID to the messages that neither phone has read, in log order.
	Messages map[string][]string
	// EscrowedMessages is the same for the group from which Abena is evicted.
	EscrowedMessages map[string][]string
	// LoadMessages is the same for the groups of Efua.
	LoadMessages map[string][]string
	// LogMarks maps a node ID to the start of its high-water mark, which the boot ID follows.
	LogMarks map[int][]byte

	t         *testing.T
	ctx       context.Context
	directory string
	cluster   *localcluster.Cluster
}

func (a *archive) requireNoError(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

// startArchive starts a node on the archive at path.
func startArchive(t *testing.T, path string, segmentAge time.Duration) *archive {
	a := extractArchive(t, path)
	a.startNodes(localcluster.Options{NodeCount: 1}, 2, segmentAge)
	return a
}

func extractArchive(t *testing.T, path string) *archive {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	a := &archive{t: t, ctx: ctx, directory: t.TempDir()}
	files, err := zip.OpenReader(path)
	a.requireNoError(err)
	a.requireNoError(errors.Join(os.CopyFS(a.directory, files), files.Close()))
	manifest, err := os.ReadFile(filepath.Join(a.directory, "manifest.json"))
	a.requireNoError(errors.Join(err, json.Unmarshal(manifest, a)))
	return a
}

// startNodes gives the nodes new certificates, because stored ones would expire. An archive has no runtime
// directories, as after a reboot.
func (a *archive) startNodes(options localcluster.Options, shardCount int, segmentAge time.Duration) {
	secrets := deployment.Directory(a.directory).GetSecrets()
	a.requireNoError(secrets.Create())
	storedKeysPath := filepath.Join(a.directory, "service-keys.pem")
	a.requireNoError(os.Rename(storedKeysPath, filepath.Join(string(secrets), pki.ServiceKeysFile)))
	options.Directory = a.directory
	options.Configure = func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = shardCount, shardCount
		config.Service.EvictionDelay.Duration, config.Service.Retention.Duration = maxArchiveAge, maxArchiveAge
		config.Service.SiblingTimeout.Duration = siblingTimeout
		config.Storage.SegmentAge.Duration = segmentAge
		config.SignIn.BindingVersion = 2 // The development issuer has a new URL.
	}
	var err error
	a.cluster, err = localcluster.Start(a.ctx, options)
	a.requireNoError(err)
	a.t.Cleanup(func() { a.requireNoError(a.cluster.Close()) })
}

func (a *archive) buildConfig(storeName string) device.Config {
	disk, err := store.OpenSQLite(filepath.Join(a.directory, storeName+".db"), make([]byte, 32))
	a.requireNoError(err)
	a.t.Cleanup(func() { a.requireNoError(disk.Close()) })
	client := transport.Dial(transport.Config{Addresses: a.cluster.ClientAddresses(), TLS: a.cluster.ClientTLSConfig()})
	a.t.Cleanup(client.Close)
	user, name, _ := strings.Cut(storeName, "-")
	logger := slog.New(slog.NewTextHandler(a.t.Output(), nil)).With("store", storeName)
	return device.Config{User: user, Name: name, Client: client, Store: disk, SignIn: a.cluster.SignIn(user), Logger: logger}
}

func (a *archive) requireDevice(started *device.Device, err error) *device.Device {
	a.t.Helper()
	a.requireNoError(err)
	a.t.Cleanup(func() { a.requireNoError(started.Close()) })
	return started
}

func (a *archive) openDevice(storeName string) *device.Device {
	a.t.Helper()
	return a.requireDevice(device.Open(a.buildConfig(storeName)))
}

func (a *archive) getDeviceID(storeName string) device.ID {
	key, err := hex.DecodeString(a.DeviceIDs[storeName])
	a.requireNoError(err)
	return device.ID(key)
}

// requireMessages checks that receiver's next messages are exactly expected, with no gap among them.
func (a *archive) requireMessages(receiver *device.Device, expected map[string][]string) {
	a.t.Helper()
	received := map[string][]string{}
	for remainingCount := len(slices.Concat(slices.Collect(maps.Values(expected))...)); remainingCount > 0; {
		event, err := receiver.Receive(a.ctx)
		if err != nil || event.Kind == device.EventGap || event.Kind == device.EventMalformedCommit {
			a.t.Fatalf("%s received event %+v and error %v after %q", receiver.User(), event, err, received)
		}
		a.requireNoError(receiver.Acknowledge(event))
		if group := event.Group.String(); event.Kind == device.EventMessage {
			received[group] = append(received[group], string(event.Plaintext))
			remainingCount--
		}
	}
	if !maps.EqualFunc(received, expected, slices.Equal) {
		a.t.Fatalf("%s received %q, expected %q", receiver.User(), received, expected)
	}
}

// verifyDelivery sends one message to every group, and checks that each receiver reads it next.
func (a *archive) verifyDelivery(sender *device.Device, receivers ...*device.Device) {
	a.t.Helper()
	text, expected := "from "+sender.ID().String(), map[string][]string{}
	for _, group := range a.listGroups() {
		_, err := sender.Send(a.ctx, group, []byte(text))
		a.requireNoError(err)
		expected[group.String()] = []string{text}
	}
	for _, receiver := range receivers {
		a.requireMessages(receiver, expected)
	}
}

func (a *archive) listGroups() (groups []device.GroupID) {
	for text := range a.Messages {
		group, err := device.ParseGroupID(text)
		a.requireNoError(err)
		groups = append(groups, group)
	}
	return groups
}

func (a *archive) requireDone(status *korvelv1.RevocationStatus, refreshedCount int) {
	a.t.Helper()
	if !status.Done || status.PendingCount != 0 || status.EvictedCount != 0 || int(status.RefreshedCount) != refreshedCount {
		a.t.Fatalf("status is %v, expected done with %d refreshed groups", status, refreshedCount)
	}
}

// dialAdmin returns a context that carries token, and a client of the help desk API.
func (a *archive) dialAdmin(token string, err error) (context.Context, korvelgrpc.AdminClient) {
	a.requireNoError(err)
	security := grpc.WithTransportCredentials(credentials.NewTLS(a.cluster.ClientTLSConfig()))
	channel, err := grpc.NewClient(a.cluster.ClientAddresses()[0], security)
	a.requireNoError(err)
	a.t.Cleanup(func() { a.requireNoError(channel.Close()) })
	return metadata.AppendToOutgoingContext(a.ctx, "authorization", "Bearer "+token), korvelgrpc.NewAdminClient(channel)
}

// fetchRevocation reads a status as an administrator, so that no device of the user is online.
func (a *archive) fetchRevocation(storeName string) *korvelv1.RevocationStatus {
	ctx, helpDesk := a.dialAdmin(a.cluster.SignIn(signin.DevelopmentAdministrator)(a.ctx, korvelv1.DirectNoncePrefix))
	user, _, _ := strings.Cut(storeName, "-")
	key := a.getDeviceID(storeName)
	request := &korvelv1.GetDeviceRevocationRequest{User: user, DeviceKey: key[:]}
	status, err := helpDesk.GetRevocation(ctx, request)
	a.requireNoError(err)
	return status
}

// verifyStoredData checks what testdata/generate.go has written in every release.
func verifyStoredData(t *testing.T, a *archive) {
	a.requireDone(a.fetchRevocation("kofi-laptop"), 2)
	if status := a.fetchRevocation("ama-laptop"); status.Done || status.PendingCount != 3 {
		t.Fatalf("status is %v, expected 3 pending groups", status)
	}
	for _, storeName := range []string{"kofi-laptop", "ama-laptop"} {
		if err := a.openDevice(storeName).Sync(a.ctx); !errors.Is(err, device.ErrRevoked) {
			t.Fatalf("Sync of %s returned %v, expected ErrRevoked", storeName, err)
		}
	}

	kofi := a.openDevice("kofi-phone")
	a.requireMessages(kofi, a.Messages)
	status, err := kofi.GetRevocation(a.ctx, a.getDeviceID("kofi-laptop"))
	a.requireNoError(err)
	a.requireDone(status, 2)

	ama := a.openDevice("ama-phone")
	status, err = ama.WatchRevocation(a.ctx, a.getDeviceID("ama-laptop"), func(*korvelv1.RevocationStatus) {})
	a.requireNoError(err)
	a.requireDone(status, 3)
	a.requireMessages(ama, a.Messages)

	yaw := a.openDevice("yaw-desktop")
	a.verifyDelivery(yaw, kofi, ama)
	a.verifyDelivery(kofi, ama, yaw)
	a.verifyDelivery(ama, yaw, kofi)

	// A stored account still accepts its user's sign-in, and a stored group a new user.
	link, err := device.BeginLink(a.ctx, a.buildConfig("kofi-tablet"))
	a.requireNoError(err)
	_, err = kofi.ApproveLink(a.ctx, link.Code())
	a.requireNoError(err)
	tablet := a.requireDevice(link.Wait(a.ctx))
	esi := a.requireDevice(device.Enrol(a.ctx, a.buildConfig("esi-phone")))
	for _, group := range a.listGroups() {
		_, err := yaw.AddMembers(a.ctx, group, "esi")
		a.requireNoError(err)
	}
	a.verifyDelivery(yaw, kofi, tablet, ama, esi)
}
