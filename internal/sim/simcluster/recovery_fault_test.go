//go:build faulttest

package simcluster

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// uploadMessage is a client without the SDK. It uploads a message that the service refuses, and if isRepeated is set
// does so again after each response until ctx ends.
func (g *busyGroup) uploadMessage(ctx context.Context, device *fixture.Device, address string, isRepeated bool) error {
	const messageBytes = 60 << 10
	dialer := websocket.Dialer{TLSClientConfig: g.Cluster.ClientTLSConfig(), NetDialContext: g.simulation.devices.DialContext}
	socket, _, err := dialer.DialContext(ctx, "wss://"+address+korvelv1.WebSocketPath, nil)
	if err != nil {
		return err
	}
	defer socket.Close()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for requestID := uint64(1); ; {
		var frame korvelv1.ServerFrame
		_, encoded, err := socket.ReadMessage()
		if err == nil {
			err = frame.UnmarshalVT(encoded)
		}
		request := &korvelv1.Request{Id: requestID}
		switch key := device.PrivateKey(); {
		case err != nil:
			return err
		case frame.Hello != nil:
			request.Body = &korvelv1.Request_Authenticate{Authenticate: &korvelv1.AuthenticateRequest{
				ClientVersion: korvelv1.ClientVersion3,
				User:          device.User(), DeviceKey: key.Public().(ed25519.PublicKey),
				Signature: ed25519.Sign(key, korvelv1.BuildAuthenticationMessage(frame.Hello.Challenge, device.User())),
			}}
		case len(frame.Responses) == 0:
			continue
		case requestID > 2 && !isRepeated:
			return nil
		default:
			request.GroupId = g.id[:]
			request.Body = &korvelv1.Request_Send{Send: &korvelv1.SendRequest{Message: make([]byte, messageBytes)}}
		}
		requestID++
		encoded = wirefield.EncodeMessage(&korvelv1.ClientFrame{Requests: []*korvelv1.Request{request}})
		if err := socket.WriteMessage(websocket.BinaryMessage, encoded); err != nil {
			return err
		}
	}
}

// measureRevocationDuringUploads returns how long a revocation in one group takes. The uploads end a minute later.
func measureRevocationDuringUploads(t *testing.T, directory string, isRepeated bool) time.Duration {
	const uploaderCount, linkBytesPerSecond, warmUpDuration = 320, 1e6, 30 * time.Second
	g := startBusyGroup(t, directory)
	phone, uploaders := g.enrolUsers("kofi", 1, 0)[0], g.enrolUsers("uploader", uploaderCount, 0)
	config := g.BuildConfig(phone.User(), "laptop")
	config.Client = g.Dial(transport.Config{DialContext: g.simulation.devices.DialContext})
	laptop, err := g.StartDevice(t.Context(), phone.LinkSibling, config)
	requireSuccess(t, err)
	g.id, err = phone.CreateGroup(t.Context())
	requireSuccess(t, err)
	for _, uploader := range uploaders {
		uploader.Disconnect()
		uploader.Config.Client.Close()
	}
	uploads, cancel := context.WithTimeout(t.Context(), warmUpDuration+time.Minute)
	defer cancel()
	for index, node := range g.Cluster.Nodes() {
		requireSuccess(t, node.LimitBandwidth(linkBytesPerSecond))
		for _, uploader := range uploaders {
			go func() {
				if err := g.uploadMessage(uploads, uploader, g.Cluster.ClientAddresses()[index], isRepeated); err != nil {
					t.Logf("an upload ended: %v", err)
				}
			}()
		}
	}
	time.Sleep(warmUpDuration)
	start := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	_, err = phone.Revoke(ctx, laptop.ID())
	requireSuccess(t, err)
	_, err = phone.WatchRevocation(ctx, laptop.ID(), nil)
	requireSuccess(t, err)
	return time.Since(start)
}

// TestFaultRepeatedUploadsDelayARevocation fills the nodes' incoming links, where no class has priority.
func TestFaultRepeatedUploadsDelayARevocation(t *testing.T) {
	const maxDuration = 3 * time.Second
	for name, isRepeated := range map[string]bool{"fault": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			duration := runInBubble(t, func(t *testing.T, directory string) time.Duration {
				return measureRevocationDuringUploads(t, directory, isRepeated)
			})
			t.Logf("done in %v", duration)
			if duration > maxDuration {
				t.Errorf("the revocation took %v, expected at most %v", duration, maxDuration)
			}
		})
	}
}

// TestFaultRestartOfBusyGatewaysStopsPushes has gateways that are about 85% busy, and users of 150 groups. The limit is
// the goal of the restart scenario.
func TestFaultRestartOfBusyGatewaysStopsPushes(t *testing.T) {
	const maxDeliveryMs = 20_000
	for _, name := range []string{"fault", "control"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := withFault(workload.Fault{Kind: workload.FaultKill, Target: workload.TargetAll}, 2)(t, 0.15)
			scenario.GatewayCores *= 0.55
			w := scenario.Workload
			w.Population.GroupsPerUser, w.Revocations, w.Duration = 150, nil, convertSeconds(40)
			if name == "control" {
				w.Faults = nil
			}
			result := runScenario(t, scenario)
			if len(result.Violations)+len(result.Errors) > 0 || result.Traffic.FailedRequestCount > 0 {
				t.Fatalf("violations %v, failed steps %q and failed calls %v, expected none",
					result.ViolationCounts, result.Errors, result.Traffic.Failures)
			}
			slowestMs := result.Traffic.DeliveryMs.Max
			t.Logf("slowest delivery in %.0f ms", slowestMs)
			if slowestMs > maxDeliveryMs {
				t.Errorf("the slowest delivery took %.0f ms, expected at most %d", slowestMs, maxDeliveryMs)
			}
		})
	}
}
