package observe

import (
	"context"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
)

// fakeInbox holds waitingCount events, and then returns receiveErr or waits.
type fakeInbox struct {
	waitingCount int
	receiveErr   error
	batchSizes   []int
}

func (i *fakeInbox) Receive(ctx context.Context) (engine.Event, error) {
	if i.waitingCount > 0 {
		i.waitingCount--
		return engine.Event{}, nil
	} else if i.receiveErr != nil {
		return engine.Event{}, i.receiveErr
	}
	<-ctx.Done()
	return engine.Event{}, context.Cause(ctx)
}

func (i *fakeInbox) Acknowledge(events ...engine.Event) error {
	i.batchSizes = append(i.batchSizes, len(events))
	return nil
}

func TestConsumeInboxAcknowledgesEverythingBeforeItStops(t *testing.T) {
	inbox, handledCount := &fakeInbox{waitingCount: maxAcknowledgedEvents + 3}, 0
	ctx, cancel := context.WithCancel(t.Context())
	err := ConsumeInbox(ctx, inbox, func(engine.Event) {
		handledCount++
		cancel()
	})
	if err != nil || handledCount != maxAcknowledgedEvents+3 || !slices.Equal(inbox.batchSizes, []int{maxAcknowledgedEvents, 3}) {
		t.Errorf("error %v, %d handled events and batches %v, expected all events in two batches", err, handledCount, inbox.batchSizes)
	}
}

func TestConsumeInboxReturnsStorageError(t *testing.T) {
	inbox := &fakeInbox{receiveErr: engine.ErrStorage}
	if err := ConsumeInbox(t.Context(), inbox, func(engine.Event) {}); !errors.Is(err, engine.ErrStorage) {
		t.Errorf("error = %v, expected ErrStorage", err)
	}
}
