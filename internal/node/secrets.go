package node

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/pki"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// secrets is one consistent reading of a node's key files.
type secrets struct {
	identity          *pki.Identity
	clientCertificate tls.Certificate
	keys              *pki.ServiceKeys
	issuer            *credential.Issuer
	keySet            *credential.KeySet
}

func loadSecrets(config *Config) (s *secrets, err error) {
	s = &secrets{}
	if s.identity, err = pki.LoadIdentity(config.SecretsDirectory); err != nil {
		return nil, err
	}
	if s.clientCertificate = s.identity.Certificate; config.TLS.CertificateFile != "" {
		if s.clientCertificate, err = pki.LoadKeyPair(config.TLS.CertificateFile, config.TLS.KeyFile); err != nil {
			return nil, err
		}
	}
	if s.keys, err = pki.LoadServiceKeys(filepath.Join(config.SecretsDirectory, pki.ServiceKeysFile)); err != nil {
		return nil, err
	}
	if s.issuer, err = credential.NewIssuer(s.keys.Issuer); err != nil {
		return nil, err
	}
	s.keySet, err = credential.NewKeySet(s.keys.ListTrustedIssuers()...)
	return s, err
}

// getExpiry returns the earliest expiry of the certificates.
func (s *secrets) getExpiry() time.Time {
	return slices.MinFunc([]time.Time{s.identity.Certificate.Leaf.NotAfter, s.clientCertificate.Leaf.NotAfter}, time.Time.Compare)
}

// secretStore gives the node's components the most recently loaded secrets.
type secretStore struct{ atomic.Pointer[secrets] }

// reload replaces the secrets. After an error, the previous ones stay in use.
func (s *secretStore) reload(config *Config) error {
	next, err := loadSecrets(config)
	if err != nil {
		return err
	}
	if current := s.Load(); current != nil {
		if !next.keys.Sender.Equal(current.keys.Sender) {
			return errors.New(pki.ServiceKeysFile + " belongs to another cluster: its sender key differs")
		}
		if !slices.ContainsFunc(current.keys.ListTrustedIssuers(), func(key ed25519.PublicKey) bool {
			return key.Equal(next.issuer.PublicKey())
		}) {
			return fmt.Errorf("%s skips a rotation: its issuer key was not trusted before", pki.ServiceKeysFile)
		}
		// NextIssuer has signed nothing, so the latest rotation can be reversed.
		for _, key := range append(slices.Clone(current.keys.RetiredIssuers), current.issuer.PublicKey()) {
			if !slices.ContainsFunc(next.keys.ListTrustedIssuers(), func(other ed25519.PublicKey) bool { return other.Equal(key) }) {
				return fmt.Errorf("%s lacks the issuer key %x, whose credentials are still in use", pki.ServiceKeysFile, []byte(key))
			}
		}
	}
	s.Store(next)
	return nil
}

// Issue signs a credential with the current issuer key.
func (s *secretStore) Issue(unsigned credential.Credential) (*credential.Credential, error) {
	return s.Load().issuer.Issue(unsigned)
}

// VerifyLeaf checks a leaf's credential against the currently trusted issuer keys.
func (s *secretStore) VerifyLeaf(identity, signatureKey []byte) (*credential.Credential, error) {
	return s.Load().keySet.VerifyLeaf(identity, signatureKey)
}

func (s *secretStore) buildHello() *korvelv1.Hello {
	keys := s.Load().keys
	hello := &korvelv1.Hello{ExternalSenders: group.EncodeExternalSenders(keys.Sender.Public().(ed25519.PublicKey))}
	for _, key := range keys.ListTrustedIssuers() {
		hello.IssuerKeys = append(hello.IssuerKeys, key)
	}
	return hello
}

func (s *secretStore) newPeerTLSConfig() *tls.Config {
	return pki.NewPeerTLSConfig(func() *pki.Identity { return s.Load().identity })
}

func (s *secretStore) newClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.Load().clientCertificate, nil },
	}
}
