package virtualclient

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/mls"
)

// Generation names a position in one of the device's own operation ratchets.
// The caller guarantees that no other operation of the same OperationType, on
// this device or on a copy of it, ever receives the same value (I7).
type Generation struct {
	EpochID []byte
	Number  uint32
}

// Operation identifies the secret that a result was derived from.
type Operation struct {
	EpochID []byte
	Type    OperationType
	// Leaf is the inner leaf of the sibling that performed the operation.
	Leaf       mls.LeafIndex
	Generation uint32
	// KeyPackageRef is set when the operation is a join with that KeyPackage.
	KeyPackageRef []byte
}

// Record is the stored form of one derivation epoch. It contains secrets.
type Record struct {
	// Key is the epoch_id.
	Key []byte
	// Value is nil if the record must be deleted.
	Value []byte
}

// Keyring holds the derivation epochs of one inner group and performs the
// virtual client's operations in outer groups. It is safe for concurrent use,
// and holds no lock during public-key operations.
type Keyring struct {
	config               *mls.Config
	keepsConsumedSecrets bool
	identitySeeds        atomic.Pointer[[]byte]

	// saveMutex orders SaveChanges calls, so an old record never replaces a newer one.
	saveMutex sync.Mutex

	// retentionMutex guards retainedUpperBound, and precedes mutex and the epochs' locks.
	retentionMutex     sync.Mutex
	retainedUpperBound int

	mutex  sync.RWMutex
	epochs map[string]*Epoch
	// storedIDs holds the keys that may exist in the caller's store.
	storedIDs map[string]bool
}

// NewKeyring returns an empty keyring whose outer groups use outerConfig.
func NewKeyring(outerConfig *mls.Config) *Keyring {
	return &Keyring{config: outerConfig, epochs: map[string]*Epoch{}, storedIDs: map[string]bool{}}
}

// Clone returns an independent copy of the keyring, none of which counts as saved.
func (k *Keyring) Clone() *Keyring {
	copied := NewKeyring(k.config)
	copied.identitySeeds.Store(k.identitySeeds.Load())
	for _, epoch := range k.Epochs() {
		copied.AddEpoch(epoch.clone())
	}
	return copied
}

// AddEpoch takes ownership of epoch. It does nothing if epoch is nil or its ID
// is known, so a replay cannot restore consumed secrets.
func (k *Keyring) AddEpoch(epoch *Epoch) {
	k.mutex.Lock()
	isNew := epoch != nil && k.epochs[string(epoch.id)] == nil
	if isNew {
		epoch.keyring.Store(k)
		k.epochs[string(epoch.id)] = epoch
	}
	k.mutex.Unlock()
	if isNew {
		k.retentionMutex.Lock()
		defer k.retentionMutex.Unlock()
		k.retainedUpperBound += epoch.countRetainedSecrets()
	}
}

// SetCredential sets the basic credential identity of the leaves derived from an
// epoch. The caller has verified that it certifies the epoch's signing key.
func (k *Keyring) SetCredential(epochID, identity []byte) error {
	if len(identity) == 0 {
		return fmt.Errorf("%w: credential identity is empty", ErrMalformed)
	}
	epoch, err := k.requireEpoch(epochID)
	if err == nil && !bytes.Equal(epoch.Credential(), identity) {
		epoch.modify(func() { epoch.credential = slices.Clone(identity) })
	}
	return err
}

// FindEpoch returns the epoch with the given ID, or nil.
func (k *Keyring) FindEpoch(id []byte) *Epoch {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.epochs[string(id)]
}

func (k *Keyring) requireEpoch(id []byte) (*Epoch, error) {
	if epoch := k.FindEpoch(id); epoch != nil {
		return epoch, nil
	}
	return nil, fmt.Errorf("%w: epoch_id %.32x", ErrUnknownEpoch, id)
}

// Epochs returns the retained epochs, oldest first.
func (k *Keyring) Epochs() []*Epoch {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(k.epochs), func(a, b *Epoch) int {
		return cmp.Or(cmp.Compare(a.number, b.number), bytes.Compare(a.id, b.id))
	})
}

