package mls

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/wire"
)

// MemberSecrets is a member's private state in the current epoch, in a form that
// does not depend on this implementation, for transfer to another holder of its leaf.
type MemberSecrets struct {
	OwnIndex LeafIndex
	// SignatureKey and EncryptionKey are the private keys of the leaf.
	SignatureKey, EncryptionKey []byte
	// PathKeys holds the private keys of parent nodes.
	PathKeys []NodeSecret

	InitSecret, SenderDataSecret, ExporterSecret, ExternalSecret      []byte
	ConfirmationKey, MembershipKey, ResumptionPSK, EpochAuthenticator []byte
	InterimTranscriptHash                                             []byte

	SecretTree SecretTreeState
	// ExporterTree holds the unconsumed nodes of a tree of 2^16 leaves, from left to right.
	ExporterTree []NodeSecret
}

func (s *MemberSecrets) listEpochSecrets() [secretKindCount]*[]byte {
	return [...]*[]byte{
		secretInit: &s.InitSecret, secretSenderData: &s.SenderDataSecret,
		secretExporter: &s.ExporterSecret, secretExternal: &s.ExternalSecret,
		secretConfirmation: &s.ConfirmationKey, secretMembership: &s.MembershipKey,
		secretResumption: &s.ResumptionPSK, secretAuthenticator: &s.EpochAuthenticator,
	}
}

// ExportSecrets returns the unconsumed secrets of the current epoch.
func (g *Group) ExportSecrets() *MemberSecrets {
	suite := g.suite()
	schedule := g.schedule.expand(suite)
	secrets := &MemberSecrets{
		OwnIndex:              g.ownIndex,
		SignatureKey:          g.signatureKey.Private,
		EncryptionKey:         g.privateKeys[0].Secret,
		PathKeys:              slices.Clone(g.privateKeys[1:]),
		InterimTranscriptHash: g.public.InterimTranscriptHash(),
		SecretTree:            schedule.secretTree.exportState(suite, g.Tree().depth),
		ExporterTree:          schedule.exporterTree.exportState(suite, exporterTreeDepth).Nodes,
	}
	for kind, field := range secrets.listEpochSecrets() {
		*field = schedule.getSecret(suite, secretKind(kind))
	}
	return secrets
}

// ImportGroup is the inverse of [Group.ExportSecrets]. It checks the private keys
// against tree, and the interim transcript hash against context. The caller
// authenticates context, for example with [NewPublicGroup].
func ImportGroup(config *Config, context *GroupContext, tree *Tree, secrets *MemberSecrets) (*Group, error) {
	if err := tree.checkContext(context); err != nil {
		return nil, err
	}
	g := (&PublicGroup{config: config.orDefault(), context: context.clone(), tree: tree}).newNonMember()
	if err := g.importKeySchedule(secrets); err != nil {
		return nil, err
	}
	g.public.confirmationTag = g.schedule.computeConfirmationTag(context)
	if !bytes.Equal(g.public.InterimTranscriptHash(), secrets.InterimTranscriptHash) {
		return nil, fmt.Errorf("%w: the secrets do not belong to epoch %d", ErrConfirmationTag, context.Epoch)
	}
	if err := g.importPrivateKeys(secrets); err != nil {
		return nil, err
	}
	return g, nil
}

func (g *Group) importKeySchedule(secrets *MemberSecrets) (err error) {
	suite := g.suite()
	g.schedule.secrets = make([]byte, 0, len(secretLabels)*suite.HashSize())
	for kind, field := range secrets.listEpochSecrets() {
		if len(*field) != suite.HashSize() {
			return fmt.Errorf("%w: secret %q has %d bytes, expected %d",
				ErrMalformed, secretLabels[kind], len(*field), suite.HashSize())
		}
		g.schedule.secrets = append(g.schedule.secrets, *field...)
	}
	if g.schedule.secretTree, err = secrets.SecretTree.buildTree(suite, g.Tree().depth); err != nil {
		return err
	}
	g.schedule.exporterTree, err = SecretTreeState{Nodes: secrets.ExporterTree}.buildTree(suite, exporterTreeDepth)
	return err
}

func (g *Group) importPrivateKeys(secrets *MemberSecrets) error {
	leaf, err := g.Tree().requireLeaf(secrets.OwnIndex, ErrInvalidTree)
	if err != nil {
		return err
	}
	encryptionKey, signatureKey := KeyPair{Private: secrets.EncryptionKey}, KeyPair{Private: secrets.SignatureKey}
	if err := g.setOwnLeaf(secrets.OwnIndex, leaf, encryptionKey, signatureKey); err != nil {
		return err
	}
	for _, key := range secrets.PathKeys {
		g.privateKeys = append(g.privateKeys, NodeSecret{key.Node, bytes.Clone(key.Secret)})
	}
	slices.SortFunc(g.privateKeys, func(a, b NodeSecret) int { return cmp.Compare(a.Node.level(), b.Node.level()) })
	if err := g.checkPrivateKeyNodes(); err != nil {
		return err
	}
	publicKeys, err := g.Tree().readPathKeys(g.ownIndex)
	if err != nil {
		return err
	}
	for _, key := range g.privateKeys[1:] {
		if public, err := g.suite().DerivePublicKey(key.Secret); err != nil || !bytes.Equal(public, publicKeys[key.Node.level()]) {
			return fmt.Errorf("%w: node %d", ErrKeyMismatch, key.Node)
		}
	}
	return nil
}

// MarshalPastEpochs encodes the unconsumed message keys of the retained epochs from minEpoch
// on, which [Group.ExportSecrets] omits. The result is empty if there are none.
func (g *Group) MarshalPastEpochs(minEpoch uint64) (encoded []byte) {
	for _, past := range g.pastEpochs {
		if past.context.Epoch >= minEpoch {
			encoded = past.appendTo(encoded)
		}
	}
	return encoded
}

// WithPastEpochs returns g with the result of [Group.MarshalPastEpochs] in the same epoch.
func (g *Group) WithPastEpochs(encoded []byte) (*Group, error) {
	return wire.Parse("past epochs", encoded, func(d *wire.Decoder) *Group {
		next := g.DropPastEpochs()
		for len(d.Input) > 0 && d.Err() == nil {
			next.pastEpochs = append(next.pastEpochs, readPastEpoch(d))
		}
		for index, past := range next.pastEpochs {
			expected := g.Epoch() - uint64(len(next.pastEpochs)-index)
			d.Require(past.context.Epoch == expected && bytes.Equal(past.context.GroupID, g.Context().GroupID),
				"entry %d is not epoch %d of this group", index, expected)
		}
		return next
	})
}
