package runner

import (
	"context"
	"errors"
	"strconv"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/report"
)

// reconnectSession closes the device's session, whatever calls it has in flight, and opens a new one. It returns
// once a new session has resumed.
func (d *simulatedDevice) reconnectSession(ctx context.Context) error {
	d.reconnectMutex.Lock()
	d.Disconnect()
	d.Connect()
	d.reconnectCount.Add(1)
	d.reconnectMutex.Unlock()
	return d.repeatIfDisconnected(func() error { return d.WaitUntilResumed(ctx) })
}

// repeatIfDisconnected repeats call, as an application would, each time that a reconnect of the workload makes it
// return ErrOffline. It returns every other error, and an ErrOffline that no reconnect explains.
func (d *simulatedDevice) repeatIfDisconnected(call func() error) error {
	for {
		previousCount := d.reconnectCount.Load()
		err := call()
		if !errors.Is(err, engine.ErrOffline) || d.waitForReconnect() == previousCount {
			return err
		}
		d.worker.metrics.addToCounter(report.CounterInterrupted, 1)
	}
}

// waitForReconnect returns reconnectCount after any reconnect in progress.
func (d *simulatedDevice) waitForReconnect() uint32 {
	d.reconnectMutex.Lock()
	defer d.reconnectMutex.Unlock()
	return d.reconnectCount.Load()
}

// repeatingSender is the messageSender of a device that may reconnect. The checker finds a repeated message that
// is logged twice (P7).
type repeatingSender struct{ device *simulatedDevice }

func (s repeatingSender) Send(
	ctx context.Context, group engine.GroupID, plaintext []byte,
) (position engine.Position, err error) {
	key := strconv.FormatUint(s.device.sendCount.Add(1), 10)
	err = s.device.repeatIfDisconnected(func() (err error) {
		position, err = s.device.SendWithKey(ctx, group, plaintext, key)
		return err
	})
	return position, err
}

// repeatAddition is repeatIfDisconnected for a call that adds users whom no other device adds.
func (d *simulatedDevice) repeatAddition(addUsers func() (engine.Position, error)) error {
	attemptCount := 0
	return d.repeatIfDisconnected(func() error {
		attemptCount++
		_, err := addUsers()
		if attemptCount > 1 && errors.Is(err, engine.ErrAlreadyMember) {
			return nil
		}
		return err
	})
}
