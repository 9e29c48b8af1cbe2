package account

import (
	"crypto/ed25519"
	"fmt"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ApplyHello stores the service's keys. After an error the device keeps the keys that it has, so a node
// with a forged list cannot stop it from revoking.
func (a *Account) ApplyHello(hello *korvelv1.Hello) error {
	config, trust := &a.config, a.trust
	return a.update(func() error {
		if config.IssuerKeys != nil {
			a.stored.ExternalSenders = hello.ExternalSenders
			return trust.TrustIssuers(config.IssuerKeys)
		}
		if len(hello.IssuerList) == 0 {
			return fmt.Errorf("device: node %d announces no issuer list; this SDK needs nodes of release 0.4.0 or later", hello.NodeId)
		}
		list, err := trust.ApplyList(hello.IssuerList, config.RootKey, hello.ExternalSenders)
		if err != nil {
			return fmt.Errorf("device: the issuer list of node %d is refused: %w", hello.NodeId, err)
		}
		a.stored.IssuerList, a.stored.IssuerKeys, a.stored.ExternalSenders = list.Encoded, nil, hello.ExternalSenders
		return nil
	})
}

// trustIssuers loads the stored keys.
func (a *Account) trustIssuers() error {
	config, trust := &a.config, a.trust
	if config.IssuerKeys != nil {
		return trust.TrustIssuers(config.IssuerKeys)
	}
	if len(a.stored.IssuerList) == 0 {
		var keys []ed25519.PublicKey
		for _, key := range a.stored.IssuerKeys {
			keys = append(keys, key)
		}
		return trust.TrustIssuers(keys)
	}
	_, err := trust.ApplyList(a.stored.IssuerList, config.RootKey, a.stored.ExternalSenders)
	if err != nil && len(config.RootKey) > 0 {
		// Config.RootKey replaces the pinned key, so the next Hello supplies the list.
		config.Logger.Warn("the stored issuer list does not match Config.RootKey", "error", err)
		return nil
	}
	return err
}
