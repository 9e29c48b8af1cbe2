package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
)

// Identity is a node's certificate and the authorities that it trusts.
type Identity struct {
	Certificate tls.Certificate
	Principal   Principal
	roots       *x509.CertPool
}

// LoadTrust reads a file of PEM certificates.
func LoadTrust(path string) (*x509.CertPool, error) {
	data, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return roots, nil
}

// LoadIdentity reads NodeFile and TrustFile from directory and checks that they match.
func LoadIdentity(directory string) (*Identity, error) {
	nodePath := filepath.Join(directory, NodeFile)
	certificate, certificateErr := LoadKeyPair(nodePath, nodePath)
	roots, trustErr := LoadTrust(filepath.Join(directory, TrustFile))
	if err := errors.Join(certificateErr, trustErr); err != nil {
		return nil, err
	}
	principal, err := ReadPrincipal(certificate.Leaf)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nodePath, err)
	}
	identity := &Identity{certificate, principal, roots}
	if err := identity.verifyPeer(certificate.Leaf); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", nodePath, TrustFile, err)
	}
	return identity, nil
}

func (i *Identity) verifyPeer(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: i.roots, DNSName: peerName})
	return err
}

// NewPeerTLSConfig returns the mutual TLS configuration for both ends of a connection between
// nodes. Each handshake calls getIdentity, so a reloaded identity takes effect without a restart.
func NewPeerTLSConfig(getIdentity func() *Identity) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		ServerName:           peerName,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &getIdentity().Certificate, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &getIdentity().Certificate, nil },
		// VerifyConnection replaces the built-in verification, whose roots cannot change.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			return getIdentity().verifyPeer(state.PeerCertificates[0])
		},
	}
}
