package virtualclient

import (
	"fmt"
	"slices"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// transferLabel is the inner group's MLS-Exporter label for SealTransfer.
const transferLabel = "korvel state transfer"

// Transfer is the draft's NewEmulatorClientState: the secrets that a new or
// resynchronised device cannot derive. It can only be encoded under encryption,
// by InnerChange.Transfer or SealTransfer. The zero value carries nothing.
type Transfer struct {
	Groups          []*TransferredGroup
	ApplicationData []byte
	epochs          []*Epoch
	// unusedIDs identifies the epochs whose operation secrets come from AddSealedEpoch.
	unusedIDs [][]byte
}

// TransferredGroup is one outer group in a Transfer.
type TransferredGroup struct {
	GroupID         []byte
	ApplicationData []byte
	// Context is nil if the recipient must join by external commit.
	Context *mls.GroupContext
	secrets *mls.MemberSecrets
}

// Marshal returns the encoding for the device's own store. It contains secrets.
func (g *TransferredGroup) Marshal() []byte {
	return (&Transfer{Groups: []*TransferredGroup{g}}).marshal()
}

// ParseTransferredGroup reverses TransferredGroup.Marshal.
func ParseTransferredGroup(data []byte) (*TransferredGroup, error) {
	transfer, err := parseTransfer(data, 0)
	if err != nil {
		return nil, err
	} else if len(transfer.Groups) != 1 {
		return nil, fmt.Errorf("%w: %d transferred groups, expected 1", ErrMalformed, len(transfer.Groups))
	}
	return transfer.Groups[0], nil
}

// BeginTransfer returns a snapshot of the epochs, credentials and KeyPackage
// seeds. Call it before reading the groups to add: a secret that is consumed in
// the snapshot is then already reflected in their state.
func (k *Keyring) BeginTransfer() *Transfer {
	epochs := k.Epochs()
	deriveTransferredSeeds(epochs)
	for index, epoch := range epochs {
		epochs[index] = epoch.cloneForTransfer()
	}
	return &Transfer{epochs: epochs}
}

// AddGroup adds the current epoch of group, without its tree (the draft's variant A).
func (t *Transfer) AddGroup(group *mls.Group, applicationData []byte) {
	t.Groups = append(t.Groups, &TransferredGroup{group.Context().GroupID, applicationData, group.Context(), group.ExportSecrets()})
}

// AddGroupID adds a group that the recipient joins by external commit (variant B).
func (t *Transfer) AddGroupID(groupID, applicationData []byte) {
	t.Groups = append(t.Groups, &TransferredGroup{GroupID: groupID, ApplicationData: applicationData})
}

// CountBytes returns the size of the encoding.
func (t *Transfer) CountBytes() int { return len(t.marshal()) }

// HasSigningKey reports whether publicKey is the signing key of one of the epochs.
func (t *Transfer) HasSigningKey(publicKey []byte) bool {
	return slices.ContainsFunc(t.epochs, func(epoch *Epoch) bool { return slices.Equal(epoch.SigningPublicKey(), publicKey) })
}

// Epochs returns the derivation epochs. Their credentials are not verified.
func (t *Transfer) Epochs() []*Epoch { return slices.Clone(t.epochs) }

// AddEpoch appends a result of OpenSealedEpoch.
func (t *Transfer) AddEpoch(epoch *Epoch) { t.epochs = append(t.epochs, epoch) }

// DeleteKeyPackages removes the seeds of all KeyPackages.
func (t *Transfer) DeleteKeyPackages() {
	for _, epoch := range t.epochs {
		clear(epoch.keyPackages)
	}
}

// DeleteEpochs removes the epochs for which isRejected returns true.
func (t *Transfer) DeleteEpochs(isRejected func(*Epoch) bool) {
	t.epochs = slices.DeleteFunc(t.epochs, isRejected)
}

// ApplyTransfer adds the epochs of transfer that the keyring does not hold.
func (k *Keyring) ApplyTransfer(transfer *Transfer) {
	for _, epoch := range transfer.epochs {
		if k.FindEpoch(epoch.id) == nil {
			copied := epoch.cloneForTransfer()
			k.limitTransferredEpoch(copied)
			k.AddEpoch(copied)
		}
	}
}

// ImportGroup combines a transferred group with the tree of its Context.
func (k *Keyring) ImportGroup(transferred *TransferredGroup, tree *mls.Tree) (*mls.Group, error) {
	if transferred.secrets == nil {
		return nil, fmt.Errorf("%w: group %x was transferred without state", ErrMalformed, transferred.GroupID)
	}
	return mls.ImportGroup(k.config, transferred.Context, tree, transferred.secrets)
}

// SealTransfer encrypts transfer for all members of the inner group's current
// epoch. The caller first checks that none of them is revoked. Each call derives
// a key from a random salt, so a restored or cloned device cannot reuse a nonce.
//
// Derivation epochs later than g are omitted. After a crash a keyring can be
// ahead of g, and a later epoch may be one that removed a member of g.
func (g *InnerGroup) SealTransfer(transfer *Transfer) ([]byte, error) {
	permitted := *transfer
	permitted.epochs = slices.DeleteFunc(slices.Clone(transfer.epochs), func(epoch *Epoch) bool { return epoch.number > g.group.Epoch() })
	salt := innerSuite.RandomSecret()
	key, nonce, err := g.deriveTransferKey(salt)
	if err != nil {
		return nil, err
	}
	ciphertext, err := innerSuite.Seal(key, nonce, nil, permitted.marshal())
	if err != nil {
		return nil, err
	}
	return appendVectors(wire.AppendUint64([]byte{formatVersion}, g.group.Epoch()), salt, ciphertext), nil
}

// OpenTransfer reverses SealTransfer. It returns mls.ErrWrongEpoch unless g is
// in the epoch in which the transfer was sealed.
func (g *InnerGroup) OpenTransfer(data []byte) (*Transfer, error) {
	type sealedTransfer struct {
		epoch            uint64
		salt, ciphertext []byte
	}
	sealed, err := decode("sealed transfer", data, func(d *wire.Decoder) sealedTransfer {
		d.ReadFormatVersion(formatVersion)
		return sealedTransfer{d.ReadUint64(), readSecret(d, innerSuite.HashSize()), d.CopyVector()}
	})
	if err != nil {
		return nil, err
	}
	if sealed.epoch != g.group.Epoch() {
		return nil, fmt.Errorf("%w: transfer is for inner epoch %d, expected %d", mls.ErrWrongEpoch, sealed.epoch, g.group.Epoch())
	}
	key, nonce, err := g.deriveTransferKey(sealed.salt)
	if err != nil {
		return nil, err
	}
	plaintext, err := innerSuite.Open(key, nonce, nil, sealed.ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%w: sealed transfer: %w", mls.ErrDecrypt, err)
	}
	return parseReceivedTransfer(plaintext, g.group.Epoch())
}

// parseReceivedTransfer also requires that the epochs are sorted by number and have distinct IDs. Numbers may repeat,
// because a rollback of the inner group uses them again.
func parseReceivedTransfer(data []byte, lastEpoch uint64) (*Transfer, error) {
	transfer, err := parseTransfer(data, lastEpoch)
	if err != nil {
		return nil, err
	}
	seenIDs := map[string]bool{}
	for index, epoch := range transfer.epochs {
		if seenIDs[string(epoch.id)] || index > 0 && epoch.number < transfer.epochs[index-1].number {
			return nil, fmt.Errorf("%w: retained_vc_epochs[%d] is a duplicate or out of order", ErrMalformed, index)
		}
		seenIDs[string(epoch.id)] = true
	}
	return transfer, nil
}

// DeleteTransferKey returns g without the exporter secret of its epoch, so that it opens no transfer of that epoch
// and seals none that a sibling can open. Call it after OpenTransfer, since a transfer has unconsumed secrets.
func (g *InnerGroup) DeleteTransferKey() (*InnerGroup, error) {
	secrets := g.group.ExportSecrets()
	secrets.ExporterSecret = innerSuite.RandomSecret()
	group, err := mls.ImportGroup(innerConfig, g.group.Context(), g.group.Tree(), secrets)
	if err != nil {
		return nil, err
	}
	return &InnerGroup{group}, nil
}

func (g *InnerGroup) deriveTransferKey(salt []byte) (key, nonce []byte, err error) {
	secret, err := g.group.ExportSecret(transferLabel, salt, innerSuite.KeySize()+innerSuite.NonceSize())
	if err != nil {
		return nil, nil, err
	}
	return secret[:innerSuite.KeySize()], secret[innerSuite.KeySize():], nil
}

// marshal returns the NewEmulatorClientState encoding.
func (t *Transfer) marshal() []byte {
	var activeKeyPackages, retainedMaterial []byte
	for _, epoch := range t.epochs {
		for _, material := range epoch.listKeyPackages() {
			position := material.marshalPosition(epoch.id)
			activeKeyPackages = append(wire.AppendVector(activeKeyPackages, []byte(material.ref)), position...)
			activeKeyPackages = append(activeKeyPackages, material.extensions.Marshal()...)
			retainedMaterial = wire.AppendVector(append(retainedMaterial, position...), material.seed)
		}
	}
	// Operation secrets are deleted once used; signing_key_material carries the
	// private key of each active leaf instead.
	var retainedOperationSecrets []byte
	out := appendVectors(nil, t.marshalApplicationMaterial(), activeKeyPackages, retainedMaterial, retainedOperationSecrets)
	return wire.AppendList(wire.AppendList(out, t.epochs, appendRetainedEpoch), t.Groups, appendGroupState)
}

// parseTransfer decodes a NewEmulatorClientState received in innerEpoch.
func parseTransfer(data []byte, innerEpoch uint64) (*Transfer, error) {
	return decode("NewEmulatorClientState", data, func(d *wire.Decoder) *Transfer {
		t := &Transfer{}
		applicationMaterial := d.CopyVector()
		materialsByEpoch := readTransferredKeyPackages(d)
		d.CopyVector() // retained_operation_secrets
		d.ReadList(func() {
			epoch := readRetainedEpoch(d)
			d.Require(epoch.number <= innerEpoch, "derivation epoch %d follows inner epoch %d", epoch.number, innerEpoch)
			for _, material := range materialsByEpoch[string(epoch.id)] {
				epoch.keyPackages[material.ref] = material
			}
			delete(materialsByEpoch, string(epoch.id))
			t.epochs = append(t.epochs, epoch)
		})
		d.Require(len(materialsByEpoch) == 0, "a KeyPackage refers to an absent derivation epoch")
		d.ReadList(func() { t.Groups = append(t.Groups, readGroupState(d)) })
		_, err := decode("signing_key_material", applicationMaterial, t.readApplicationMaterial)
		d.SetError(err)
		return t
	})
}

// marshalApplicationMaterial returns signing_key_material, the one field that
// the draft leaves to the application. Its entries follow the order of
// retained_vc_epochs and higher_level_groups.
func (t *Transfer) marshalApplicationMaterial() []byte {
	out := wire.AppendVector([]byte{formatVersion}, t.ApplicationData)
	for _, epoch := range t.epochs {
		out = appendSigningMaterial(out, epoch)
	}
	for _, group := range t.Groups {
		if out = wire.AppendVector(out, group.ApplicationData); group.secrets != nil {
			out = wire.AppendUint32(out, group.secrets.OwnIndex)
			out = appendVectors(out, group.secrets.SignatureKey, group.secrets.EncryptionKey, group.Context.Marshal())
		}
	}
	return out
}

func (t *Transfer) readApplicationMaterial(d *wire.Decoder) *Transfer {
	d.ReadFormatVersion(formatVersion)
	t.ApplicationData = d.CopyVector()
	for _, epoch := range t.epochs {
		readSigningMaterial(d, epoch)
	}
	for _, group := range t.Groups {
		if group.ApplicationData = d.CopyVector(); group.secrets != nil {
			group.secrets.OwnIndex = readLeafIndex(d)
			group.secrets.SignatureKey, group.secrets.EncryptionKey = d.CopyVector(), d.CopyVector()
			group.Context = readEmbedded(d, mls.ParseGroupContext)
			d.Require(d.Err() != nil || string(group.Context.GroupID) == string(group.GroupID),
				"group_id differs from that of its GroupContext")
		}
	}
	return t
}

// marshalPosition returns the fields that KeyPackageDerivationInfo and
// RetainedKeyPackageMaterial have in common.
func (m *keyPackageMaterial) marshalPosition(epochID []byte) []byte {
	out := wire.AppendVector(appendSuite(nil, m.suite), epochID)
	return wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(out, m.leaf), m.generation), m.index)
}

