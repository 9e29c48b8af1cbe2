package mobile

import (
	"context"
	"encoding/hex"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// SentMessage is the position of a message that a revoked device sent. Its fields are those of the message's Event.
type SentMessage struct {
	GroupID                     string
	Sequence, Epoch, UnixMillis int64
}

// SentMessageList is a list of positions, oldest first.
type SentMessageList struct{ items []*korvelv1.SentMessage }

// Size returns the number of items.
func (l *SentMessageList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *SentMessageList) Get(index int) (*SentMessage, error) {
	return convertItem(l.items, index, func(item *korvelv1.SentMessage) *SentMessage {
		return &SentMessage{hex.EncodeToString(item.GroupId), int64(item.Sequence), int64(item.Epoch), item.UnixMs}
	})
}

// ListSentMessages returns the messages of the revoked device deviceID from sinceUnixMillis on. Zero selects all.
func (d *Device) ListSentMessages(
	cancellation *Cancellation, deviceID string, sinceUnixMillis int64,
) (*SentMessageList, error) {
	return callSibling(d, cancellation, deviceID, func(ctx context.Context, s *session, id device.ID) (*SentMessageList, error) {
		items, err := s.device.ListSentMessages(ctx, id, convertUnixMillis(sinceUnixMillis))
		return &SentMessageList{items}, err
	})
}
