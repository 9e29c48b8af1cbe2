package mls

import (
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
)

// signedDataLabel differs from the labels of protocol messages, so SignData cannot forge one.
const signedDataLabel = "Korvel SignedDataTBS"

// SignData returns SignWithLabel (RFC 9420 section 5.1.2) of an application's content, with the label
// "Korvel SignedDataTBS" and the own leaf's signature key. That key may be in several groups.
func (g *Group) SignData(content []byte) ([]byte, error) {
	return SignData(g.suite(), g.signatureKey, content)
}

// SignData is [Group.SignData] with the signature key of a leaf in any group of suite.
func SignData(suite *ciphersuite.Suite, key KeyPair, content []byte) ([]byte, error) {
	return signWithLabel(suite, key, signedDataLabel, content)
}

// VerifyData checks a result of [Group.SignData] by the holder of leaf.
func (p *PublicGroup) VerifyData(leaf *LeafNode, content, signature []byte) error {
	if err := p.config.getRecurringCache().verifySignature(p.context.Suite, leaf.SignatureKey, signedDataLabel, content, signature); err != nil {
		return fmt.Errorf("signed data: %w", err)
	}
	return nil
}
