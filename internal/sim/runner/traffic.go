package runner

import (
	"context"
	"errors"
	"math"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/report"
)

const (
	maxInFlightOperations  = 200_000
	reconnectRetryInterval = 5 * time.Millisecond
)

var errSkipped = errors.New("skipped by a load generator that was behind")

// runTraffic starts each local operation of organization at its scheduled time, whether or not
// earlier ones have finished, and then waits for all of them.
func (w *worker) runTraffic(ctx context.Context, organization *plan.Organization, start time.Time) {
	operations := newTaskPool(ctx, maxInFlightOperations)
	defer operations.waitForTasks()
	maxMessageCounts := map[uint64]uint64{}
	for operation := range w.plan.GenerateTraffic(organization) {
		if operation.Kind == plan.OperationSend {
			maxMessageCounts[uint64(operation.Group)]++
		} else if operation.Kind != plan.OperationReconnect {
			maxMessageCounts[uint64(operation.Group)] += 0
		}
		d, scheduled := w.devices[operation.Device], start.Add(operation.At)
		if d == nil {
			continue
		}
		if !sleepUntil(ctx, scheduled) {
			break
		}
		if lag := time.Since(scheduled); lag > operationTimeout {
			w.skipOperation(operation, lag)
			continue
		}
		isStarted := operations.tryStart(func(ctx context.Context) {
			lag := time.Since(scheduled)
			err := d.runOperation(ctx, operation, scheduled)
			w.metrics.addOperation(operation, lag, time.Since(scheduled), err)
		})
		if !isStarted {
			w.skipOperation(operation, operationTimeout)
		}
	}
	// Probes and stolen devices add messages. A restore adds records, and a device may have counted lost ones.
	hasRestore := w.hasRestore()
	for index, group := range organization.Groups {
		if hasRestore || w.hasRevokedMember(&organization.Groups[index]) {
			maxMessageCounts[uint64(group.ID)] = math.MaxUint64
		}
	}
	w.scheduled.addGroups(maxMessageCounts)
}

// skipOperation counts operation as skipped and as failed.
func (w *worker) skipOperation(operation plan.Operation, lag time.Duration) {
	w.metrics.addToCounter(report.CounterSkipped, 1)
	w.metrics.addOperation(operation, lag, 0, errSkipped)
}

func (d *simulatedDevice) runOperation(ctx context.Context, operation plan.Operation, scheduled time.Time) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if operation.Kind == plan.OperationReconnect {
		return d.reconnectSession(ctx)
	}
	d.connectionMutex.RLock()
	defer d.connectionMutex.RUnlock()
	switch group := d.worker.buildGroupID(operation.Group); operation.Kind {
	case plan.OperationSend:
		_, err = d.sendMessage(ctx, d.Device, group, observe.BuildPlaintext(operation.MessageBytes, history.ConvertTime(scheduled)))
	case plan.OperationAdd:
		_, err = d.AddMembers(ctx, group, d.worker.formatUserName(operation.Target))
	case plan.OperationRemove:
		err = d.removeMember(ctx, group, operation.Target)
	default:
		_, err = d.UpdateLeaf(ctx, group)
	}
	if err != nil {
		d.worker.logger.Warn("operation failed", "kind", operation.Kind, "device", d.index, "group", operation.Group, "error", err)
	}
	return err
}

// reconnectSession polls for the lock, because a blocked writer would delay the device's next operations.
func (d *simulatedDevice) reconnectSession(ctx context.Context) error {
	for !d.connectionMutex.TryLock() {
		if !sleepFor(ctx, reconnectRetryInterval) {
			return ctx.Err()
		}
	}
	defer d.connectionMutex.Unlock()
	d.Disconnect()
	d.Connect()
	return nil
}
