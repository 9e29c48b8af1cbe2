package main

import (
	"context"
	"encoding/hex"
	"fmt"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c ownerChangeClient) ListSentMessages(ctx context.Context) ([]*korvelv1.SentMessage, error) {
	return c.device.ListSentMessages(ctx, c.target, c.since)
}

func (c *changeCommands) listSentMessages(ctx context.Context, arguments []string) error {
	client, err := c.openClient(ctx, arguments, c.since)
	if err != nil {
		return err
	}
	messages, err := client.ListSentMessages(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"TIME", "GROUP", "SEQUENCE"}}
	for _, message := range messages {
		rows = append(rows, []any{formatUnixMilliseconds(message.UnixMs), hex.EncodeToString(message.GroupId), message.Sequence})
	}
	rows = append(rows, nil, []any{fmt.Sprintf("Messages that the device sent: %d.", len(messages))})
	return c.printResult(&korvelv1.ListSentMessagesResponse{Messages: messages}, rows)
}
