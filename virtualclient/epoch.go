package virtualclient

import (
	"fmt"
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// signingKeyLabel is the inner group's MLS-Exporter label for the Ed25519 seed
// of the virtual client. The draft leaves that key's source to the application.
const signingKeyLabel = "korvel signing key"

// Epoch is the retained state of one derivation epoch. It is safe for
// concurrent use. Callers must not modify the slices that its methods return.
type Epoch struct {
	epochConstants
	// keyring is nil until Keyring.AddEpoch.
	keyring       atomic.Pointer[Keyring]
	identityProof atomic.Pointer[cachedProof]

	mutex       sync.Mutex
	credential  []byte
	tree        operationTree
	keyPackages map[string]*keyPackageMaterial // by KeyPackageRef
	isSaved     bool
	// consumedSecrets is described at Keyring.KeepConsumedSecrets.
	consumedSecrets map[generationID][]byte
	// consumedUploads has those of consumedSecrets whose upload the epoch has retained.
	consumedUploads map[generationID]bool
}

// epochConstants is the part of an Epoch that never changes.
type epochConstants struct {
	id                 []byte
	number             uint64
	ownIndex           mls.LeafIndex
	encryptionKey      []byte
	generationIDSecret []byte
	reuseGuardSecret   []byte
	signingKey         mls.KeyPair
}

// deriveEpoch registers the current epoch of an inner group as a derivation
// epoch. The returned group can no longer export the emulator_epoch_secret.
func deriveEpoch(group *mls.Group) (*mls.Group, *Epoch, error) {
	group, secret, err := group.SafeExportSecret(ComponentID)
	if err != nil {
		return nil, nil, err
	}
	id := innerSuite.DeriveSecret(secret, "Epoch ID")
	signingSeed, err := group.ExportSecret(signingKeyLabel, id, innerSuite.SeedSize())
	if err != nil {
		return nil, nil, err
	}
	return group, &Epoch{
		epochConstants: epochConstants{
			id:                 id,
			number:             group.Epoch(),
			ownIndex:           group.OwnIndex(),
			encryptionKey:      innerSuite.DeriveSecret(secret, "Encryption Key"),
			generationIDSecret: innerSuite.DeriveSecret(secret, "Generation ID Secret"),
			reuseGuardSecret:   innerSuite.DeriveSecret(secret, "Reuse Guard"),
			signingKey:         innerSuite.DeriveSigningKey(signingSeed),
		},
		tree:        newOperationTree(innerSuite.DeriveSecret(secret, "Base Secret"), group.Tree().LeafCount()),
		keyPackages: map[string]*keyPackageMaterial{},
	}, nil
}

// ID returns the epoch_id, which is public.
func (e *Epoch) ID() []byte { return e.id }

// Number returns the MLS epoch of the inner group that e is derived from.
func (e *Epoch) Number() uint64 { return e.number }

// SigningPublicKey returns the signature key of every leaf derived from e.
func (e *Epoch) SigningPublicKey() []byte { return e.signingKey.Public }

// ExportSigningKey returns the key pair of SigningPublicKey.
func (e *Epoch) ExportSigningKey() mls.KeyPair { return e.signingKey }

// OwnIndex returns the device's inner leaf index in e, or mls.NoLeaf if the
// device received e in a Transfer.
func (e *Epoch) OwnIndex() mls.LeafIndex { return e.ownIndex }

// Credential returns the identity passed to Keyring.SetCredential, or nil.
func (e *Epoch) Credential() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.credential
}

// modify runs change under the lock and schedules e for the next SaveChanges.
func (e *Epoch) modify(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	e.isSaved = false
}

// deriveOperationSecret returns the operation_secret without consuming the
// generation. The ratchet's advance is reproducible, so it need not be saved.
func (e *Epoch) deriveOperationSecret(operation *Operation, operationContext []byte) ([]byte, error) {
	generationSecret, err := e.findGenerationSecret(operation)
	if err != nil {
		return nil, err
	}
	context := wire.AppendVector(make([]byte, 0, 128), e.id)
	context = wire.AppendUint32(wire.AppendUint32(context, operation.Leaf), operation.Generation)
	context = wire.AppendVector(append(context, byte(operation.Type)), operationContext)
	return innerSuite.ExpandWithLabel(generationSecret, "vc operation", context, innerSuite.HashSize()), nil
}

