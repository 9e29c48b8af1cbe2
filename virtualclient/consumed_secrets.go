package virtualclient

import (
	"cmp"
	"maps"
	"slices"

	"korvel.example/korvel/mls/wire"
)

// A stolen sibling can repeat a generation that an earlier record of another group has used. A device reads groups in any
// order, so it would consume that generation first and then be unable to follow the earlier record.

// consumedSecretsFormatVersion starts a Record in which a list of consumed secrets precedes the stored form of the epoch.
const consumedSecretsFormatVersion = 2

type generationID struct {
	ratchet    ratchetID
	generation uint32
}

// KeepConsumedSecrets makes the consumed secrets of siblings' operations derivable until DropConsumedSecrets. Records have
// them, so they survive a restart, but no Transfer or clone does. Call it before any other method.
func (k *Keyring) KeepConsumedSecrets() { k.keepsConsumedSecrets = true }

// DropConsumedSecrets deletes what KeepConsumedSecrets has kept so far. Call it when every group's log is read, and
// then SaveChanges.
func (k *Keyring) DropConsumedSecrets() { k.ListConsumedSecrets().Drop() }

// ConsumedSecrets names the secrets that a Keyring had kept at one time.
type ConsumedSecrets struct {
	idsByEpoch map[*Epoch][]generationID
}

// ListConsumedSecrets serves a device whose groups are never all read at once.
func (k *Keyring) ListConsumedSecrets() ConsumedSecrets {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	list := ConsumedSecrets{map[*Epoch][]generationID{}}
	for _, epoch := range k.epochs {
		epoch.mutex.Lock()
		if len(epoch.consumedSecrets) > 0 {
			list.idsByEpoch[epoch] = slices.Collect(maps.Keys(epoch.consumedSecrets))
		}
		epoch.mutex.Unlock()
	}
	return list
}

// IsEmpty reports whether Drop would delete nothing.
func (c ConsumedSecrets) IsEmpty() bool { return len(c.idsByEpoch) == 0 }

// Drop deletes the listed secrets. Call it when every record that preceded the list is read, and then SaveChanges.
func (c ConsumedSecrets) Drop() {
	for epoch, ids := range c.idsByEpoch {
		epoch.modify(func() {
			for _, id := range ids {
				delete(epoch.consumedSecrets, id)
				delete(epoch.consumedUploads, id)
			}
			if len(epoch.consumedSecrets) == 0 {
				epoch.consumedSecrets, epoch.consumedUploads = nil, nil
			}
		})
	}
}

// keepConsumedSecretLocked precedes the consumption of operation. The device's own generations are never kept, because
// it must not use one that a sibling has named (I7).
func (e *Epoch) keepConsumedSecretLocked(ratchet *operationRatchet, operation *Operation) {
	if keyring := e.keyring.Load(); keyring == nil || !keyring.keepsConsumedSecrets || operation.Leaf == e.ownIndex {
		return
	}
	if secret := ratchet.findSecret(operation.Generation); secret != nil {
		if e.consumedSecrets == nil {
			e.consumedSecrets, e.consumedUploads = map[generationID][]byte{}, map[generationID]bool{}
		}
		e.consumedSecrets[operation.getGenerationID()] = secret
	}
}

// consumeUploadLocked consumes the generation of an upload, and reports whether this is its first upload. A group's
// creation may have consumed it before. A repeated upload must not restore a used seed.
func (e *Epoch) consumeUploadLocked(operation *Operation) bool {
	id, isFirst := operation.getGenerationID(), e.consumeGenerationLocked(operation)
	if e.consumedSecrets[id] != nil {
		isFirst, e.consumedUploads[id] = !e.consumedUploads[id], true
	}
	return isFirst
}

func (o *Operation) getGenerationID() generationID {
	return generationID{ratchetID{o.Leaf, o.Type}, o.Generation}
}

func compareGenerationIDs(a, b generationID) int {
	return cmp.Or(compareRatchetIDs(a.ratchet, b.ratchet), cmp.Compare(a.generation, b.generation))
}

// marshalRecord returns the Value of the Record of e.
func (e *Epoch) marshalRecord() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.consumedSecrets) == 0 {
		return e.marshalLocked()
	}
	ids := slices.SortedFunc(maps.Keys(e.consumedSecrets), compareGenerationIDs)
	out := wire.AppendList([]byte{consumedSecretsFormatVersion}, ids, func(id generationID, dst []byte) []byte {
		dst = append(wire.AppendUint32(dst, id.ratchet.leaf), byte(id.ratchet.operationType))
		dst = wire.AppendVector(wire.AppendUint32(dst, id.generation), e.consumedSecrets[id])
		return wire.AppendOptional(dst, e.consumedUploads[id])
	})
	return wire.AppendVector(out, e.marshalLocked())
}

// parseRecord decodes the result of marshalRecord.
func parseRecord(value []byte) (*Epoch, error) {
	if len(value) == 0 || value[0] != consumedSecretsFormatVersion {
		return parseEpoch(value)
	}
	return decode("derivation epoch with consumed secrets", value, func(d *wire.Decoder) *Epoch {
		d.ReadFormatVersion(consumedSecretsFormatVersion)
		secrets, uploads := map[generationID][]byte{}, map[generationID]bool{}
		d.ReadList(func() {
			id := generationID{ratchetID{readLeafIndex(d), OperationType(d.ReadUint8())}, d.ReadUint32()}
			secrets[id], uploads[id] = readSecret(d, innerSuite.HashSize()), d.ReadOptional()
		})
		e := readEmbedded(d, parseEpoch)
		if e != nil {
			e.consumedSecrets, e.consumedUploads = secrets, uploads
		}
		return e
	})
}
