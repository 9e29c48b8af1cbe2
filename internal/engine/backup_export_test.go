package engine

import (
	"context"

	"korvel.example/korvel/virtualclient"
)

// StartDerivationEpoch makes the inner commit that is otherwise periodic.
func (d *Device) StartDerivationEpoch(ctx context.Context) (err error) {
	if err := d.account.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer d.account.operationMutex.Unlock()
	for isAccepted := false; !isAccepted && err == nil; {
		isAccepted, err = d.account.attemptInnerCommit(ctx, virtualclient.InnerChange{})
	}
	return err
}
