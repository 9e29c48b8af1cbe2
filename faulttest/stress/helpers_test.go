//go:build faulttest

package stress

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/internal/cluster/restore"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/stolen"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func (e *env) steal(d *dev) *stolen.Device {
	e.t.Helper()
	secrets, err := d.ExportSecrets()
	e.ok(err)
	thief, err := stolen.Load(stolen.Config{Secrets: secrets, Caller: e.OpenSession(d.User(), secrets.DeviceKey), GroupPercent: 100})
	e.ok(err)
	return thief
}

func (e *env) decrypts(thief *stolen.Device, reader *dev, id de.GroupID, position de.Position) bool {
	e.t.Helper()
	session := e.OpenSession(reader.User(), reader.PrivateKey())
	defer session.Close() // Beyond a node's limit, the sessions of one device keep replacing each other.
	records, err := audit.FetchGroupLog(e.ctx, session, id[:], 0)
	e.ok(err)
	exposure, err := thief.ReadGroupLog(id[:], records, nil)
	e.ok(err)
	return slices.Contains(exposure.DecryptedSequences, position.Sequence)
}

// churn makes user's account register a device and revoke it, once in each period, until stop is called.
func (e *env) churn(user string, period time.Duration, revoke func(context.Context, de.ID) error) (stop func() int64) {
	ctx, cancel := context.WithCancel(e.ctx)
	var count atomic.Int64
	var running sync.WaitGroup
	config := e.BuildConfig(user, "throwaway")
	running.Go(func() {
		var revocationCount uint64
		for tick := time.NewTicker(period); ctx.Err() == nil; <-tick.C {
			id, err := registerDevice(ctx, config, &revocationCount)
			revocationCount++
			if err == nil {
				err = revoke(ctx, id)
			}
			if err == nil {
				count.Add(1)
			} else if ctx.Err() == nil {
				e.t.Logf("churn: %v", err)
				time.Sleep(time.Second)
			}
		}
	})
	return func() int64 { cancel(); running.Wait(); return count.Load() }
}

// registerDevice does what BeginLink does, and returns the new device's key.
func registerDevice(ctx context.Context, config de.Config, count *uint64) (de.ID, error) {
	public, key, _ := ed25519.GenerateKey(nil)
	join, err := virtualclient.CreateJoinRequest(key)
	if err != nil {
		return de.ID{}, err
	}
	session := config.Client.OpenSession(config.User, key, transport.Handler{})
	defer session.Close()
	for {
		signIn := &kv.SignIn{RevocationCount: *count, Salt: public[:16]}
		if signIn.IdToken, err = config.SignIn(ctx, kv.ComputeSignInNonce(kv.SignIn_LINK, public, *count, signIn.Salt)); err != nil {
			return de.ID{}, err
		}
		request := &kv.RequestLinkRequest{SignIn: signIn, DeviceName: config.Name, KeyPackage: join.KeyPackage.Marshal()}
		_, err = session.Call(ctx, &kv.Request{Body: &kv.Request_RequestLink{RequestLink: request}})
		refusal, _ := errors.AsType[*kv.Error](err)
		if refusal.GetCode() != kv.Error_STALE_SIGN_IN {
			return de.ID(public), err
		}
		*count = refusal.RevocationCount
	}
}

type editedStream struct {
	transport.Stream
	edit    func(*kv.ServerFrame)
	observe func(*kv.ClientFrame)
}

func (s editedStream) Send(frame *kv.ClientFrame) error {
	if s.observe != nil {
		s.observe(frame)
	}
	return s.Stream.Send(frame)
}

func (s editedStream) Recv() (*kv.ServerFrame, error) {
	frame, err := s.Stream.Recv()
	if err == nil {
		s.edit(frame)
	}
	return frame, err
}

func (e *env) withFrames(edit func(*kv.ServerFrame)) option { return e.withStream(edit, nil) }

func (e *env) withStream(edit func(*kv.ServerFrame), observe func(*kv.ClientFrame)) option {
	return func(c *de.Config) {
		c.Client = e.Dial(transport.Config{OpenStream: func(ctx context.Context, socket net.Conn, address string, config *tls.Config) (transport.Stream, error) {
			stream, err := grpctransport.OpenStream(ctx, socket, address, config)
			return editedStream{stream, edit, observe}, err
		}})
	}
}

func (e *env) backUp() (rollBack func()) {
	directory := filepath.Join(e.t.TempDir(), "backup")
	e.ok(e.Cluster.CreateBackup(e.ctx, directory))
	return func() {
		e.ok(e.Cluster.RestoreBackup(e.ctx, directory))
		e.ok2(e.Cluster.ResumeShards(e.ctx, restore.Options{}))
	}
}

// rawRevoker revokes with a sign-in, as a sibling that does nothing else.
func (e *env) rawRevoker(d *dev) func(context.Context, de.ID) error {
	session, count := e.OpenSession(d.User(), d.PrivateKey()), uint64(0)
	return func(ctx context.Context, id de.ID) error {
		for {
			signIn := &kv.SignIn{RevocationCount: count, Salt: id[:16]}
			signIn.IdToken, _ = d.config.SignIn(ctx, kv.ComputeSignInNonce(kv.SignIn_REVOKE, id[:], count, signIn.Salt))
			_, err := session.Call(ctx, &kv.Request{Body: &kv.Request_Revoke{Revoke: &kv.RevokeRequest{SignIn: signIn, DeviceKey: id[:]}}})
			if refusal, ok := errors.AsType[*kv.Error](err); ok && refusal.Code == kv.Error_STALE_SIGN_IN {
				count = refusal.RevocationCount
				continue
			}
			count++
			return err
		}
	}
}
