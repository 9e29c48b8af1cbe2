package engine

import "context"

// StartDerivationEpoch makes the inner commit that is otherwise periodic.
func (d *Device) StartDerivationEpoch(ctx context.Context) error {
	return d.account.StartDerivationEpoch(ctx)
}
