// Package binding is the API that the Android, iOS and npm packages share. calls.go lists its calls, records.go their
// results, and errors.go its error codes. After a change to them or to the events of package device, run
// "go generate ./internal/binding", which rewrites the three bindings. A test fails while they are outdated.
//
// A parameter, result or field is a string, an enumeration, a bool, an int64, a uint64, a []byte, a pointer to a record,
// or a slice of strings or of such pointers. A call may also take a context first, and one callback for a record.
// Of a record that is a parameter, the call receives only the field Token.
package binding

//go:generate go run ./generate

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net"
	"strconv"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
)

// Device has the calls of an open device.
type Device struct {
	device *device.Device
	client *transport.Client
}

// StartFunc opens or creates the device in config.Store.
type StartFunc func(ctx context.Context, config device.Config) (*device.Device, error)

// StartDevice calls start, and wraps its result.
func StartDevice(ctx context.Context, config device.Config, start StartFunc) (*Device, error) {
	started, err := start(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Device{started, config.Client}, nil
}

// Close stops the device and waits until its state is durable.
func (d *Device) Close() error { return d.device.Close() }

// OpenDevice is the StartFunc of a device that has enrolled.
func OpenDevice(_ context.Context, config device.Config) (*device.Device, error) {
	return device.Open(config)
}

// PrepareEnrolment returns the StartFunc of the first device of user.
func PrepareEnrolment(user, deviceName string) StartFunc {
	return func(ctx context.Context, config device.Config) (*device.Device, error) {
		config.User, config.Name = user, deviceName
		return device.Enrol(ctx, config)
	}
}

// PrepareRecovery returns the StartFunc of a device that replaces all others of user. showCode may be nil.
func PrepareRecovery(user, deviceName string, showCode func(code string)) StartFunc {
	return func(ctx context.Context, config device.Config) (*device.Device, error) {
		config.User, config.Name, config.ShowRecoveryCode = user, deviceName, showCode
		return device.Recover(ctx, config)
	}
}

// PrepareLink returns the StartFunc of a further device of user, which waits until a sibling approves its code.
func PrepareLink(user, deviceName string, showCode func(code string)) StartFunc {
	return func(ctx context.Context, config device.Config) (*device.Device, error) {
		if showCode == nil {
			return nil, NewArgumentError("a link needs a callback that shows its code")
		}
		config.User, config.Name = user, deviceName
		link, err := device.BeginLink(ctx, config)
		if err != nil {
			return nil, err
		}
		showCode(link.Code())
		return link.Wait(ctx)
	}
}

// CheckAddresses requires one or more addresses of the form host:port.
func CheckAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return NewArgumentError("addresses is empty, expected at least one host:port")
	}
	for _, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return NewArgumentError("address %q is not host:port", address)
		}
	}
	return nil
}

// ParseRootKey decodes root_key of a cluster's profile. It returns nil for an empty text.
func ParseRootKey(text string) (ed25519.PublicKey, error) {
	if text == "" {
		return nil, nil
	}
	key, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, NewArgumentError("root key %q is not %d bytes in base64", text, ed25519.PublicKeySize)
	}
	return key, nil
}

// WrapSignIn gives the errors of signIn their code. The result returns when its context ends even if signIn blocks, so
// that a sign-in cannot keep the store locked.
func WrapSignIn(signIn device.SignInFunc) device.SignInFunc {
	return func(ctx context.Context, nonce string) (string, error) {
		var token string
		result := make(chan error, 1)
		go func() {
			var err error
			token, err = signIn(ctx, nonce)
			result <- err
		}()
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case err := <-result:
			if err != nil {
				return "", fmt.Errorf("%w: %w", errSignIn, err)
			}
			return token, nil
		}
	}
}
