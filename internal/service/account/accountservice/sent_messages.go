package accountservice

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A page searches the group shards one after the other, and ends with its budget. Its cursor is the group ID and the
// sequence at which it stopped.
const (
	maxSentMessagesPerPage = 1000
	maxReadBytesPerPage    = 64 << 20
	sentMessageCursorBytes = korvelv1.GroupIDBytes + 8
)

func (c deviceCall) listSentMessages(request *korvelv1.ListSentMessagesRequest) (*korvelv1.Response, error) {
	if size := len(request.Cursor); size != 0 && size != sentMessageCursorBytes {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
			"cursor has %d bytes, expected 0 or %d", size, sentMessageCursorBytes)
	}
	ranges, err := readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) ([]*servicepb.RecordRange, error) {
		return account.ListSenderRanges(reader, c.caller.User, request.DeviceKey)
	})
	if err != nil {
		return nil, err
	}
	page := &korvelv1.ListSentMessagesResponse{}
	budget := &servicepb.SearchBudget{MessageCount: maxSentMessagesPerPage, ReadBytes: maxReadBytesPerPage}
	for _, shardRanges := range partitionRanges(c.router.Layout(), ranges, request.Cursor) {
		id := servicepb.LocateGroup(c.router.Layout(), shardRanges[0].GroupId)
		result, err := servicepb.FindSentMessages.Call(c.ctx, c.router, id, &servicepb.SentMessageQuery{
			User: c.caller.User, DeviceKey: request.DeviceKey, SinceUnixMs: request.SinceUnixMs,
			Ranges: shardRanges, Budget: budget,
		})
		if err != nil {
			return nil, newShardError(id, err)
		}
		page.Messages, budget = append(page.Messages, result.Messages...), result.RemainingBudget
		if rest := result.Remainder; rest != nil {
			page.NextCursor = binary.BigEndian.AppendUint64(slices.Clone(rest.GroupId), rest.AfterSequence)
			break
		}
	}
	return &korvelv1.Response{Body: &korvelv1.Response_SentMessages{SentMessages: page}}, nil
}

// partitionRanges divides ranges, which are sorted by group ID, by shard. It omits what precedes cursor.
func partitionRanges(layout shard.Layout, ranges []*servicepb.RecordRange, cursor []byte) (parts [][]*servicepb.RecordRange) {
	ids, rangesByShard := layout.ListShards(shard.KindGroup), map[shard.ID][]*servicepb.RecordRange{}
	for _, records := range ranges {
		id := servicepb.LocateGroup(layout, records.GroupId)
		rangesByShard[id] = append(rangesByShard[id], records)
	}
	if len(cursor) > 0 {
		groupID := cursor[:korvelv1.GroupIDBytes]
		ids = ids[slices.Index(ids, servicepb.LocateGroup(layout, groupID)):]
		rest := slices.DeleteFunc(rangesByShard[ids[0]], func(records *servicepb.RecordRange) bool {
			return bytes.Compare(records.GroupId, groupID) < 0
		})
		if len(rest) > 0 && bytes.Equal(rest[0].GroupId, groupID) {
			rest[0].AfterSequence = binary.BigEndian.Uint64(cursor[len(groupID):])
		}
		rangesByShard[ids[0]] = rest
	}
	for _, id := range ids {
		if len(rangesByShard[id]) > 0 {
			parts = append(parts, rangesByShard[id])
		}
	}
	return parts
}
