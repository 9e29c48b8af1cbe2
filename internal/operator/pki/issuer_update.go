package pki

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/credential"
)

// An issuer update is the part of a data node's keys that a rotation changes, in the format of ServiceKeysFile.

// EncodeIssuerUpdate returns the update that gives a data node the list and the issuer key of k.
func (k *ServiceKeys) EncodeIssuerUpdate() []byte {
	return (&ServiceKeys{List: k.List, SignedList: k.SignedList, Issuer: k.Issuer, receiptKey: k.receiptKey}).encode()
}

// ApplyIssuerUpdate returns a copy of the keys of a data node with the update, or k itself unless that is newer.
func (k *ServiceKeys) ApplyIssuerUpdate(encoded []byte) (*ServiceKeys, error) {
	blocks, err := decodeKeyBlocks("issuer update", encoded)
	if err != nil {
		return nil, err
	}
	update, err := decodeServiceKeys(blocks)
	if err != nil {
		return nil, fmt.Errorf("issuer update: %w", err)
	}
	next, err := k.ApplyList(update.SignedList)
	if err != nil || next == k {
		return next, err
	}
	next.Issuer, next.receiptKey = update.Issuer, update.receiptKey
	return next, next.CheckRole(RoleDataNode)
}

// ApplyList returns a copy of k with the list in signedList, or k itself unless that is newer.
func (k *ServiceKeys) ApplyList(signedList []byte) (*ServiceKeys, error) {
	list, err := credential.VerifyIssuerList(signedList, k.List.RootKey)
	if err != nil || bytes.Equal(signedList, k.SignedList) || k.List.Replaces(list) {
		return k, err
	} else if !list.Replaces(k.List) {
		return nil, fmt.Errorf("issuer lists %d and %d stem from different copies of the cluster's directory, and neither replaces the other",
			list.Version, k.List.Version)
	}
	next := *k
	next.List, next.SignedList = list, signedList
	return &next, nil
}

// GetReceiptSecret returns the secret that authenticates receipts, or nil on a gateway. Until a distrust it is the
// sender key, which the gateways of release 0.3.0 have held.
func (k *ServiceKeys) GetReceiptSecret() []byte {
	if k.receiptKey == nil && k.Sender != nil {
		return k.Sender.Seed()
	}
	return k.receiptKey
}
