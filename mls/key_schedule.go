package mls

import (
	"bytes"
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

// keySchedule holds the secrets of one epoch. Until a message key or an exported
// secret is consumed, it holds only the epoch secret. expand then deletes that
// secret, as RFC 9420 section 9.2 requires.
type keySchedule struct {
	// secrets is the epoch secret while the trees are nil, and afterwards the
	// concatenation of the derived secrets in order of secretKind.
	secrets                  []byte
	secretTree, exporterTree *secretTree
}

func (k *keySchedule) isExpanded() bool { return k.secretTree != nil }

// expand returns the equivalent schedule without the epoch secret.
func (k *keySchedule) expand(suite *ciphersuite.Suite) keySchedule {
	if k.isExpanded() {
		return *k
	}
	secrets := make([]byte, 0, len(secretLabels)*suite.HashSize())
	for kind := range secretKindCount {
		secrets = append(secrets, k.getSecret(suite, kind)...)
	}
	return keySchedule{secrets, k.getSecretTree(suite), newSecretTree(suite.DeriveSecret(k.secrets, "application_export"))}
}

func (k *keySchedule) getSecret(suite *ciphersuite.Suite, kind secretKind) []byte {
	if !k.isExpanded() {
		return suite.DeriveSecret(k.secrets, secretLabels[kind])
	}
	size := suite.HashSize()
	return k.secrets[int(kind)*size:][:size:size]
}

func (k *keySchedule) getSecretTree(suite *ciphersuite.Suite) *secretTree {
	if !k.isExpanded() {
		return newSecretTree(suite.DeriveSecret(k.secrets, "encryption"))
	}
	return k.secretTree
}

func (g *Group) getSecret(kind secretKind) []byte { return g.schedule.getSecret(g.suite(), kind) }

func (k *keySchedule) computeConfirmationTag(context *GroupContext) []byte {
	return context.Suite.MAC(k.getSecret(context.Suite, secretConfirmation), context.ConfirmedTranscriptHash)
}

func (k *keySchedule) verifyConfirmationTag(context *GroupContext, tag []byte) error {
	if !context.Suite.VerifyMAC(k.getSecret(context.Suite, secretConfirmation), context.ConfirmedTranscriptHash, tag) {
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
	return keySchedule{secrets: suite.ExpandWithLabel(memberSecret, "epoch", context.Marshal(), suite.HashSize())}
}

// deriveKeyAndNonce derives the AEAD inputs of a Welcome or of sender data.
func deriveKeyAndNonce(suite *ciphersuite.Suite, secret, context []byte) (key, nonce []byte) {
	return suite.ExpandWithLabel(secret, "key", context, suite.KeySize()), suite.ExpandWithLabel(secret,
		"nonce", context, suite.NonceSize())
}

func (g *Group) deriveExternalKey() KeyPair {
	return g.suite().DeriveKeyPair(g.getSecret(secretExternal))
}

// ExternalPublicKey returns the external_pub that a GroupInfo of this epoch must carry.
func (g *Group) ExternalPublicKey() ([]byte, error) { return g.deriveExternalKey().Public, nil }

// EpochAuthenticator returns a value that is equal exactly for members in the same state.
func (g *Group) EpochAuthenticator() []byte { return g.getSecret(secretAuthenticator) }

// ResumptionPSK returns the resumption PSK of the current epoch (RFC 9420 section 8.6).
func (g *Group) ResumptionPSK() []byte { return g.getSecret(secretResumption) }

// ExportSecret is MLS-Exporter (RFC 9420 section 8.5).
func (g *Group) ExportSecret(label string, context []byte, length int) ([]byte, error) {
	suite := g.suite()
	if length < 0 || length > suite.MaxExpandLength() {
		return nil, fmt.Errorf("%w: length %d is outside [0, %d]", ErrUnsupported, length, suite.MaxExpandLength())
	}
	return suite.ExpandWithLabel(suite.DeriveSecret(g.getSecret(secretExporter), label), "exported", suite.Hash(context), length), nil
}

// exporterTreeDepth gives the exporter tree one leaf for each ComponentID.
const exporterTreeDepth = 16

// SafeExportSecret returns the forward-secure exported secret of component, and
// the group from which that secret can no longer be derived.
func (g *Group) SafeExportSecret(component ComponentID) (_ *Group, secret []byte, err error) {
	next := *g
	next.schedule = g.schedule.expand(g.suite())
	tree, err := next.schedule.exporterTree.updateLeaf(g.suite(), exporterTreeDepth, LeafIndex(component),
		func(leaf secretNode) (secretNode, error) {
			secret = bytes.Clone(leaf.content)
			return secretNode{tag: secretTagConsumed}, nil
		})
	if err != nil {
		return nil, nil, err
	}
	next.schedule.exporterTree = &tree
	return &next, secret, nil
}
