package account

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/virtualclient"
)

// The tests of package engine use these methods to reach states that otherwise take weeks.

// EditStored calls edit under the mutex.
func (a *Account) EditStored(edit func(*storepb.Account)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	edit(a.stored)
}

// StartDerivationEpoch makes the inner commit that is otherwise periodic.
func (a *Account) StartDerivationEpoch(ctx context.Context) (err error) {
	if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.Unlock()
	for isAccepted := false; !isAccepted && err == nil; {
		isAccepted, err = a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
	}
	return err
}

// DropEarlierEpochs deletes every derivation epoch but the current one, as maintenance does once no leaf needs them.
func (a *Account) DropEarlierEpochs() (droppedCount int, err error) {
	err = a.update(func() error {
		for _, epoch := range a.keyring.Epochs() {
			if epoch != a.keyring.Current() {
				a.dropEpochs([][]byte{epoch.ID()})
				droppedCount++
			}
		}
		return nil
	})
	return droppedCount, err
}

// ExtendTransferWait makes the wait for a sibling's transfer last timeout from now, as if an inner resync had just started it.
func (a *Account) ExtendTransferWait(timeout time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.epochsDeadline = time.Now().Add(timeout)
}
