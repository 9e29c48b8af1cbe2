package virtualclient

import (
	"maps"
	"slices"

	"korvel.example/korvel/credential"
)

const (
	// maxRetainedSecrets bounds the skipped generations of a whole keyring, because a stolen sibling can start any
	// number of ratchets. They encode to 7.3 MB, which fits in one transfer.
	maxRetainedSecrets = 3 * MaxGenerations
	// retentionHysteresis is the least number of derived secrets between two counts of all ratchets.
	retentionHysteresis = 1024
)

// limitRetainedSecrets follows the addition of addedCount secrets. Above maxRetainedSecrets it deletes the highest
// generations of the largest ratchets, except exempt. It starts with the epochs that a revoked device knows, so that
// device cannot displace a later secret. The caller holds no lock.
func (k *Keyring) limitRetainedSecrets(addedCount int, exempt *operationRatchet) {
	k.retentionMutex.Lock()
	defer k.retentionMutex.Unlock()
	k.retainedUpperBound += addedCount
	if k.retainedUpperBound <= maxRetainedSecrets {
		return
	}
	epochs := k.Epochs()
	k.retainedUpperBound = 0
	for _, epoch := range epochs {
		k.retainedUpperBound += epoch.countRetainedSecrets()
	}
	for _, candidates := range [][]*Epoch{selectStaleEpochs(epochs), epochs} {
		for keptCount := MaxGenerations; keptCount > 0; {
			keptCount /= 2
			for _, epoch := range candidates {
				if k.retainedUpperBound <= maxRetainedSecrets-retentionHysteresis {
					return
				}
				k.retainedUpperBound -= epoch.truncateRatchets(keptCount, exempt)
			}
		}
	}
}

// selectStaleEpochs returns the epochs whose credential lacks the highest revocation count.
func selectStaleEpochs(epochs []*Epoch) []*Epoch {
	counts, highestCount := map[*Epoch]uint64{}, uint64(0)
	for _, epoch := range epochs {
		if issued, err := credential.Parse(epoch.Credential()); err == nil {
			counts[epoch], highestCount = issued.RevocationCount, max(highestCount, issued.RevocationCount)
		}
	}
	return slices.DeleteFunc(slices.Clone(epochs), func(epoch *Epoch) bool { return counts[epoch] == highestCount })
}

func (e *Epoch) countRetainedSecrets() (count int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, ratchet := range e.tree.ratchets {
		count += len(ratchet.retained)
	}
	return count
}

// truncateRatchets keeps the lowest keptCount retained generations of each ratchet other than exempt.
func (e *Epoch) truncateRatchets(keptCount int, exempt *operationRatchet) (deletedCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, ratchet := range e.tree.ratchets {
		if ratchet == exempt || len(ratchet.retained) <= keptCount {
			continue
		}
		kept := make(map[uint32][]byte, keptCount) // A map does not shrink.
		for _, generation := range slices.Sorted(maps.Keys(ratchet.retained))[:keptCount] {
			kept[generation] = ratchet.retained[generation]
		}
		deletedCount += len(ratchet.retained) - keptCount
		ratchet.retained, e.isSaved = kept, false
	}
	return deletedCount
}
