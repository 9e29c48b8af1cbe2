package virtualclient

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// MaxKeyPackagesPerUpload is the largest number of KeyPackages in one batch.
const MaxKeyPackagesPerUpload = 1024

// outerSuite is the cipher suite of the KeyPackages and groups that a Keyring creates.
var outerSuite = ciphersuite.Default()

// keyPackageMaterial is what every sibling retains for an outstanding
// KeyPackage. It is immutable once it is in an Epoch.
type keyPackageMaterial struct {
	ref        string
	suite      *ciphersuite.Suite
	leaf       mls.LeafIndex
	generation uint32
	index      uint32
	extensions mls.Extensions
	seed       []byte
	// derivedKeys saves each further join by a last-resort KeyPackage two scalar multiplications.
	derivedKeys atomic.Pointer[[2]mls.KeyPair]
}

func newKeyPackageMaterial(
	suite *ciphersuite.Suite, operation *Operation, operationSecret []byte, index uint32,
) *keyPackageMaterial {
	return &keyPackageMaterial{
		suite: suite, leaf: operation.Leaf, generation: operation.Generation, index: index,
		seed: importSecret(suite, operationSecret, "vc key package seed", wire.AppendUint32(appendSuite(nil, suite), index)),
	}
}

func (m *keyPackageMaterial) deriveKeys() (initKey, encryptionKey mls.KeyPair) {
	if keys := m.derivedKeys.Load(); keys != nil {
		return keys[0], keys[1]
	}
	keys := m.suite.DeriveKeyPairs([][]byte{m.suite.DeriveSecret(m.seed, "Init Key"), m.suite.DeriveSecret(m.seed, "Encryption Key")})
	return keys[0], keys[1]
}

func (m *keyPackageMaterial) isLastResort() bool {
	return (&mls.KeyPackage{Extensions: m.extensions}).IsLastResort()
}

// KeyPackageOptions describes a batch of KeyPackages.
type KeyPackageOptions struct {
	// Count is the number of single-use KeyPackages.
	Count int
	// LastResort appends one last-resort KeyPackage to the batch.
	LastResort bool
	// Lifetime defaults to that of package mls, and LastResortLifetime to Lifetime.
	Lifetime, LastResortLifetime mls.Lifetime

	extensions mls.Extensions
}

// KeyPackageBatch is the result of one OperationKeyPackage generation.
type KeyPackageBatch struct {
	KeyPackages []*mls.KeyPackage
	// Upload is the draft's KeyPackageUpload. It contains no secret. Siblings
	// must process it before any Welcome that uses the batch.
	Upload []byte
}

// CreateKeyPackages derives a batch, retains its seeds and consumes generation.
func (k *Keyring) CreateKeyPackages(generation Generation, options KeyPackageOptions) (*KeyPackageBatch, error) {
	total := options.Count
	if options.LastResort {
		total++
	}
	if options.Count < 0 || total < 1 || total > MaxKeyPackagesPerUpload {
		return nil, fmt.Errorf("%w: batch of %d KeyPackages, expected 1 to %d", ErrMalformed, total, MaxKeyPackagesPerUpload)
	}
	epoch, operation, err := k.beginOperation(generation, OperationKeyPackage)
	if err != nil {
		return nil, err
	}
	secret, err := epoch.deriveOperationSecret(operation, nil)
	if err != nil {
		return nil, err
	}
	batch := &KeyPackageBatch{KeyPackages: make([]*mls.KeyPackage, total)}
	upload := keyPackageUpload{operation, make([]*keyPackageMaterial, total)}
	for index := range total {
		material := newKeyPackageMaterial(outerSuite, operation, secret, uint32(index))
		info := derivationInfo{
			epoch: epoch, operation: operation, source: mls.LeafSourceKeyPackage, keyPackageIndex: material.index,
		}
		keyPackage, err := material.signKeyPackage(info, options)
		if err != nil {
			return nil, err
		}
		material.ref, material.extensions = string(keyPackage.Ref()), keyPackage.Extensions
		batch.KeyPackages[index], upload.materials[index] = keyPackage, material
	}
	epoch.retainUpload(upload)
	batch.Upload = upload.marshal()
	return batch, nil
}

