package virtualclient

import (
	"maps"
	"slices"

	"korvel.example/korvel/mls/wire"
)

const (
	// maxRetainedSecrets bounds the skipped generations that a whole keyring holds as separate secrets, because a stolen
	// sibling can start any number of ratchets. They encode to 7.3 MB, which fits in one transfer.
	maxRetainedSecrets = 3 * MaxGenerations
	// maxCheckpointGenerations bounds the ratchet steps that derive one secret from a checkpoint.
	maxCheckpointGenerations = 512
)

// checkpoint stands for the generations in [first, end) that a ratchet has skipped above maxRetainedSecrets. Its secret
// also derives those in consumed, until every lower one is consumed too. It never enters a transfer.
type checkpoint struct {
	first, end uint32
	// secret is the ratchet secret of first, which is not consumed.
	secret []byte
	// consumed is sorted. It is replaced and never modified, so copies may share it.
	consumed []uint32
}

// reserveSecrets reports whether the keyring may retain count further secrets. The caller holds no lock.
func (k *Keyring) reserveSecrets(count int) bool {
	k.retentionMutex.Lock()
	defer k.retentionMutex.Unlock()
	if k.retainedUpperBound+count > maxRetainedSecrets {
		k.retainedUpperBound = 0
		k.mutex.RLock()
		for _, epoch := range k.epochs {
			k.retainedUpperBound += epoch.countRetainedSecrets()
		}
		k.mutex.RUnlock()
	}
	if k.retainedUpperBound+count > maxRetainedSecrets {
		return false
	}
	k.retainedUpperBound += count
	return true
}

// limitTransferredEpoch deletes the highest generations of epoch until it fits in the keyring. A sibling's transfer
// thus displaces no secret that the keyring holds.
func (k *Keyring) limitTransferredEpoch(epoch *Epoch) {
	for keptCount := MaxGenerations / 2; ; keptCount /= 2 {
		if count := epoch.countRetainedSecrets(); count == 0 || k.reserveSecrets(count) {
			return
		}
		epoch.truncateRatchets(keptCount)
	}
}

func (e *Epoch) countRetainedSecrets() (count int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, ratchet := range e.tree.ratchets {
		count += len(ratchet.retained)
	}
	return count
}

// truncateRatchets keeps the lowest keptCount retained generations of each ratchet. No other goroutine uses e.
func (e *Epoch) truncateRatchets(keptCount int) {
	for _, ratchet := range e.tree.ratchets {
		if len(ratchet.retained) <= keptCount {
			continue
		}
		kept := make(map[uint32][]byte, keptCount) // A map does not shrink.
		for _, generation := range slices.Sorted(maps.Keys(ratchet.retained))[:keptCount] {
			kept[generation] = ratchet.retained[generation]
		}
		ratchet.retained = kept
	}
}

// skipByCheckpoints advances r to generation, and retains no separate secret.
func (r *operationRatchet) skipByCheckpoints(generation uint32) {
	for r.nextGeneration < generation {
		end := min(generation, r.nextGeneration+maxCheckpointGenerations)
		r.checkpoints = append(r.checkpoints, checkpoint{first: r.nextGeneration, end: end, secret: r.nextSecret})
		r.nextGeneration, r.nextSecret = end, advanceRatchetSecret(r.nextSecret, end-r.nextGeneration)
	}
}

// findCheckpoint returns the index of the checkpoint in which generation is unconsumed, or -1.
func (r *operationRatchet) findCheckpoint(generation uint32) int {
	return slices.IndexFunc(r.checkpoints, func(c checkpoint) bool {
		return c.first <= generation && generation < c.end && !slices.Contains(c.consumed, generation)
	})
}

// findSecret returns nil if generation, which is below nextGeneration, is consumed.
func (r *operationRatchet) findSecret(generation uint32) []byte {
	if index := r.findCheckpoint(generation); index >= 0 {
		c := r.checkpoints[index]
		return deriveGenerationSecret(advanceRatchetSecret(c.secret, generation-c.first))
	}
	return r.retained[generation]
}

// consumeSecret reports whether generation, which is below nextGeneration, was unconsumed.
func (r *operationRatchet) consumeSecret(generation uint32) bool {
	index := r.findCheckpoint(generation)
	if index < 0 {
		_, found := r.retained[generation]
		delete(r.retained, generation)
		return found
	}
	c := &r.checkpoints[index]
	position, _ := slices.BinarySearch(c.consumed, generation)
	c.consumed = slices.Insert(slices.Clone(c.consumed), position, generation)
	for len(c.consumed) > 0 && c.consumed[0] == c.first {
		c.first, c.secret, c.consumed = c.first+1, advanceRatchetSecret(c.secret, 1), c.consumed[1:]
	}
	if c.first == c.end {
		r.checkpoints = slices.Delete(r.checkpoints, index, index+1)
	}
	return true
}

// appendCheckpoints appends the optional end of a stored epoch.
func (t *operationTree) appendCheckpoints(dst []byte) []byte {
	for _, id := range slices.SortedFunc(maps.Keys(t.ratchets), compareRatchetIDs) {
		for _, c := range t.ratchets[id].checkpoints {
			dst = append(wire.AppendUint32(dst, id.leaf), byte(id.operationType))
			dst = wire.AppendVector(wire.AppendUint32(wire.AppendUint32(dst, c.first), c.end), c.secret)
			dst = wire.AppendList(dst, c.consumed, func(generation uint32, dst []byte) []byte {
				return wire.AppendUint32(dst, generation)
			})
		}
	}
	return dst
}

// readCheckpoints reads the remaining input of d.
func (t *operationTree) readCheckpoints(d *wire.Decoder) {
	for len(d.Input) > 0 {
		ratchet := t.ratchets[ratchetID{readLeafIndex(d), OperationType(d.ReadUint8())}]
		c := checkpoint{first: d.ReadUint32(), end: d.ReadUint32(), secret: readSecret(d, innerSuite.HashSize())}
		d.ReadList(func() { c.consumed = append(c.consumed, d.ReadUint32()) })
		d.Require(ratchet != nil && c.first < c.end && c.end-c.first <= maxCheckpointGenerations,
			"invalid checkpoint of generations [%d, %d)", c.first, c.end)
		if d.Err() == nil {
			ratchet.checkpoints = append(ratchet.checkpoints, c)
		}
	}
}
