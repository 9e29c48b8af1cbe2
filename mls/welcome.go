package mls

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Welcome gives new members the secrets of an epoch (RFC 9420 section 12.4.3.1).
type Welcome struct {
	Suite              *ciphersuite.Suite
	Secrets            []EncryptedGroupSecrets
	EncryptedGroupInfo []byte
}

// EncryptedGroupSecrets is the part of a Welcome for one new member.
type EncryptedGroupSecrets struct {
	// NewMember is a KeyPackageRef.
	NewMember  []byte
	Ciphertext ciphersuite.HPKECiphertext
}

// Marshal returns the encoding of the Welcome, without an MLSMessage header.
func (w *Welcome) Marshal() []byte { return w.appendTo(nil) }

// ParseWelcome decodes a Welcome.
func ParseWelcome(data []byte) (*Welcome, error) { return wire.Parse("Welcome", data, readWelcome) }

func (w *Welcome) appendTo(dst []byte) []byte {
	dst = wire.AppendList(wire.AppendUint16(dst, w.Suite.ID()), w.Secrets, func(entry EncryptedGroupSecrets, dst []byte) []byte {
		return appendHPKECiphertext(wire.AppendVector(dst, entry.NewMember), entry.Ciphertext)
	})
	return wire.AppendVector(dst, w.EncryptedGroupInfo)
}

func readWelcome(d *wire.Decoder) *Welcome {
	w := &Welcome{Suite: ciphersuite.Read(d)}
	d.ReadList(func() { w.Secrets = append(w.Secrets, EncryptedGroupSecrets{d.ReadVector(), readHPKECiphertext(d)}) })
	w.EncryptedGroupInfo = d.ReadVector()
	return w
}

// SelectRecipient returns a valid Welcome with only the entry for keyPackageRef.
func (w *Welcome) SelectRecipient(keyPackageRef []byte) (*Welcome, bool) {
	for _, entry := range w.Secrets {
		if bytes.Equal(entry.NewMember, keyPackageRef) {
			return &Welcome{w.Suite, []EncryptedGroupSecrets{entry}, w.EncryptedGroupInfo}, true
		}
	}
	return nil, false
}

// groupSecrets is the GroupSecrets structure. pathSecret is nil if absent.
type groupSecrets struct {
	joinerSecret, pathSecret []byte
	psks                     []*PreSharedKeyID
}

func (s groupSecrets) marshal() []byte {
	dst := wire.AppendOptional(wire.AppendVector(make([]byte, 0, 72), s.joinerSecret), s.pathSecret != nil)
	if s.pathSecret != nil {
		dst = wire.AppendVector(dst, s.pathSecret)
	}
	return wire.AppendList(dst, s.psks, (*PreSharedKeyID).appendTo)
}

func readGroupSecrets(d *wire.Decoder) groupSecrets {
	secrets := groupSecrets{joinerSecret: d.ReadVector()}
	if d.ReadOptional() {
		secrets.pathSecret = d.ReadVector()
	}
	d.ReadList(func() { secrets.psks = append(secrets.psks, readPreSharedKeyID(d)) })
	return secrets
}

func deriveWelcomeKey(suite *ciphersuite.Suite, memberSecret []byte) (key, nonce []byte) {
	return deriveKeyAndNonce(suite, suite.DeriveSecret(memberSecret, "welcome"), nil)
}

func (b *commitBuilder) createWelcome(info *GroupInfo) (_ *Welcome, err error) {
	suite, added := b.committer.suite(), b.summary.Added
	welcome := &Welcome{Suite: suite, Secrets: make([]EncryptedGroupSecrets, len(added))}
	key, nonce := deriveWelcomeKey(suite, b.memberSecret)
	if welcome.EncryptedGroupInfo, err = suite.Seal(key, nonce, nil, info.Marshal()); err != nil {
		return nil, fmt.Errorf("%w: welcome key: %w", ErrInvalidKey, err)
	}
	recipients := make([]ciphersuite.Recipient, len(added))
	for i, change := range added {
		secrets := groupSecrets{joinerSecret: b.joinerSecret, psks: b.psks}
		if b.summary.HasPath {
			secrets.pathSecret = b.pathSecrets.secrets[b.findCommonStep(change.Index)]
		}
		recipients[i] = ciphersuite.Recipient{PublicKey: change.KeyPackage.InitKey, Plaintext: secrets.marshal()}
	}
	ciphertexts, err := suite.EncryptBatchWithLabel("Welcome", welcome.EncryptedGroupInfo, recipients)
	if err != nil {
		return nil, fmt.Errorf("%w: encrypting group secrets: %w", ErrInvalidKey, err)
	}
	for i, change := range added {
		welcome.Secrets[i] = EncryptedGroupSecrets{change.KeyPackage.Ref(), ciphertexts[i]}
	}
	return welcome, nil
}

