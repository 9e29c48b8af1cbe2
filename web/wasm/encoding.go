//go:build js

package main

import (
	"encoding/hex"
	"fmt"
	"strings"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// object is one of the types in src/index.d.ts.
type object = map[string]any

type deviceID device.ID

func (id *deviceID) UnmarshalText(text []byte) error {
	key, err := hex.AppendDecode(nil, text)
	if err != nil || len(key) != len(id) {
		return fmt.Errorf("device ID %q is not %d hexadecimal digits", text, hex.EncodedLen(len(id)))
	}
	*id = deviceID(key)
	return nil
}

// encodeList never returns nil, which JSON would encode as null.
func encodeList[T, U any](values []T, encode func(T) U) []any {
	list := make([]any, len(values))
	for i, value := range values {
		list[i] = encode(value)
	}
	return list
}

func encodeEnum(value fmt.Stringer) string { return strings.ToLower(value.String()) }

// encodePosition encodes Sequence in decimal, because a JavaScript number has only 53 bits.
func encodePosition(position device.Position, err error) (object, error) {
	return object{"sequence": fmt.Sprint(position.Sequence), "epoch": fmt.Sprint(position.Epoch)}, err
}

func encodeEvent(event device.Event, receipt int) object {
	encoded := object{
		"receipt": receipt, "kind": event.Kind, "group": event.Group, "sender": event.Sender,
		"sequence": fmt.Sprint(event.Sequence), "lastSequence": fmt.Sprint(event.LastSequence),
		"epoch": fmt.Sprint(event.Epoch),
		"changes": encodeList(event.Changes, func(change device.MemberChange) object {
			return object{"user": change.User, "kind": change.Kind}
		}),
	}
	if !event.Time.IsZero() {
		encoded["unixMs"] = event.Time.UnixMilli()
	}
	return encoded
}

func encodeDevice(d *korvelv1.Device) object {
	return object{
		"id": hex.EncodeToString(d.Key), "name": d.Name, "state": encodeEnum(d.State), "connected": d.Connected,
		"createdUnixMs": d.CreatedUnixMs, "lastSeenUnixMs": d.LastSeenUnixMs,
	}
}

func encodeStatus(status *korvelv1.RevocationStatus) object {
	if status == nil {
		return nil
	}
	encoded := object{
		"acknowledged": status.Acknowledged, "sealed": status.Sealed, "done": status.Done,
		"refreshedCount": status.RefreshedCount, "evictedCount": status.EvictedCount,
		"pendingCount": status.PendingCount, "unsealedCount": status.UnsealedCount,
		"pending": encodeList(status.Pending, func(group *korvelv1.PendingGroup) object {
			return object{"group": hex.EncodeToString(group.GroupId), "reason": encodeEnum(group.Reason), "sealed": group.Sealed}
		}),
	}
	if status.MembershipChangeCount != nil {
		encoded["membershipChangeCount"] = *status.MembershipChangeCount
	}
	return encoded
}

func encodeMembershipChange(change *korvelv1.MembershipChange) object {
	return object{
		"group": hex.EncodeToString(change.GroupId), "user": change.User, "actor": change.Actor,
		"kind": encodeEnum(change.Kind), "state": encodeEnum(change.State), "unixMs": change.UnixMs,
	}
}

func encodeSentMessage(message *korvelv1.SentMessage) object {
	return object{
		"group": hex.EncodeToString(message.GroupId), "sequence": fmt.Sprint(message.Sequence),
		"epoch": fmt.Sprint(message.Epoch), "unixMs": message.UnixMs,
	}
}