// Current returns the epoch that new operations must use, or nil: the newest
// one that the device derived itself. A transferred epoch is never current.
func (k *Keyring) Current() (current *Epoch) {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	for _, epoch := range k.epochs {
		if epoch.ownIndex != mls.NoLeaf && (current == nil || epoch.number > current.number) {
			current = epoch
		}
	}
	return current
}

// DropEpoch deletes an epoch and the KeyPackages derived from it.
func (k *Keyring) DropEpoch(id []byte) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.epochs, string(id))
}

// Consume deletes the secret that operation was derived from, unless it is that
// of a last-resort KeyPackage. It is idempotent and accepts nil.
func (k *Keyring) Consume(operation *Operation) {
	if operation == nil {
		return
	}
	epoch := k.FindEpoch(operation.EpochID)
	if epoch == nil {
		return
	}
	epoch.modify(func() {
		if len(operation.KeyPackageRef) == 0 {
			epoch.consumeGenerationLocked(operation)
		} else if material := epoch.keyPackages[string(operation.KeyPackageRef)]; material != nil && !material.isLastResort() {
			delete(epoch.keyPackages, material.ref)
		}
	})
}

// Load adds the epoch in the Value of a stored Record.
func (k *Keyring) Load(value []byte) error {
	epoch, err := parseRecord(value)
	if err != nil {
		return err
	}
	epoch.isSaved = true
	k.AddEpoch(epoch)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.storedIDs[string(epoch.id)] = true
	return nil
}

// SaveChanges passes to save the records that changed since the last successful
// call, if there are any. Concurrent calls run one after another.
//
// Changes by AddEpoch, SetCredential, ProcessKeyPackageUpload and ApplyTransfer
// must be durable no later than the log cursor that covers them. Deletions may
// be saved later, at the cost of retaining the secrets for longer.
func (k *Keyring) SaveChanges(save func([]Record) error) error {
	k.saveMutex.Lock()
	defer k.saveMutex.Unlock()
	records := k.collectChanges()
	if len(records) == 0 {
		return nil
	}
	err := save(records)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, record := range records {
		if epoch := k.epochs[string(record.Key)]; epoch != nil && (err != nil || record.Value == nil) {
			epoch.swapSaved(false)
		} else if err == nil && record.Value == nil {
			delete(k.storedIDs, string(record.Key))
		}
	}
	return err
}

func (k *Keyring) collectChanges() (records []Record) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for id, epoch := range k.epochs {
		if !epoch.swapSaved(true) {
			records = append(records, Record{epoch.id, epoch.marshalRecord()})
			k.storedIDs[id] = true
		}
	}
	for id := range k.storedIDs {
		if k.epochs[id] == nil {
			records = append(records, Record{Key: []byte(id)})
		}
	}
	return records
}

func (e *Epoch) swapSaved(isSaved bool) (wasSaved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	wasSaved, e.isSaved = e.isSaved, isSaved
	return wasSaved
}

// beginOperation resolves a generation of the device's own ratchet.
func (k *Keyring) beginOperation(generation Generation, operationType OperationType) (*Epoch, *Operation, error) {
	epoch, err := k.requireEpoch(generation.EpochID)
	if err != nil {
		return nil, nil, err
	}
	if err := epoch.checkMembership(); err != nil {
		return nil, nil, err
	}
	if epoch.Credential() == nil {
		return nil, nil, fmt.Errorf("%w: inner epoch %d", ErrNoCredential, epoch.number)
	}
	return epoch, &Operation{EpochID: epoch.id, Type: operationType, Leaf: epoch.ownIndex, Generation: generation.Number}, nil
}

func (e *Epoch) checkMembership() error {
	if e.ownIndex == mls.NoLeaf {
		return fmt.Errorf("%w: inner epoch %d", ErrNotEpochMember, e.number)
	}
	return nil
}
