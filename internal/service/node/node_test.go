package node_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startFixture(t *testing.T, options localcluster.Options) (context.Context, *fixture.Fixture) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	f, err := fixture.Start(ctx, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	return ctx, f
}

func enrolUser(ctx context.Context, t *testing.T, f *fixture.Fixture, user string) *fixture.Device {
	t.Helper()
	config := f.BuildConfig(user, "phone")
	if user == "receiver" {
		config.Client = f.Dial(transport.Config{OpenStream: grpctransport.OpenStream})
	}
	enrolled, err := f.StartDevice(ctx, engine.Enrol, config)
	requireNoError(t, err)
	return enrolled
}

// exchangeMessagesDuring checks that no call fails during operate, and that each message arrives once.
func exchangeMessagesDuring(
	ctx context.Context, t *testing.T, f *fixture.Fixture, operate func(*fixture.Device, engine.GroupID),
) {
	sender, receiver := enrolUser(ctx, t, f, "sender"), enrolUser(ctx, t, f, "receiver")
	group, err := sender.CreateGroupWith(ctx, "receiver")
	requireNoError(t, err)
	var isFinished atomic.Bool
	result := make(chan error, 1)
	go func() {
		var err error
		for index := 0; err == nil && !isFinished.Load(); index++ {
			err = exchangeMessage(ctx, sender, receiver, group, fmt.Sprint(index))
		}
		result <- err
	}()
	operate(sender, group)
	isFinished.Store(true)
	requireNoError(t, <-result)
	requireNoError(t, exchangeMessage(ctx, sender, receiver, group, "last"))
}

func exchangeMessage(ctx context.Context, sender, receiver *fixture.Device, group engine.GroupID, text string) error {
	_, err := sender.Send(ctx, group, []byte(text))
	var event engine.Event
	for err == nil && event.Plaintext == nil {
		event, err = receiver.Receive(ctx)
	}
	if err == nil && string(event.Plaintext) != text {
		return fmt.Errorf("received %q, expected %q", event.Plaintext, text)
	}
	return err
}

func restartEachNode(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	for _, n := range cluster.Nodes() {
		requireNoError(t, n.Stop())
		requireNoError(t, n.Restart())
		requireNoError(t, cluster.WaitHealthy(ctx))
	}
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, f := startFixture(t, localcluster.Options{GatewayCount: 1})
	exchangeMessagesDuring(ctx, t, f, func(*fixture.Device, engine.GroupID) { restartEachNode(ctx, t, f.Cluster) })
}

func waitForLogCount(ctx context.Context, t *testing.T, n *localcluster.Node, text string, count int) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		log, _ := os.ReadFile(n.LogPath)
		if strings.Count(string(log), text) >= count {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("node %d did not log %q %d times:\n%s", n.ID, text, count, log)
		}
	}
}

func TestRotationFailsNoCall(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, f := startFixture(t, localcluster.Options{})
	exchangeMessagesDuring(ctx, t, f, func(sender *fixture.Device, group engine.GroupID) {
		secrets := f.Cluster.SecretsDirectory()
		requireNoError(t, secrets.RotateAuthority())
		requireNoError(t, secrets.RotateIssuer())
		for _, n := range f.Cluster.Nodes() {
			requireNoError(t, n.ReloadSecrets())
			waitForLogCount(ctx, t, n, "secrets reloaded", 1)
			if n.ID == 1 {
				restartEachNode(ctx, t, f.Cluster) // forces handshakes between old and new certificates
			}
			_, err := sender.AddMembers(ctx, group, enrolUser(ctx, t, f, fmt.Sprint("user", n.ID)).User())
			requireNoError(t, err)
		}
	})
	metrics, err := f.Cluster.Nodes()[2].FetchEndpoint(ctx, "/metrics")
	if !strings.Contains(string(metrics), "korvel_issuer_key_rotations 1") {
		t.Errorf("the metrics do not show the rotation: %v", err)
	}
}

func TestReloadRefusesKeysOfAnotherCluster(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
	exchangeMessagesDuring(ctx, t, f, func(sender *fixture.Device, group engine.GroupID) {
		n := f.Cluster.Nodes()[0]
		otherKeys, err := pki.GenerateServiceKeys()
		requireNoError(t, err)
		requireNoError(t, otherKeys.Save(filepath.Join(string(f.Cluster.SecretsDirectory()), pki.ServiceKeysFile)))
		requireNoError(t, n.ReloadSecrets())
		waitForLogCount(ctx, t, n, "belongs to another cluster", 1)
		_, err = sender.AddMembers(ctx, group, enrolUser(ctx, t, f, "newcomer").User())
		requireNoError(t, err)
	})
}

func TestHealthAndReflection(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
	channel, err := grpc.NewClient("passthrough:///"+f.Cluster.ClientAddresses()[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(f.Cluster.ClientTLSConfig())))
	requireNoError(t, err)
	defer channel.Close()
	if health, err := healthpb.NewHealthClient(channel).Check(ctx, &healthpb.HealthCheckRequest{}); health.GetStatus() != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("Check returned %v, %v, expected SERVING", health, err)
	}
	stream, err := reflectionpb.NewServerReflectionClient(channel).ServerReflectionInfo(ctx)
	requireNoError(t, err)
	query := &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "korvel.v1.Delivery"}
	requireNoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: query}))
	if response, err := stream.Recv(); response.GetFileDescriptorResponse() == nil {
		t.Errorf("reflection returned %v, %v, expected a file descriptor", response, err)
	}
}

func TestAlertsUseExportedMetrics(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
	var metrics []byte
	for !bytes.Contains(metrics, []byte("korvel_sign_in_provider_up")) { // The first scrape only starts the probe.
		var err error
		metrics, err = f.Cluster.Nodes()[0].FetchEndpoint(ctx, "/metrics")
		requireNoError(t, err)
	}
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`korvel_\w+`).FindAllString(string(alerts), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `\b`).Match(metrics) {
			t.Errorf("deploy/alerts.yml uses %s, which the node does not export", name)
		}
	}
}
