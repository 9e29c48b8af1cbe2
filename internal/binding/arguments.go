package binding

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func callGroup[T any](groupID string, call func(device.GroupID) (T, error)) (result T, err error) {
	id, err := device.ParseGroupID(groupID)
	if err != nil {
		return result, err
	}
	return call(id)
}

func appendRecord(groupID string, call func(device.GroupID) (device.Position, error)) (*Position, error) {
	position, err := callGroup(groupID, call)
	return &Position{position.Sequence, position.Epoch}, err
}

func callSibling[T any](
	ctx context.Context, deviceID string, call func(context.Context, device.ID) (T, error),
) (result T, err error) {
	id, err := parseDeviceID(deviceID)
	if err != nil {
		return result, err
	}
	return call(ctx, id)
}

func callSiblingSince[T any](
	ctx context.Context, deviceID string, sinceUnixMs int64, call func(context.Context, device.ID, time.Time) (T, error),
) (T, error) {
	return callSibling(ctx, deviceID, func(ctx context.Context, id device.ID) (T, error) {
		return call(ctx, id, convertUnixMs(sinceUnixMs))
	})
}

func convertUnixMs(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

func parseDeviceID(text string) (id device.ID, err error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(id) {
		return id, NewArgumentError("device ID %q is not %d hexadecimal digits", text, hex.EncodedLen(len(id)))
	}
	return device.ID(key), nil
}

func parseChange(change *MembershipChange) (*korvelv1.MembershipChange, error) {
	message := &korvelv1.MembershipChange{}
	return message, decodeToken(change.Token, message)
}

func parseList[S, T any](items []S, parse func(S) (T, error)) (_ []T, err error) {
	results := make([]T, len(items))
	for index := 0; err == nil && index < len(items); index++ {
		results[index], err = parse(items[index])
	}
	return results, err
}

// encodeToken starts with the message's name, so that a token of another record is refused.
func encodeToken(message proto.Message) string {
	encoded, _ := proto.MarshalOptions{}.MarshalAppend([]byte(proto.MessageName(message)), message) // It was decoded before.
	return base64.StdEncoding.EncodeToString(encoded)
}

func decodeToken(token string, message proto.Message) error {
	name := proto.MessageName(message)
	decoded, err := base64.StdEncoding.DecodeString(token)
	encoded, hasName := bytes.CutPrefix(decoded, []byte(name))
	if err != nil || !hasName || proto.Unmarshal(encoded, message) != nil {
		return NewArgumentError("an argument is not a %s that a call has returned", name.Name())
	}
	return nil
}

var (
	// unacknowledgedEvents maps the token of an Event to its device.Event, which names its inbox entry in
	// unexported fields. It outlives each Device, because a phone may acknowledge an event after it has reopened the store.
	unacknowledgedEvents sync.Map
	lastEventIndex       atomic.Uint64
	// eventTokenPrefix keeps another process from taking a token for one of its own events.
	eventTokenPrefix = rand.Text()
)

func issueEventToken(event device.Event) string {
	event.Plaintext, event.Changes = nil, nil
	token := eventTokenPrefix + strconv.FormatUint(lastEventIndex.Add(1), 10)
	unacknowledgedEvents.Store(token, event)
	return token
}

func redeemEventTokens(events []*Event, acknowledge func(...device.Event) error) error {
	var sources []device.Event
	for index, event := range events {
		if !strings.HasPrefix(event.Token, eventTokenPrefix) {
			return NewArgumentError("events[%d] is not an event that this process or session has received", index)
		}
		if source, isFound := unacknowledgedEvents.Load(event.Token); isFound {
			sources = append(sources, source.(device.Event))
		}
	}
	if err := acknowledge(sources...); err != nil {
		return err
	}
	for _, event := range events {
		unacknowledgedEvents.Delete(event.Token)
	}
	return nil
}
