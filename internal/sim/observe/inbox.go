package observe

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/engine"
)

// maxAcknowledgedEvents bounds the events of one Acknowledge call.
const maxAcknowledgedEvents = 1024

// Inbox is the part of a device through which an application receives events.
type Inbox interface {
	Receive(context.Context) (engine.Event, error)
	Acknowledge(...engine.Event) error
}

// ConsumeInbox passes each event to handleEvent, and acknowledges together those that were waiting
// together. It returns nil once ctx is cancelled and the inbox is empty.
func ConsumeInbox(ctx context.Context, inbox Inbox, handleEvent func(engine.Event)) error {
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	for {
		var events []engine.Event
		var err error
		for waitContext := ctx; err == nil && len(events) < maxAcknowledgedEvents; waitContext = cancelled {
			var event engine.Event
			if event, err = inbox.Receive(waitContext); err == nil {
				handleEvent(event)
				events = append(events, event)
			}
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			return err
		} else if len(events) == 0 {
			return nil
		}
		if err := inbox.Acknowledge(events...); err != nil {
			return err
		}
	}
}
