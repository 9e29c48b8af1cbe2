package mls

import (
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
)

// secretKind names a secret that is kept for a whole epoch (RFC 9420 section 8).
type secretKind int

const (
	secretInit secretKind = iota
	secretSenderData
	secretExporter
	secretExternal
	secretConfirmation
	secretMembership
	secretResumption
	secretAuthenticator
	secretKindCount
)

var secretLabels = [secretKindCount]string{
	"init", "sender data", "exporter", "external", "confirm", "membership", "resumption", "authentication",
}

const externalInitLabel = "MLS 1.0 external init secret"

// keySchedule holds the secrets of one epoch. The epoch secret itself is not
// kept, because consumed message keys could be derived from it again.
type keySchedule struct {
	// secrets is the concatenation of the secrets in order of secretKind.
	secrets                  []byte
	secretTree, exporterTree *secretNode
}

func newKeySchedule(suite *ciphersuite.Suite, epochSecret []byte) keySchedule {
	secrets := make([]byte, 0, len(secretLabels)*suite.HashSize())
	for _, label := range secretLabels {
		secrets = append(secrets, suite.DeriveSecret(epochSecret, label)...)
	}
	return keySchedule{
		secrets:      secrets,
		secretTree:   &secretNode{secret: suite.DeriveSecret(epochSecret, "encryption")},
		exporterTree: &secretNode{secret: suite.DeriveSecret(epochSecret, "application_export")},
	}
}

func (k *keySchedule) getSecret(kind secretKind) []byte {
	size := len(k.secrets) / int(secretKindCount)
	return k.secrets[int(kind)*size:][:size:size]
}

func (k *keySchedule) computeConfirmationTag(context *GroupContext) []byte {
	return context.Suite.MAC(k.getSecret(secretConfirmation), context.ConfirmedTranscriptHash)
}

func (k *keySchedule) verifyConfirmationTag(context *GroupContext, tag []byte) error {
	if !context.Suite.VerifyMAC(k.getSecret(secretConfirmation), context.ConfirmedTranscriptHash, tag) {
		return fmt.Errorf("%w: epoch %d", ErrConfirmationTag, context.Epoch)
	}
	return nil
}

func deriveJoinerSecret(context *GroupContext, initSecret, commitSecret []byte) []byte {
	suite := context.Suite
	return suite.ExpandWithLabel(suite.Extract(initSecret, commitSecret), "joiner", context.Marshal(), suite.HashSize())
}

// deriveKeySchedule takes memberSecret, which is KDF.Extract(joiner_secret, psk_secret).
func deriveKeySchedule(context *GroupContext, memberSecret []byte) keySchedule {
	suite := context.Suite
	return newKeySchedule(suite, suite.ExpandWithLabel(memberSecret, "epoch", context.Marshal(), suite.HashSize()))
}

// deriveKeyAndNonce derives the AEAD inputs of a Welcome or of sender data.
func deriveKeyAndNonce(suite *ciphersuite.Suite, secret, context []byte) (key, nonce []byte) {
	return suite.ExpandWithLabel(secret, "key", context, suite.KeySize()), suite.ExpandWithLabel(secret, "nonce", context, suite.NonceSize())
}

func (g *Group) deriveExternalKey() KeyPair {
	return g.suite().DeriveKeyPair(g.schedule.getSecret(secretExternal))
}

// ExternalPublicKey returns the external_pub that a GroupInfo of this epoch must carry.
func (g *Group) ExternalPublicKey() ([]byte, error) { return g.deriveExternalKey().Public, nil }

// EpochAuthenticator returns a value that is equal exactly for members in the same state.
func (g *Group) EpochAuthenticator() []byte { return g.schedule.getSecret(secretAuthenticator) }

// ResumptionPSK returns the resumption PSK of the current epoch (RFC 9420 section 8.6).
func (g *Group) ResumptionPSK() []byte { return g.schedule.getSecret(secretResumption) }

// ExportSecret is MLS-Exporter (RFC 9420 section 8.5).
func (g *Group) ExportSecret(label string, context []byte, length int) ([]byte, error) {
	suite := g.suite()
	if length < 0 || length > suite.MaxExpandLength() {
		return nil, fmt.Errorf("%w: length %d is outside [0, %d]", ErrUnsupported, length, suite.MaxExpandLength())
	}
	return suite.ExpandWithLabel(suite.DeriveSecret(g.schedule.getSecret(secretExporter), label), "exported", suite.Hash(context), length), nil
}

// exporterTreeDepth gives the exporter tree one leaf for each ComponentID.
const exporterTreeDepth = 16

// SafeExportSecret returns the forward-secure exported secret of component, and
// the group from which that secret can no longer be derived.
func (g *Group) SafeExportSecret(component ComponentID) (_ *Group, secret []byte, err error) {
	next := *g
	next.schedule.exporterTree, err = g.schedule.exporterTree.updateLeaf(g.suite(), exporterTreeDepth, LeafIndex(component),
		func(leaf *secretNode) (*secretNode, error) {
			secret = leaf.secret
			return nil, nil
		})
	if err != nil {
		return nil, nil, err
	}
	return &next, secret, nil
}