func (m *keyPackageMaterial) readPosition(d *wire.Decoder) (epochID []byte) {
	m.suite, epochID = ciphersuite.Read(d), d.CopyVector()
	m.leaf, m.generation, m.index = readLeafIndex(d), d.ReadUint32(), d.ReadUint32()
	return epochID
}

// readTransferredKeyPackages joins active_key_packages with
// retained_key_package_material, and groups the result by epoch_id.
func readTransferredKeyPackages(d *wire.Decoder) map[string][]*keyPackageMaterial {
	withoutSeed := map[string]*keyPackageMaterial{}
	d.ReadList(func() {
		material := &keyPackageMaterial{ref: string(d.CopyVector())}
		epochID := material.readPosition(d)
		material.checkRef(d)
		material.extensions = readExtensions(d)
		withoutSeed[string(material.marshalPosition(epochID))] = material
	})
	materialsByEpoch := map[string][]*keyPackageMaterial{}
	d.ReadList(func() {
		var retained keyPackageMaterial
		epochID := retained.readPosition(d)
		position, seed := string(retained.marshalPosition(epochID)), readSecret(d, retained.suite.HashSize())
		if material := withoutSeed[position]; material != nil {
			material.seed = seed
			materialsByEpoch[string(epochID)] = append(materialsByEpoch[string(epochID)], material)
			delete(withoutSeed, position)
		}
	})
	d.Require(len(withoutSeed) == 0, "%d KeyPackages have no seed", len(withoutSeed))
	return materialsByEpoch
}
