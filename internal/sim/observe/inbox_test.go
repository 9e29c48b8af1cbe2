package observe

import (
	"context"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
)

// fakeInbox holds waitingCount events, and then returns receiveErr or waits.
type fakeInbox struct {
	waitingCount int
	receiveErr   error
	batchSizes   []int
}

func (i *fakeInbox) Receive(ctx context.Context) (deviceengine.Event, error) {
	if i.waitingCount > 0 {
		i.waitingCount--
		return deviceengine.Event{}, nil
	} else if i.receiveErr != nil {
		return deviceengine.Event{}, i.receiveErr
	}
	<-ctx.Done()
	return deviceengine.Event{}, context.Cause(ctx)
}

func (i *fakeInbox) Acknowledge(events ...deviceengine.Event) error {
	i.batchSizes = append(i.batchSizes, len(events))
	return nil
}

func TestConsumeInboxAcknowledgesEverythingBeforeItStops(t *testing.T) {
	inbox, handledCount := &fakeInbox{waitingCount: maxAcknowledgedEvents + 3}, 0
	ctx, cancel := context.WithCancel(t.Context())
	err := ConsumeInbox(ctx, inbox, func(deviceengine.Event) {
		handledCount++
		cancel()
	})
	if err != nil || handledCount != maxAcknowledgedEvents+3 || !slices.Equal(inbox.batchSizes, []int{maxAcknowledgedEvents, 3}) {
		t.Errorf("error %v, %d handled events and batches %v, expected all events in two batches", err, handledCount, inbox.batchSizes)
	}
}

func TestConsumeInboxReturnsStorageError(t *testing.T) {
	inbox := &fakeInbox{receiveErr: deviceengine.ErrStorage}
	if err := ConsumeInbox(t.Context(), inbox, func(deviceengine.Event) {}); !errors.Is(err, deviceengine.ErrStorage) {
		t.Errorf("error = %v, expected ErrStorage", err)
	}
}