func (m *keyPackageMaterial) signKeyPackage(info derivationInfo, options KeyPackageOptions) (*mls.KeyPackage, error) {
	initKey, encryptionKey := m.deriveKeys()
	leaf, err := info.buildLeafOptions(encryptionKey)
	if err != nil {
		return nil, err
	}
	isLastResort := int(m.index) == options.Count
	leaf.Lifetime = options.Lifetime
	if isLastResort {
		leaf.Lifetime = cmp.Or(options.LastResortLifetime, options.Lifetime)
	}
	keyPackage, _, err := mls.NewKeyPackage(m.suite, mls.KeyPackageOptions{
		Leaf: leaf, InitKey: initKey, Extensions: options.extensions, LastResort: isLastResort,
	})
	return keyPackage, err
}

// ProcessKeyPackageUpload retains the seeds of a sibling's batch and consumes
// its generation. It does nothing if that generation is already consumed.
// For a distant generation it defers both until the first use of the batch.
func (k *Keyring) ProcessKeyPackageUpload(data []byte) error {
	upload, err := decode("KeyPackageUpload", data, readKeyPackageUpload)
	if err != nil {
		return err
	}
	epoch, err := k.requireEpoch(upload.operation.EpochID)
	if err != nil {
		return err
	}
	if epoch.deferDistantUpload(upload) {
		return nil
	}
	secret, err := epoch.deriveOperationSecret(upload.operation, nil)
	if errors.Is(err, ErrGenerationConsumed) {
		return nil
	} else if err != nil {
		return err
	}
	for _, material := range upload.materials {
		material.seed = newKeyPackageMaterial(material.suite, upload.operation, secret, material.index).seed
	}
	epoch.retainUpload(upload)
	return nil
}

func (e *Epoch) retainUpload(upload keyPackageUpload) {
	e.modify(func() {
		if e.consumeUploadLocked(upload.operation) {
			e.addKeyPackagesLocked(upload.materials)
		}
	})
}

func (e *Epoch) addKeyPackagesLocked(materials []*keyPackageMaterial) {
	for _, material := range materials {
		// A reference is only a claim, so it must not displace an earlier seed.
		if e.keyPackages[material.ref] == nil {
			e.keyPackages[material.ref] = material
		}
	}
}

// ParseUploadOperation returns the operation that a KeyPackageUpload names. A delivery
// service checks that it is the uploader's, because siblings consume its generation.
func ParseUploadOperation(data []byte) (*Operation, error) {
	upload, err := decode("KeyPackageUpload", data, readKeyPackageUpload)
	return upload.operation, err
}

// DropKeyPackages deletes the seeds of all KeyPackages of an epoch, last resort included.
func (k *Keyring) DropKeyPackages(epochID []byte) {
	if epoch := k.FindEpoch(epochID); epoch != nil {
		epoch.modify(func() { epoch.keyPackages = map[string]*keyPackageMaterial{} })
	}
}

// DeriveKeyPackageKeys returns the init and leaf keys of the first KeyPackage of an OperationKeyPackage or, once that
// is consumed, of all its KeyPackages that are retained. Only callers that audit a leaf need it.
func (k *Keyring) DeriveKeyPackageKeys(operation *Operation) (keys []mls.KeyPair) {
	epoch := k.FindEpoch(operation.EpochID)
	if epoch == nil {
		return nil
	}
	epoch.mutex.Lock()
	materials := slices.DeleteFunc(epoch.listKeyPackages(), func(m *keyPackageMaterial) bool {
		return m.isDeferred() || m.leaf != operation.Leaf || m.generation != operation.Generation
	})
	epoch.mutex.Unlock()
	if secret, err := epoch.deriveOperationSecret(operation, nil); err == nil {
		materials = append(materials, newKeyPackageMaterial(outerSuite, operation, secret, 0))
	}
	for _, material := range materials {
		initKey, encryptionKey := material.deriveKeys()
		keys = append(keys, initKey, encryptionKey)
	}
	return keys
}

