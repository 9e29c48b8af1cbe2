//go:build linux && !race

package limitstest

import (
	"context"
	"crypto/ed25519"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/gateway"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	memoryCapBytes = 1 << 30
	maxSessions    = 5000
	maxConnections = 2000
	// heavyUser is the user who exceeds the limits.
	heavyUser = "heavy"
)

var runsLargeTests = flag.Bool("large", false, "also run the tests that take up to a minute each")

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

// requireValue returns value, and fails the test by a panic if err is not nil.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// limitTest holds one node, and a device, a group and a session without the SDK of heavyUser.
type limitTest struct {
	*testing.T
	*fixture.Fixture
	ctx     context.Context
	node    *localcluster.Node
	device  *fixture.Device
	key     ed25519.PrivateKey
	group   engine.GroupID
	session *transport.Session
}

// startLimitTest fails the test at its end if the node has exited or other users' calls have failed.
func startLimitTest(t *testing.T, adjustments ...func(*gateway.Limits)) *limitTest {
	tier.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	l := &limitTest{T: t, ctx: ctx, Fixture: requireValue(fixture.Start(ctx, localcluster.Options{
		NodeCount: 1, Environment: []string{"GOMEMLIMIT=400MiB", "GOMAXPROCS=4"},
		Configure: func(config *node.Config) {
			config.Storage = node.StorageConfig{GroupCacheBytes: 32 << 20, BlockCacheBytes: 64 << 20, MemTableBytes: 8 << 20}
			config.Limits = gateway.Limits{
				MaxConnections: maxConnections, MaxSessions: maxSessions, MaxRequestBytes: 32 << 20,
				MaxInputBytes: 64 << 20, MaxOutputBytes: 32 << 20,
			}
			for _, adjust := range adjustments {
				adjust(&config.Limits)
			}
		},
	}))}
	go func() {
		select {
		case <-l.Cluster.Failed():
			cancel()
		case <-ctx.Done():
		}
	}()
	t.Cleanup(func() { l.requireNoError(l.Close()) })
	l.selectNode(l.Cluster.Nodes()[0])
	l.device = l.enrolUser(heavyUser)
	l.key, l.group = requireValue(l.device.ExportSecrets()).DeviceKey, requireValue(l.device.CreateGroup(ctx))
	l.session = l.OpenSession(heavyUser, l.key)
	l.startOtherUsers()
	return l
}

func startLargeTest(t *testing.T, adjustments ...func(*gateway.Limits)) *limitTest {
	if !*runsLargeTests {
		t.Skip("needs -large")
	}
	t.Parallel()
	return startLimitTest(t, adjustments...)
}

// enrolWithoutStore returns a device that shares the connection of heavyUser.
func (l *limitTest) enrolWithoutStore(user string) (*engine.Device, error) {
	return engine.Enrol(l.ctx, engine.Config{
		User: user, Client: l.device.Config.Client, SignIn: l.Cluster.SignIn(user), KeyPackageCount: 1, SelfUpdateInterval: -1,
	})
}

// selectNode caps the memory of n and makes it the target of new sockets.
func (l *limitTest) selectNode(n *localcluster.Node) {
	l.node = n
	l.requireNoError(unix.Prlimit(n.GetProcessID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}, nil))
	l.Cleanup(func() {
		usage, err := n.GetUsage()
		l.requireNoError(err)
		l.Logf("peak RSS of node %d is %d MB", n.ID, usage.PeakRSSBytes/1e6)
	})
}

func (l *limitTest) requireNoError(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *limitTest) enrolUser(user string) *fixture.Device {
	return requireValue(l.StartDevice(l.ctx, engine.Enrol, l.BuildConfig(user, "phone")))
}

// startOtherUsers has two users exchange messages until the test ends, and once afterwards.
func (l *limitTest) startOtherUsers() {
	sender, receiver := l.enrolUser("sender"), l.enrolUser("receiver")
	group, result := requireValue(sender.CreateGroupWith(l.ctx, "receiver")), make(chan error, 1)
	go func() {
		var err error
		for isRunning := true; err == nil && isRunning; {
			isRunning = shard.SleepContext(l.Context(), 10*time.Millisecond)
			var probe fixture.Probe
			if probe, err = fixture.SendProbe(l.ctx, []engine.GroupID{group}, sender); err == nil {
				err = receiver.ReceiveProbe(l.ctx, probe)
			}
		}
		result <- err
	}()
	l.Cleanup(func() { l.requireNoError(<-result) })
}

// checkRefusal checks that err has code and names the limit or field in text.
func (l *limitTest) checkRefusal(err error, code korvelv1.Error_Code, text string) {
	l.Helper()
	if korvelv1.GetErrorCode(err) != code || !strings.Contains(err.Error(), text) {
		l.Errorf("error is %.300v, expected %v with %q", err, code, text)
	}
}

func (l *limitTest) callService(request *korvelv1.Request) error {
	request.GroupId = l.group[:]
	_, err := l.session.Call(l.ctx, request)
	return err
}

// runConcurrently calls run for each index below count, 64 at a time.
func (l *limitTest) runConcurrently(count int, run func(index int) error) {
	l.Helper()
	l.requireNoError(fixture.RunParallel(l.ctx, count, func(_ context.Context, index int) error { return run(index) }))
}
