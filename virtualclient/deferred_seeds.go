package virtualclient

import (
	"maps"
	"slices"
)

// An upload of 42 bytes can name a generation that takes 65,536 ratchet steps to reach, and a device reads its
// account's log before it can refresh. So the KeyPackages of a distant generation have no seed until one is needed.
const (
	maxUploadSteps = 64
	// maxTransferSteps bounds the ratchet steps of one BeginTransfer.
	maxTransferSteps = 4 * MaxGenerations
)

func (m *keyPackageMaterial) isDeferred() bool { return len(m.seed) == 0 }

func (e *Epoch) buildUploadOperation(material *keyPackageMaterial) *Operation {
	return &Operation{EpochID: e.id, Type: OperationKeyPackage, Leaf: material.leaf, Generation: material.generation}
}

// countStepsLocked returns how far the ratchet of operation must advance.
func (e *Epoch) countStepsLocked(operation *Operation) int {
	stepCount := int(min(operation.Generation, MaxGenerations)) + 1
	if ratchet := e.tree.ratchets[ratchetID{operation.Leaf, operation.Type}]; ratchet != nil {
		stepCount -= int(min(ratchet.nextGeneration, MaxGenerations))
	}
	return max(stepCount, 0)
}

// deferDistantUpload retains upload without seeds, and returns true, if they need more than maxUploadSteps.
func (e *Epoch) deferDistantUpload(upload keyPackageUpload) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if upload.operation.Generation >= MaxGenerations || e.countStepsLocked(upload.operation) <= maxUploadSteps {
		return false
	}
	e.addKeyPackagesLocked(upload.materials)
	e.isSaved = false
	return true
}

// deriveDeferredSeeds completes the upload of operation and consumes its generation. It deletes the KeyPackages if
// that generation cannot be derived.
func (e *Epoch) deriveDeferredSeeds(operation *Operation) {
	secret, err := e.deriveOperationSecret(operation, nil)
	e.modify(func() {
		for ref, deferred := range e.keyPackages {
			switch {
			case !deferred.isDeferred() || deferred.leaf != operation.Leaf || deferred.generation != operation.Generation:
			case err != nil:
				delete(e.keyPackages, ref)
			default:
				material := newKeyPackageMaterial(deferred.suite, operation, secret, deferred.index)
				material.ref, material.extensions = ref, deferred.extensions
				e.keyPackages[ref] = material
			}
		}
		e.consumeUploadLocked(operation)
	})
}

// deriveTransferredSeeds derives deferred seeds, those of the newest of epochs first, within maxTransferSteps.
func deriveTransferredSeeds(epochs []*Epoch) {
	remainingSteps := maxTransferSteps
	for _, epoch := range slices.Backward(epochs) {
		epoch.mutex.Lock()
		materials := slices.Collect(maps.Values(epoch.keyPackages))
		epoch.mutex.Unlock()
		for _, material := range materials {
			operation := epoch.buildUploadOperation(material)
			epoch.mutex.Lock()
			isDeferred := material.isDeferred() && epoch.keyPackages[material.ref] == material
			stepCount := epoch.countStepsLocked(operation)
			epoch.mutex.Unlock()
			if isDeferred && stepCount <= remainingSteps {
				remainingSteps -= stepCount
				epoch.deriveDeferredSeeds(operation)
			}
		}
	}
}
