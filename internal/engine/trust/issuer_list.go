package trust

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

// IssuerList is a verified list with its encoding.
type IssuerList struct {
	*credential.IssuerList
	Encoded []byte
}

// ApplyList verifies encoded and returns the domain's highest version. Without rootKey, the domain's first list pins it.
func (t *Domain) ApplyList(encoded []byte, rootKey ed25519.PublicKey, externalSenders []byte) (*IssuerList, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := t.list
	if list != nil {
		rootKey = list.RootKey
	}
	if list == nil || !bytes.Equal(encoded, list.Encoded) {
		verified, err := credential.VerifyIssuerList(encoded, rootKey)
		if err != nil {
			return nil, err
		}
		list = &IssuerList{verified, bytes.Clone(encoded)}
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
