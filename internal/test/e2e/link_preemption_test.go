package e2e

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
)

// uplinkThrottle limits the writes of a client to 16 KB/s while isEnabled is set.
type uplinkThrottle struct {
	isEnabled      atomic.Bool
	throttledBytes atomic.Int64
}

type throttledConnection struct {
	net.Conn
	throttle *uplinkThrottle
}

func (c throttledConnection) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data) && c.throttle.isEnabled.Load(); offset += 160 {
		time.Sleep(10 * time.Millisecond)
		c.throttle.throttledBytes.Add(int64(min(160, len(data)-offset)))
	}
	return c.Conn.Write(data)
}

func (u *uplinkThrottle) configureDevice(config *engine.Config, s *scenario) {
	config.Client = s.Dial(transport.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return throttledConnection{connection, u}, err
	}})
}

func TestRevocationPreemptsUploadOfLink(t *testing.T) {
	tier.SkipIfShort(t)
	const keyPackageCount, minTransferBytes = 8000, 1 << 20
	s, throttle := newScenario(t, nil), &uplinkThrottle{}
	phone := s.linkDevice("phone", func(config *engine.Config) { throttle.configureDevice(config, s) })
	s.createGroups(1)
	s.requireNoError(s.laptop.UploadKeyPackages(s.ctx, keyPackageCount)) // Their seeds enlarge the transfer.
	s.requireNoError(s.laptop.Close())
	s.requireNoError(phone.Sync(s.ctx))
	link, err := engine.BeginLink(s.ctx, s.BuildConfig(s.user, "replacement"))
	s.requireNoError(err)
	defer link.Close()

	throttle.isEnabled.Store(true)
	approval := make(chan error, 1)
	go func() {
		_, err := phone.ApproveLink(s.ctx, link.Code())
		approval <- err
	}()
	s.waitUntil("the upload has started", func() bool { return throttle.throttledBytes.Load() > 8<<10 })
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	if byteCount := throttle.throttledBytes.Load(); byteCount >= minTransferBytes {
		t.Errorf("the revocation was done after %d uploaded bytes, so it waited for the transfer", byteCount)
	}

	throttle.isEnabled.Store(false)
	s.requireNoError(<-approval)
	replacement, err := link.Wait(s.ctx)
	s.requireNoError(err)
	defer replacement.Close()
	s.requireSuccess(replacement.Send(s.ctx, s.groups[0], []byte("text")))
}