// listKeyPackages returns the materials in a fixed order. The caller holds the
// lock or has exclusive access to e.
func (e *Epoch) listKeyPackages() []*keyPackageMaterial {
	return slices.SortedFunc(maps.Values(e.keyPackages), func(a, b *keyPackageMaterial) int { return cmp.Compare(a.ref, b.ref) })
}

func (e *Epoch) findWelcomeMaterial(welcome *mls.Welcome) *keyPackageMaterial {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, secrets := range welcome.Secrets {
		if material := e.keyPackages[string(secrets.NewMember)]; material != nil && material.suite == welcome.Suite {
			return material
		}
	}
	return nil
}

// OpenedWelcome is a decrypted Welcome to an outer group.
type OpenedWelcome struct {
	// GroupInfo identifies the tree that Join needs. Join verifies it.
	GroupInfo *mls.GroupInfo

	keyring       *Keyring
	opened        *mls.OpenedWelcome
	epoch         *Epoch
	material      *keyPackageMaterial
	encryptionKey mls.KeyPair
}

// OpenWelcome decrypts a Welcome addressed to a KeyPackage of any sibling.
func (k *Keyring) OpenWelcome(welcome *mls.Welcome) (*OpenedWelcome, error) {
	var firstErr error
	for _, epoch := range k.listClaimingEpochs(welcome) {
		material := epoch.findWelcomeMaterial(welcome)
		for material != nil && material.isDeferred() {
			epoch.deriveDeferredSeeds(epoch.buildUploadOperation(material))
			material = epoch.findWelcomeMaterial(welcome)
		}
		if material == nil {
			continue
		}
		initKey, encryptionKey := material.deriveKeys()
		material.derivedKeys.Store(&[2]mls.KeyPair{initKey, encryptionKey})
		opened, err := mls.OpenWelcome(welcome, []byte(material.ref), initKey, nil)
		if err == nil {
			return &OpenedWelcome{opened.GroupInfo, k, opened, epoch, material, encryptionKey}, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, cmp.Or(firstErr, fmt.Errorf("%w: none of the Welcome's %d recipients is retained", ErrUnknownKeyPackage, len(welcome.Secrets)))
}

// listClaimingEpochs returns the first maxClaimingEpochs that retain a recipient of welcome. A stolen sibling can claim
// any reference, and choose the number of a transferred epoch, so the order is that of the credentials.
func (k *Keyring) listClaimingEpochs(welcome *mls.Welcome) []*Epoch {
	const maxClaimingEpochs = 32
	epochs := slices.DeleteFunc(k.Epochs(), func(epoch *Epoch) bool { return epoch.findWelcomeMaterial(welcome) == nil })
	getCredentialEpoch := func(epoch *Epoch) uint64 {
		issued, err := credential.Parse(epoch.Credential())
		if err != nil {
			return math.MaxUint64
		}
		return issued.Epoch
	}
	slices.SortStableFunc(epochs, func(a, b *Epoch) int { return cmp.Compare(getCredentialEpoch(a), getCredentialEpoch(b)) })
	return epochs[:min(len(epochs), maxClaimingEpochs)]
}

// KeyPackageRef identifies the KeyPackage that the Welcome is addressed to.
func (w *OpenedWelcome) KeyPackageRef() []byte { return []byte(w.material.ref) }

// Join enters the group. A nil tree selects the GroupInfo's ratchet_tree extension.
func (w *OpenedWelcome) Join(tree *mls.Tree) (*Joined, error) {
	group, err := w.opened.Join(w.keyring.config, tree, w.encryptionKey, w.epoch.signingKey)
	if err != nil {
		return nil, err
	}
	leaf, err := group.OwnLeaf()
	if err != nil {
		return nil, err
	}
	if err := w.verifyLeaf(leaf); err != nil {
		return nil, err
	}
	isLastResort := w.material.isLastResort() && !w.material.isReplacement()
	return &Joined{Group: group, Operation: w.buildOperation(), LastResort: isLastResort}, nil
}

// verifyLeaf requires that the DerivationInfo of leaf decrypts, and names the KeyPackage whose seed opened the Welcome.
func (w *OpenedWelcome) verifyLeaf(leaf *mls.LeafNode) error {
	info, err := w.keyring.openDerivationInfo(leaf)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrForeignLeaf, err) //nolint:errorlint // The keyring does not lack the Welcome's epoch.
	}
	m, operation := w.material, info.operation
	if !bytes.Equal(operation.EpochID, w.epoch.id) || operation.Type != OperationKeyPackage || operation.Leaf != m.leaf ||
		operation.Generation != m.generation || info.keyPackageIndex != m.index {
		return fmt.Errorf("%w: DerivationInfo does not name KeyPackage %x of inner epoch %d", ErrForeignLeaf, m.ref, w.epoch.number)
	}
	return nil
}