func (e *Epoch) findGenerationSecret(operation *Operation) ([]byte, error) {
	e.mutex.Lock()
	stepCount := e.countStepsLocked(operation)
	e.mutex.Unlock()
	keyring := e.keyring.Load()
	usesCheckpoints := keyring != nil && stepCount > 1 && !keyring.reserveSecrets(stepCount)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	ratchet, err := e.tree.advanceRatchet(ratchetID{operation.Leaf, operation.Type}, operation.Generation, usesCheckpoints)
	if err != nil {
		return nil, err
	}
	secret := ratchet.findSecret(operation.Generation)
	if secret == nil {
		secret = e.consumedSecrets[operation.getGenerationID()]
	}
	if secret == nil {
		return nil, fmt.Errorf("%w: inner leaf %d, type %d, generation %d",
			ErrGenerationConsumed, operation.Leaf, operation.Type, operation.Generation)
	}
	return secret, nil
}

// consumeGenerationLocked deletes the generation's secret and reports whether it existed.
func (e *Epoch) consumeGenerationLocked(operation *Operation) bool {
	ratchet, err := e.tree.advanceRatchet(ratchetID{operation.Leaf, operation.Type}, operation.Generation, false)
	if err != nil {
		return false
	}
	e.keepConsumedSecretLocked(ratchet, operation)
	return ratchet.consumeSecret(operation.Generation)
}

// importSecret is the draft's ImportSecret.
func importSecret(target *ciphersuite.Suite, source []byte, label string, context []byte) []byte {
	return target.ExpandWithLabel(target.Extract(nil, source), label, context, target.HashSize())
}

func (e *Epoch) clone() *Epoch {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return &Epoch{
		epochConstants: e.epochConstants, credential: e.credential, tree: e.tree.clone(),
		keyPackages: maps.Clone(e.keyPackages),
	}
}

// cloneForTransfer returns a snapshot of e for a device that is not its member.
func (e *Epoch) cloneForTransfer() *Epoch {
	copied := e.clone()
	copied.ownIndex = mls.NoLeaf
	for _, ratchet := range copied.tree.ratchets {
		ratchet.checkpoints = nil
	}
	maps.DeleteFunc(copied.keyPackages, func(_ string, m *keyPackageMaterial) bool { return m.isDeferred() })
	return copied
}

// appendRetainedEpoch appends the draft's RetainedVcEpoch.
func appendRetainedEpoch(e *Epoch, dst []byte) []byte {
	dst = wire.AppendVector(wire.AppendUint64(dst, e.number), e.id)
	dst = appendVectors(e.tree.appendTo(dst), e.encryptionKey, e.generationIDSecret, e.reuseGuardSecret)
	return wire.AppendUint64(dst, uint64(e.tree.leafCount))
}

func readRetainedEpoch(d *wire.Decoder) *Epoch {
	const maxLeafCount = 1 << 30
	size := innerSuite.HashSize()
	e := &Epoch{keyPackages: map[string]*keyPackageMaterial{}}
	e.ownIndex, e.number, e.id, e.tree = mls.NoLeaf, d.ReadUint64(), readSecret(d, size), readOperationTree(d)
	e.encryptionKey, e.generationIDSecret, e.reuseGuardSecret = readSecret(d, size), readSecret(d, size), readSecret(d, size)
	leafCount := d.ReadUint64()
	d.Require(bits.OnesCount64(leafCount) == 1 && leafCount <= maxLeafCount, "invalid leaf count %d", leafCount)
	e.tree.leafCount = uint32(leafCount)
	return e
}

func appendSigningMaterial(dst []byte, e *Epoch) []byte {
	return appendVectors(dst, e.signingKey.Private, e.credential)
}

func readSigningMaterial(d *wire.Decoder, e *Epoch) {
	if seed := readSecret(d, innerSuite.SeedSize()); d.Err() == nil {
		e.signingKey = innerSuite.DeriveSigningKey(seed)
	}
	if credential := d.CopyVector(); len(credential) > 0 {
		e.credential = credential
	}
}

// marshal returns the stored form of e, without its consumed secrets.
func (e *Epoch) marshal() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.marshalLocked()
}

func (e *Epoch) marshalLocked() []byte {
	out := appendSigningMaterial(appendRetainedEpoch(e, []byte{formatVersion}), e)
	out = wire.AppendList(wire.AppendUint32(out, e.ownIndex), e.listKeyPackages(), appendStoredKeyPackage)
	return e.tree.appendCheckpoints(out)
}

func parseEpoch(data []byte) (*Epoch, error) {
	return decode("derivation epoch", data, func(d *wire.Decoder) *Epoch {
		d.ReadFormatVersion(formatVersion)
		e := readRetainedEpoch(d)
		readSigningMaterial(d, e)
		e.ownIndex = readLeafIndex(d)
		d.Require(e.ownIndex == mls.NoLeaf || uint32(e.ownIndex) < e.tree.leafCount, "invalid own leaf index %d", e.ownIndex)
		d.ReadList(func() {
			material := readStoredKeyPackage(d)
			e.keyPackages[material.ref] = material
		})
		e.tree.readCheckpoints(d)
		return e
	})
}
