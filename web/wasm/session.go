//go:build js

package main

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/binding"
	"korvel.example/korvel/internal/platform/jsvalue"
)

var sessionCalls = map[string]callSpecification{
	"configure":     {(*session).configureClient, []string{"addresses", "rootKey"}},
	"openDevice":    {(*session).openDevice, nil},
	"enrolDevice":   {(*session).enrolDevice, []string{"user", "name"}},
	"linkDevice":    {(*session).linkDevice, []string{"user", "name", "onCode"}},
	"recoverDevice": {(*session).recoverDevice, []string{"user", "name", "onCode"}},
	"close":         {(*session).closeDevice, nil},
}

// slotCount exceeds the one thread, because a computation keeps its slot while it waits for IndexedDB or WebCrypto.
const slotCount = 8

// session needs no lock, because WebAssembly runs one goroutine at a time and does not preempt it.
type session struct {
	config device.Config
	device *binding.Device
	// isStarting excludes a second device on the store.
	isStarting bool
}

func (s *session) configureClient(addresses []string, encodedRootKey string) error {
	rootKey, err := binding.ParseRootKey(encodedRootKey)
	if err = errors.Join(err, binding.CheckAddresses(addresses)); err != nil {
		return err
	}
	shared := device.NewShared(1)
	shared.SetSlotCount(slotCount)
	s.config = device.Config{
		Client: transport.Dial(transport.Config{Addresses: addresses}), Store: databaseStore{host.Get("database")},
		RootKey: rootKey, Shared: shared, DeliverOwnMessages: true,
		SignIn: binding.WrapSignIn(func(_ context.Context, nonce string) (string, error) {
			token, err := jsvalue.AwaitPromise(host.Call("signIn", nonce))
			return token.String(), err
		}),
	}
	return nil
}

func (s *session) openDevice(ctx context.Context) error {
	return s.startDevice(ctx, binding.OpenDevice)
}

func (s *session) enrolDevice(ctx context.Context, user, name string) error {
	return s.startDevice(ctx, binding.PrepareEnrolment(user, name))
}

func (s *session) linkDevice(ctx context.Context, user, name string, showCode func(string)) error {
	return s.startDevice(ctx, binding.PrepareLink(user, name, showCode))
}

func (s *session) recoverDevice(ctx context.Context, user, name string, showCode func(string)) error {
	return s.startDevice(ctx, binding.PrepareRecovery(user, name, showCode))
}

func (s *session) startDevice(ctx context.Context, start binding.StartFunc) (err error) {
	if s.device != nil || s.isStarting {
		return fmt.Errorf("%w: the session has a device or is starting one", device.ErrAlreadyEnrolled)
	}
	s.isStarting = true
	s.device, err = binding.StartDevice(ctx, s.config, start)
	s.isStarting = false
	return err
}

func (s *session) closeDevice() error {
	if s.device == nil {
		return nil
	}
	return s.device.Close()
}
