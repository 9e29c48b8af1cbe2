package node

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/group"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// secrets is one consistent reading of a node's key files. keys.List may be a newer one from another node.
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
	if !config.GatewayOnly {
		if s.issuer, err = credential.NewIssuer(s.keys.Issuer); err != nil {
			return nil, err
		}
	}
	s.keySet, err = credential.NewKeySet(s.keys.List.ListTrustedKeys()...)
	return s, err
}

// GetPrincipal returns the holder of the certificate that the node needs.
func (c *Config) GetPrincipal() pki.Principal {
	return pki.NewNodePrincipal(uint32(c.NodeID), c.GatewayOnly)
}

// getReceiptSecret returns nil on a gateway, which has no shard to issue receipts.
func (s *secrets) getReceiptSecret() []byte {
	if s.keys.Sender == nil {
		return nil
	}
	return s.keys.Sender.Seed()
}

// countRotations returns the number of issuer keys before the one with which the node signs, or on a gateway before
// the active one.
func (s *secrets) countRotations() int {
	return slices.IndexFunc(s.keys.List.Keys, func(listed credential.ListedKey) bool {
		if s.issuer == nil {
			return listed.State == credential.KeyActive
		}
		return listed.Key.Equal(s.issuer.PublicKey())
	})
}

// applyList returns a copy of s with the list in signedList, or s itself if that list is not newer.
func (s *secrets) applyList(signedList []byte) (*secrets, error) {
	list, err := credential.VerifyIssuerList(signedList, s.keys.List.RootKey)
	if err != nil || list.Version <= s.keys.List.Version {
		return s, err
	}
	next, keys := *s, *s.keys
	next.keys, keys.List, keys.SignedList = &keys, list, signedList
	next.keySet, err = credential.NewKeySet(list.ListTrustedKeys()...)
	return &next, err
}

// getExpiry returns the earliest expiry of the certificates.
func (s *secrets) getExpiry() time.Time {
	return slices.MinFunc([]time.Time{s.identity.Certificate.Leaf.NotAfter, s.clientCertificate.Leaf.NotAfter}, time.Time.Compare)
}

// secretStore gives the node's components the most recently loaded secrets.
type secretStore struct {
	atomic.Pointer[secrets]
	mutex sync.Mutex // serializes updates
}

// reload replaces the secrets, but keeps a newer issuer list. After an error, the previous ones stay in use.
func (s *secretStore) reload(config *Config) error {
	next, err := loadSecrets(config)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.Load(); current != nil {
		if next, err = next.applyList(current.keys.SignedList); err != nil {
			return fmt.Errorf("%s belongs to another cluster: %w", pki.ServiceKeysFile, err)
		}
	}
	s.Store(next)
	return nil
}

// adoptList replaces the issuer list if signedList holds a newer one.
func (s *secretStore) adoptList(signedList []byte) (isNewer bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, err := s.Load().applyList(signedList)
	if err != nil {
		return false, err
	}
	return s.Swap(next) != next, nil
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
	hello := &korvelv1.Hello{ExternalSenders: group.EncodeExternalSenders(keys.List.SenderKey), IssuerList: keys.SignedList}
	for _, key := range keys.List.ListTrustedKeys() {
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
