package engine

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// signedIssuerList is a verified list with its encoding.
type signedIssuerList struct {
	*credential.IssuerList
	encoded []byte
}

// applyHello stores the service's keys. After an error the device keeps the keys that it has, so a node
// with a forged list cannot stop it from revoking.
func (a *account) applyHello(hello *korvelv1.Hello) error {
	config, trust := &a.device.config, a.device.trust
	return a.update(func() error {
		if config.IssuerKeys != nil {
			a.stored.ExternalSenders = hello.ExternalSenders
			return trust.trustIssuers(config.IssuerKeys)
		}
		if len(hello.IssuerList) == 0 {
			return fmt.Errorf("device: node %d announces no issuer list; this SDK needs nodes of release 0.4.0 or later", hello.NodeId)
		}
		list, err := trust.applyList(hello.IssuerList, config.RootKey, hello.ExternalSenders)
		if err != nil {
			return fmt.Errorf("device: the issuer list of node %d is refused: %w", hello.NodeId, err)
		}
		a.stored.IssuerList, a.stored.IssuerKeys, a.stored.ExternalSenders = list.encoded, nil, hello.ExternalSenders
		return nil
	})
}

// trustIssuers loads the stored keys.
func (a *account) trustIssuers() error {
	config, trust := &a.device.config, a.device.trust
	if config.IssuerKeys != nil {
		return trust.trustIssuers(config.IssuerKeys)
	}
	if len(a.stored.IssuerList) == 0 {
		var keys []ed25519.PublicKey
		for _, key := range a.stored.IssuerKeys {
			keys = append(keys, key)
		}
		return trust.trustIssuers(keys)
	}
	_, err := trust.applyList(a.stored.IssuerList, config.RootKey, a.stored.ExternalSenders)
	if err != nil && len(config.RootKey) > 0 {
		// Config.RootKey replaces the pinned key, so the next Hello supplies the list.
		config.Logger.Warn("the stored issuer list does not match Config.RootKey", "error", err)
		return nil
	}
	return err
}

// applyList verifies encoded and returns the domain's highest version. Without rootKey, the domain's first list pins it.
func (t *trustDomain) applyList(encoded []byte, rootKey ed25519.PublicKey, externalSenders []byte) (*signedIssuerList, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := t.list
	if list != nil {
		rootKey = list.RootKey
	}
	if list == nil || !bytes.Equal(encoded, list.encoded) {
		verified, err := credential.VerifyIssuerList(encoded, rootKey)
		if err != nil {
			return nil, err
		}
		list = &signedIssuerList{verified, bytes.Clone(encoded)}
	}
	if err := checkExternalSenders(externalSenders, list.SenderKey); err != nil {
		return nil, err
	}
	if t.list == nil || list.Replaces(t.list.IssuerList) {
		keySet, err := list.BuildKeySet()
		if err != nil {
			return nil, err
		}
		// A store of 0.3.0 also has the next key of that release, which its gateways have held and no list names.
		t.keySet.Store(keySet)
		t.list = list
	}
	return t.list, nil
}

// checkExternalSenders returns an error unless encoded names only senderKey.
func checkExternalSenders(encoded []byte, senderKey ed25519.PublicKey) error {
	senders, err := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: encoded}}.ExternalSenders()
	if err == nil && (len(senders) != 1 || !bytes.Equal(senders[0].SignatureKey, senderKey)) {
		return fmt.Errorf("external_senders does not name the listed sender key %x", senderKey)
	}
	return err
}
