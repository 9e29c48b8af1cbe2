package e2e

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// slowLinkMbit is 12 kB a second.
const slowLinkMbit = 0.096

func (s *scenario) openSlowPhoneAfterTheft() *fixture.Device {
	phone := s.linkDevice("phone", withoutKeyPackagePool)
	s.createGroups(2)
	s.closeWhenCurrent(phone)
	s.stealLaptop()
	phone = s.openDevice("phone", phone.Config.Store, withoutKeyPackagePool, s.withLink(100*time.Millisecond, slowLinkMbit))
	s.requireNoError(phone.Sync(s.ctx))
	return phone
}

func (s *scenario) revokeAndWatch(phone *fixture.Device) {
	start := time.Now()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.t.Logf("the revocation took %v", time.Since(start))
}

func TestRevocationPassesSlowUploadWhichCompletes(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone := s.openSlowPhoneAfterTheft()
	body, sent := make([]byte, 60_000), make(chan error, 1)
	rand.Read(body)
	go func() {
		_, err := phone.Send(s.ctx, s.groups[0], body)
		sent <- err
	}()
	time.Sleep(time.Second)
	s.revokeAndWatch(phone)
	if len(sent) > 0 {
		t.Error("the revocation waited for the upload")
	}
	s.requireNoError(<-sent)
	for len(s.waitForEvent(s.colleague, engine.EventMessage).Plaintext) != len(body) {
	}
}

var streamOpeners = map[string]transport.OpenStreamFunc{"WebSocket": nil, "gRPC": grpctransport.OpenStream}

// A revocation's own requests, and those of earlier SDKs, are not fragmented.
func TestFrameThatOutlastsTheReadTimeoutIsAnswered(t *testing.T) {
	tier.SkipIfShort(t)
	for name, openStream := range streamOpeners {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, nil)
			secrets, err := s.laptop.ExportSecrets()
			s.requireNoError(err)
			client := s.Dial(transport.Config{OpenStream: openStream, DialContext: link.New(0, slowLinkMbit).DialContext})
			request := &korvelv1.Request{
				GroupId: make([]byte, 60_000), Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}},
			}
			_, err = client.OpenSession(s.user, secrets.DeviceKey, transport.Handler{}).CallOnce(s.ctx, request)
			if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
				t.Fatalf("the error is %v, expected the node's refusal of group_id", err)
			}
		})
	}
}

func TestClientThatOffersHTTP2ConnectsAndResumesTLS(t *testing.T) {
	for name, openStream := range streamOpeners {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, nil)
			var hasResumed atomic.Bool
			config := transport.Config{
				OpenStream: openStream, Addresses: s.Cluster.ClientAddresses()[:1], TLS: s.Cluster.ClientTLSConfig().Clone(),
			}
			config.TLS.NextProtos = []string{"h2", "http/1.1"}
			config.TLS.VerifyConnection = func(state tls.ConnectionState) error {
				hasResumed.Store(state.DidResume)
				return nil
			}
			client := transport.Dial(config)
			defer client.Close()
			phone := s.enrolUser("phone", func(config *engine.Config) { config.Client = client })
			client.Reconnect()
			s.requireSuccess(phone.ListDevices(s.ctx))
			if !hasResumed.Load() {
				t.Error("the second connection did not resume the TLS session")
			}
		})
	}
}

func TestRevocationPassesBacklogOfSlowLink(t *testing.T) {
	tier.SkipIfShort(t)
	const messageCount = 3
	s := newScenario(t, nil)
	phone := s.openSlowPhoneAfterTheft()
	for range messageCount {
		s.requireSuccess(s.colleague.Send(s.ctx, s.groups[0], make([]byte, 250_000)))
	}
	time.Sleep(time.Second)
	s.revokeAndWatch(phone)
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
	defer cancel()
	for event, err := phone.Receive(ctx); err == nil; event, err = phone.Receive(ctx) {
		if len(event.Plaintext) == 250_000 {
			t.Fatal("the revocation waited for the backlog")
		}
	}
}
