package mobile

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"strings"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/binding"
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
	// RootKey is root_key of the cluster's profile. It pins the keys that certify users. If it is empty, the device
	// pins that of the first node that it reaches.
	RootKey string
	// StorePath is the SQLite file, in an existing directory.
	StorePath string
	// SignIn is needed to enrol, link, recover, revoke, decide a review and undo.
	SignIn SignIn
	// MaxLoadedGroups and the next two fields are those of device.Config.
	MaxLoadedGroups      int
	DisableSharedRefresh bool
	DeliverOwnMessages   bool
}

func (c *Config) buildTransportConfig() (transport.Config, error) {
	config := transport.Config{Addresses: strings.Fields(c.Addresses)}
	if c.RootCertificates != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(c.RootCertificates)) {
			return config, binding.NewArgumentError("Config.RootCertificates holds no PEM certificate")
		}
	}
	return config, binding.CheckAddresses(config.Addresses)
}

func (c *Config) buildDeviceConfig() (device.Config, error) {
	rootKey, err := binding.ParseRootKey(c.RootKey)
	config := device.Config{
		RootKey: rootKey, MaxLoadedGroups: c.MaxLoadedGroups,
		DisableSharedRefresh: c.DisableSharedRefresh, DeliverOwnMessages: c.DeliverOwnMessages,
	}
	if signIn := c.SignIn; signIn != nil {
		config.SignIn = binding.WrapSignIn(func(ctx context.Context, nonce string) (string, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			return signIn.RequestIDToken(&Cancellation{ctx, cancel}, nonce)
		})
	}
	return config, err
}
