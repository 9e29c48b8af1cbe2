package node

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/iolock"
	"korvel.example/korvel/internal/service/group"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// secrets is one consistent reading of a node's key files. The issuer list and key may be newer ones from another node.
type secrets struct {
	identity          *pki.Identity
	clientCertificate tls.Certificate
	keys              *pki.ServiceKeys
	issuer            *credential.Issuer // nil on a gateway
	keySet            *credential.KeySet
}

func loadSecrets(config *Config) (s *secrets, err error) {
	s = &secrets{}
	if s.identity, err = pki.LoadIdentity(config.SecretsDirectory); err != nil {
		return nil, err
	}
	holder, expected := s.identity.Principal, config.GetPrincipal()
	if holder.Role != expected.Role || config.GatewayOnly && holder.NodeID != expected.NodeID {
		return nil, fmt.Errorf("%s is the certificate of %s, but node_id and gateway_only describe %s", pki.NodeFile, holder, expected)
	}
	if s.clientCertificate = s.identity.Certificate; config.TLS.CertificateFile != "" {
		if s.clientCertificate, err = pki.LoadKeyPair(config.TLS.CertificateFile, config.TLS.KeyFile); err != nil {
			return nil, err
		}
	}
	if s.keys, err = pki.LoadServiceKeys(filepath.Join(config.SecretsDirectory, pki.ServiceKeysFile)); err != nil {
		return nil, err
	}
	if err := s.keys.CheckRole(holder.Role); err != nil {
		return nil, fmt.Errorf("%w: install the file from this node's subdirectory of the cluster's directory", err)
	}
	return s.replaceKeys(s.keys)
}

// replaceKeys returns a copy of s with keys.
func (s secrets) replaceKeys(keys *pki.ServiceKeys) (_ *secrets, err error) {
	if s.keys = keys; keys.Issuer != nil {
		if s.issuer, err = credential.NewIssuer(keys.Issuer); err != nil {
			return nil, err
		}
	}
	s.keySet, err = keys.List.BuildKeySet()
	return &s, err
}

// GetPrincipal returns the holder of the certificate that the node needs.
func (c *Config) GetPrincipal() pki.Principal {
	return pki.NewNodePrincipal(uint32(c.NodeID), c.GatewayOnly)
}

// countRotations returns the number of issuer keys before the active one.
func (s *secrets) countRotations() int {
	return len(s.keys.List.ListKeys(credential.KeyDistrusted, credential.KeyRetired))
}

// getExpiry returns the earliest expiry of the certificates.
func (s *secrets) getExpiry() time.Time {
	return slices.MinFunc([]time.Time{s.identity.Certificate.Leaf.NotAfter, s.clientCertificate.Leaf.NotAfter}, time.Time.Compare)
}

// secretStore gives the node's components the most recently loaded secrets.
type secretStore struct {
	atomic.Pointer[secrets]
	mutex iolock.Mutex // serializes updates, and the writes of issuerUpdateFile
}

// reload replaces the secrets, but keeps newer issuer keys. After an error, the previous ones stay in use.
func (s *secretStore) reload(config *Config) error {
	next, err := loadSecrets(config)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.Load(); current != nil {
		keys, err := next.keys.ApplyList(current.keys.SignedList)
		if err == nil && !config.GatewayOnly {
			keys, err = next.keys.ApplyIssuerUpdate(current.keys.EncodeIssuerUpdate())
		}
		if err == nil {
			next, err = next.replaceKeys(keys)
		}
		if err != nil {
			return fmt.Errorf("%s belongs to another cluster, or to an old copy of its directory: %w", pki.ServiceKeysFile, err)
		}
	}
	s.Store(next)
	return nil
}

// updateKeys stores the result of update, unless that returns its argument.
func (s *secretStore) updateKeys(update func(*pki.ServiceKeys) (*pki.ServiceKeys, error)) (isChanged bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.Load()
	keys, err := update(current.keys)
	if err != nil || keys == current.keys {
		return false, err
	}
	next, err := current.replaceKeys(keys)
	if err == nil {
		s.Store(next)
	}
	return err == nil, err
}

// SignVoucher signs with the current issuer key.
func (s *secretStore) SignVoucher(statement credential.TreeStatement) ([]byte, error) {
	return s.Load().issuer.SignVoucher(statement)
}

// IsDistrusted is that of the current credential.KeySet.
func (s *secretStore) IsDistrusted(identity []byte) bool {
	return s.Load().keySet.IsDistrusted(identity)
}

// CountDistrustedKeys is that of the current credential.KeySet.
func (s *secretStore) CountDistrustedKeys() int { return s.Load().keySet.CountDistrustedKeys() }

// Issue signs a credential with the current issuer key.
func (s *secretStore) Issue(unsigned credential.Credential) (*credential.Credential, error) {
	return s.Load().issuer.Issue(unsigned)
}

// SignErasureNotice signs with the current issuer key.
func (s *secretStore) SignErasureNotice(user string, device credential.DeviceID) ([]byte, error) {
	return s.Load().issuer.SignErasureNotice(user, device)
}

func (s *secretStore) buildHello() *korvelv1.Hello {
	keys := s.Load().keys
	hello := &korvelv1.Hello{ExternalSenders: group.EncodeExternalSenders(keys.List.SenderKey), IssuerList: keys.SignedList}
	for _, key := range keys.List.ListVerifyingKeys() {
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
