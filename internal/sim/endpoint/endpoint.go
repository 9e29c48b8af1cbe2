// Package endpoint describes how simulated clients reach a cluster.
package endpoint

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/signin"
)

// Endpoint names a cluster that trusts a development sign-in issuer.
type Endpoint struct {
	Addresses         []string
	CACertificatePath string
	IssuerURL         string
}

// LoadTLSConfig returns a client configuration that trusts the cluster's certificate authority.
func (e Endpoint) LoadTLSConfig() (*tls.Config, error) {
	certificates, err := os.ReadFile(e.CACertificatePath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", e.CACertificatePath)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// BuildSignIn returns a function that signs user in at the development issuer.
func (e Endpoint) BuildSignIn(user string) device.SignInFunc {
	return func(ctx context.Context, nonce string) (string, error) {
		return signin.FetchDevelopmentToken(ctx, e.IssuerURL, user, nonce)
	}
}