func (w *OpenedWelcome) buildOperation() *Operation {
	return &Operation{w.epoch.id, OperationKeyPackage, w.material.leaf, w.material.generation, []byte(w.material.ref)}
}

// keyPackageUpload is the draft's KeyPackageUpload.
type keyPackageUpload struct {
	operation *Operation
	materials []*keyPackageMaterial
}

func (u keyPackageUpload) marshal() []byte {
	out := wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, u.operation.EpochID), u.operation.Leaf), u.operation.Generation)
	return wire.AppendList(out, u.materials, appendKeyPackageInfo)
}

func readKeyPackageUpload(d *wire.Decoder) keyPackageUpload {
	operation := &Operation{EpochID: d.CopyVector(), Type: OperationKeyPackage, Leaf: readLeafIndex(d), Generation: d.ReadUint32()}
	upload := keyPackageUpload{operation: operation}
	seenIndexes := map[uint32]bool{}
	d.ReadList(func() {
		d.Require(len(upload.materials) < MaxKeyPackagesPerUpload, "more than %d KeyPackages", MaxKeyPackagesPerUpload)
		material := readKeyPackageInfo(d)
		d.Require(!seenIndexes[material.index], "duplicate key_package_index %d", material.index)
		seenIndexes[material.index] = true
		material.leaf, material.generation = operation.Leaf, operation.Generation
		upload.materials = append(upload.materials, material)
	})
	return upload
}

func appendKeyPackageInfo(m *keyPackageMaterial, dst []byte) []byte {
	dst = wire.AppendUint32(appendSuite(wire.AppendVector(dst, []byte(m.ref)), m.suite), m.index)
	return append(dst, m.extensions.Marshal()...)
}

func readKeyPackageInfo(d *wire.Decoder) *keyPackageMaterial {
	m := &keyPackageMaterial{
		ref: string(d.CopyVector()), suite: ciphersuite.Read(d), index: d.ReadUint32(), extensions: readExtensions(d),
	}
	m.checkRef(d)
	return m
}

func (m *keyPackageMaterial) checkRef(d *wire.Decoder) {
	d.Require(len(m.ref) == m.suite.HashSize(), "KeyPackageRef has %d bytes, expected %d", len(m.ref), m.suite.HashSize())
}

func appendStoredKeyPackage(m *keyPackageMaterial, dst []byte) []byte {
	return wire.AppendVector(wire.AppendUint32(wire.AppendUint32(appendKeyPackageInfo(m, dst), m.leaf), m.generation), m.seed)
}

func readStoredKeyPackage(d *wire.Decoder) *keyPackageMaterial {
	m := readKeyPackageInfo(d)
	m.leaf, m.generation, m.seed = readLeafIndex(d), d.ReadUint32(), d.CopyVector()
	d.Require(m.isDeferred() || len(m.seed) == m.suite.HashSize(), "seed has %d bytes, expected %d", len(m.seed), m.suite.HashSize())
	return m
}
