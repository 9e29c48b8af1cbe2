package virtualclient

// A stolen sibling can repeat a generation that an earlier record of another group has used. A device reads groups in any
// order, so it would consume that generation first and then be unable to follow the earlier record.

type generationID struct {
	ratchet    ratchetID
	generation uint32
}

// KeepConsumedSecrets makes the consumed secrets of siblings' operations derivable until DropConsumedSecrets. They stay
// only in this Keyring's memory: no Record, Transfer or clone has them. Call it before any other method.
func (k *Keyring) KeepConsumedSecrets() { k.keepsConsumedSecrets = true }

// DropConsumedSecrets deletes what KeepConsumedSecrets has kept so far. Call it when every group's log is read.
func (k *Keyring) DropConsumedSecrets() {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	for _, epoch := range k.epochs {
		epoch.mutex.Lock()
		epoch.consumedSecrets, epoch.consumedUploads = nil, nil
		epoch.mutex.Unlock()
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