// OpenedWelcome is a decrypted Welcome.
type OpenedWelcome struct {
	// GroupInfo is not authenticated until Join succeeds.
	GroupInfo *GroupInfo
	// PSKs lists the pre-shared keys of the epoch. For ResumptionReInit and
	// ResumptionBranch, the application compares the new group with the old one.
	PSKs []*PreSharedKeyID

	pathSecret, memberSecret []byte
}

// OpenWelcome decrypts welcome with the init key of a KeyPackage. The
// GroupInfo of the result tells the caller which ratchet tree it needs to join.
func OpenWelcome(welcome *Welcome, keyPackageRef []byte, initKey KeyPair, psks PSKLookup) (*OpenedWelcome, error) {
	welcome, found := welcome.SelectRecipient(keyPackageRef)
	if !found {
		return nil, fmt.Errorf("%w: KeyPackageRef %x", ErrNotRecipient, keyPackageRef)
	}
	suite := welcome.Suite
	plaintext, err := suite.DecryptWithLabel(initKey, "Welcome", welcome.EncryptedGroupInfo, welcome.Secrets[0].Ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%w: group secrets: %w", ErrDecrypt, err)
	}
	secrets, err := wire.Parse("GroupSecrets", plaintext, readGroupSecrets)
	if err != nil {
		return nil, err
	}
	pskSecret, err := derivePSKSecret(suite, secrets.psks, psks)
	if err != nil {
		return nil, err
	}
	opened := &OpenedWelcome{
		PSKs: secrets.psks, pathSecret: secrets.pathSecret, memberSecret: suite.Extract(secrets.joinerSecret, pskSecret),
	}
	key, nonce := deriveWelcomeKey(suite, opened.memberSecret)
	if plaintext, err = suite.Open(key, nonce, nil, welcome.EncryptedGroupInfo); err != nil {
		return nil, fmt.Errorf("%w: GroupInfo: %w", ErrDecrypt, err)
	}
	if opened.GroupInfo, err = ParseGroupInfo(plaintext); err != nil {
		return nil, err
	}
	if err := opened.checkContext(suite); err != nil {
		return nil, err
	}
	return opened, nil
}

func (o *OpenedWelcome) checkContext(suite *ciphersuite.Suite) error {
	context, startingPSKCount := &o.GroupInfo.Context, 0
	if context.Suite != suite {
		return fmt.Errorf("%w: cipher suite %d in a Welcome of suite %d", ErrInvalidGroupInfo, context.Suite.ID(), suite.ID())
	}
	for _, id := range o.PSKs {
		if id.startsGroup() {
			startingPSKCount++
		}
	}
	if startingPSKCount > 1 || startingPSKCount == 1 && context.Epoch != 1 {
		return fmt.Errorf("%w: %d reinit or branch PSKs in epoch %d", ErrInvalidGroupInfo, startingPSKCount, context.Epoch)
	}
	return nil
}

// Join verifies the GroupInfo and returns the state of the member whose leaf has
// encryptionKey and signatureKey. For tree, see [NewPublicGroup].
func (o *OpenedWelcome) Join(config *Config, tree *Tree, encryptionKey, signatureKey KeyPair) (*Group, error) {
	public, err := NewPublicGroup(config, o.GroupInfo, tree)
	if err != nil {
		return nil, err
	}
	g := public.newNonMember()
	if encryptionKey, err = completeKeyPair(encryptionKey, g.suite().DerivePublicKey); err != nil {
		return nil, err
	}
	index, leaf, err := public.tree.findLeafByField(fieldEncryptionKey, encryptionKey.Public)
	if err != nil {
		return nil, err
	}
	if leaf == nil || leaf.Source != LeafSourceKeyPackage {
		return nil, fmt.Errorf("%w: the leaf of the KeyPackage is not in the tree", ErrInvalidTree)
	}
	if err := g.setOwnLeaf(index, leaf, encryptionKey, signatureKey); err != nil {
		return nil, err
	}
	if o.pathSecret != nil {
		if err := g.adoptPathSecret(findCommonLevel(index, o.GroupInfo.Signer), o.pathSecret); err != nil {
			return nil, err
		}
	}
	g.schedule = deriveKeySchedule(g.Context(), o.memberSecret)
	if err := g.schedule.verifyConfirmationTag(g.Context(), public.confirmationTag); err != nil {
		return nil, err
	}
	return g, nil
}

// adoptPathSecret derives the private keys of the non-blank ancestors from firstLevel upwards.
func (g *Group) adoptPathSecret(firstLevel int, pathSecret []byte) error {
	publicKeys, err := g.Tree().readPathKeys(g.ownIndex)
	if err != nil {
		return err
	}
	var steps []pathStep
	for level, key := range publicKeys {
		if level >= max(firstLevel, 1) && key != nil {
			steps = append(steps, pathStep{level: level, publicKey: key})
		}
	}
	_, err = g.adoptPathKeys(pathSecret, steps)
	return err
}
