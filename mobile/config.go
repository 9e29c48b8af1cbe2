package mobile

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
)

// SignIn is implemented by the application.
type SignIn interface {
	// RequestIDToken makes the user authenticate again and returns an OIDC ID token that contains nonce. It
	// runs on a thread of the SDK and may block. Once cancellation is cancelled, the result is discarded.
	RequestIDToken(cancellation *Cancellation, nonce string) (string, error)
}

// Config configures a Device.
type Config struct {
	// Addresses holds the host:port addresses of the nodes, separated by white space.
	Addresses string
	// RootCertificates holds the PEM certificates that verify the nodes. Empty selects the system's.
	RootCertificates string
	// StorePath is the SQLite file, in an existing directory.
	StorePath string
	// SignIn is needed to enrol, link, recover and revoke.
	SignIn SignIn
	// MaxLoadedGroups and the next two fields are those of device.Config.
	MaxLoadedGroups      int
	DisableSharedRefresh bool
	DeliverOwnMessages   bool

	issuerKeys []ed25519.PublicKey
}

// AddIssuerKey pins an Ed25519 key that signs credentials; see device.Config.IssuerKeys.
func (c *Config) AddIssuerKey(key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return addErrorCode(newArgumentError("key has %d bytes, expected %d", len(key), ed25519.PublicKeySize))
	}
	c.issuerKeys = append(c.issuerKeys, slices.Clone(key))
	return nil
}

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", device.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

func (c *Config) buildTransportConfig() (transport.Config, error) {
	config := transport.Config{Addresses: strings.Fields(c.Addresses)}
	if len(config.Addresses) == 0 || strings.Contains(c.Addresses, ",") {
		return config, newArgumentError("Config.Addresses is %q, expected host:port separated by spaces", c.Addresses)
	}
	if c.RootCertificates != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(c.RootCertificates)) {
			return config, newArgumentError("Config.RootCertificates holds no PEM certificate")
		}
	}
	return config, nil
}

func (c *Config) buildDeviceConfig() device.Config {
	config := device.Config{
		IssuerKeys: c.issuerKeys, MaxLoadedGroups: c.MaxLoadedGroups,
		DisableSharedRefresh: c.DisableSharedRefresh, DeliverOwnMessages: c.DeliverOwnMessages,
	}
	if c.SignIn != nil {
		config.SignIn = c.requestIDToken
	}
	return config
}

// requestIDToken returns when ctx ends even if the callback blocks, so that a sign-in cannot keep the store locked.
func (c *Config) requestIDToken(ctx context.Context, nonce string) (string, error) {
	callbackCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var token string
	result := make(chan error, 1)
	go func() {
		var err error
		token, err = c.SignIn.RequestIDToken(&Cancellation{callbackCtx, cancel}, nonce)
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
