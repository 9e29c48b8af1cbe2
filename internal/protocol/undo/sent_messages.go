package undo

import (
	"cmp"
	"context"
	"slices"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ListSentMessages returns the positions of the device's messages in all pages, oldest first.
func (c Client) ListSentMessages(ctx context.Context) (messages []*korvelv1.SentMessage, err error) {
	var cursor []byte
	for {
		page, err := c.CallListMessages(ctx, &korvelv1.ListSentMessagesRequest{
			User: c.User, DeviceKey: c.DeviceKey, SinceUnixMs: c.Since.UnixMilli(), Cursor: cursor,
		})
		if err != nil {
			return nil, err
		}
		messages, cursor = append(messages, page.GetMessages()...), page.GetNextCursor()
		if len(cursor) == 0 {
			slices.SortStableFunc(messages, func(a, b *korvelv1.SentMessage) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
			return messages, nil
		}
	}
}
