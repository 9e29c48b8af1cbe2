// Package pki creates, stores and rotates a cluster's certificates and service keys.
package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	renameio "github.com/google/renameio/v2/maybe"
)

// The files of a secrets directory. A node needs all but AuthorityFile.
const (
	// AuthorityFile holds the certificate and private key that sign node certificates.
	AuthorityFile = "authority.pem"
	// TrustFile holds the certificates of the trusted authorities. It is public.
	TrustFile = "ca.pem"
	// NodeFile holds the certificate and private key of one node, or of the operator.
	NodeFile = "node.pem"
	// ServiceKeysFile holds the ServiceKeys.
	ServiceKeysFile = "service-keys.pem"
)

const (
	// peerName is in every node certificate. Nodes verify it instead of each other's addresses.
	peerName          = "korvel-peer.internal"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	nodeLifetime      = 365 * 24 * time.Hour
	// clockTolerance backdates certificates for hosts whose clock is behind.
	clockTolerance = 48 * time.Hour
)

// Authority is a certificate authority with its private key.
type Authority struct{ pair tls.Certificate }

// GenerateAuthority returns a new self-signed authority.
func GenerateAuthority() (*Authority, error) {
	pair, err := signCertificate(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Korvel cluster authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
	return &Authority{pair}, err
}

// LoadAuthority reads the file that Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	pair, err := LoadKeyPair(path, path)
	return &Authority{pair}, err
}

// Save writes the authority's certificate and private key to path.
func (a *Authority) Save(path string) error { return saveKeyPair(path, a.pair) }

// EncodeCertificate returns the authority's certificate as PEM.
func (a *Authority) EncodeCertificate() []byte { return encodeCertificate(a.pair) }

// IssueNodeCertificate writes to path a new key and a certificate for holder and hosts, which are DNS names
// or IP addresses.
func (a *Authority) IssueNodeCertificate(path string, holder Principal, hosts []string) error {
	template := &x509.Certificate{
		Subject:  holder.BuildSubject(),
		NotAfter: time.Now().Add(nodeLifetime), DNSNames: []string{peerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != peerName {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := signCertificate(template, &a.pair)
	if err != nil {
		return fmt.Errorf("issue a certificate for %q: %w", hosts, err)
	}
	return saveKeyPair(path, pair)
}

// signCertificate generates a key and certifies it. With a nil signer it is self-signed.
func signCertificate(template *x509.Certificate, signer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockTolerance)
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}

// LoadKeyPair is tls.LoadX509KeyPair with the checks of readPEMFile, and the path in its error.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificates, certificateErr := readPEMFile(certificatePath)
	key, keyErr := readPEMFile(keyPath)
	pair, err := tls.X509KeyPair(certificates, key)
	if err := cmp.Or(certificateErr, keyErr, err); err != nil {
		return pair, fmt.Errorf("load certificate %s: %w", certificatePath, err)
	}
	return pair, nil
}

func encodeCertificate(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}

func saveKeyPair(path string, pair tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	return WriteSecretFile(path, append(encodeCertificate(pair), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...))
}

// WriteSecretFile atomically replaces path with a file that only its owner can read.
func WriteSecretFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}
