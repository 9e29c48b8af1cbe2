package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// verifyFirstAccount returns an error unless the cluster has the first user of the derived population. A device
// cannot tell, because it waits while the cluster does not know its key.
func (w *worker) verifyFirstAccount(ctx context.Context) error {
	expected, err := w.derived.DeriveAccount(0)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a := &administrator{worker: w, nodeIndex: w.WorkerIndex}
	defer a.close()
	actual, err := callAsAdministrator(ctx, a, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.AccountSummary, error) {
		return client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: w.formatUserName(0)})
	})
	isExpected := func(device *korvelv1.Device) bool { return expected.HasDeviceKey(device.Key) }
	if err == nil && !slices.ContainsFunc(actual.Devices, isExpected) {
		err = errors.New("the account has other device keys")
	}
	if err != nil {
		return fmt.Errorf("the cluster does not hold population %s: user 0: %w", w.derived.FormatID(), err)
	}
	return nil
}
