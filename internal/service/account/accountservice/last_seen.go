package accountservice

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxBufferedAuthentications bounds one sweep's command. A mass reconnection loses the other last-seen times.
const maxBufferedAuthentications = 2048

// authenticationBuffer holds the authentications since the last sweep.
type authenticationBuffer struct {
	mutex   sync.Mutex
	entries []*accountpb.Authentication
}

func (b *authenticationBuffer) addCaller(caller *servicepb.Caller, unixMs int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.entries) < maxBufferedAuthentications {
		b.entries = append(b.entries, &accountpb.Authentication{
			User: caller.User, DeviceKey: caller.DeviceKey, UnixMs: unixMs, HandlesDeposits: caller.HandlesDeposits,
			ClientVersion: caller.ClientVersion,
		})
	}
}

func (b *authenticationBuffer) takeEntries() (entries []*accountpb.Authentication) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entries, b.entries = b.entries, nil
	return entries
}

func (s *service) recordAuthentications(ctx context.Context) error {
	entries, err := readThrough(s.replica.ViewSnapshot, func(reader shard.Reader) ([]*accountpb.Authentication, error) {
		return slices.DeleteFunc(s.authentications.takeEntries(), func(entry *accountpb.Authentication) bool {
			return !account.AdvancesLastSeen(reader, entry)
		}), nil
	})
	if len(entries) > 0 {
		body := &accountpb.Command_RecordAuthentications{RecordAuthentications: &accountpb.Authentications{Entries: entries}}
		_, err = s.proposeCommand(ctx, &accountpb.Command{Body: body})
	}
	return err
}

// addPresence completes the devices of summary with what the gateways know.
func (s *service) addPresence(ctx context.Context, summary *korvelv1.AccountSummary) {
	connectedKeys, _ := s.config.GetPresence(ctx, s.replica.ShardID(), summary.User)
	for _, device := range summary.Devices {
		device.LastSeenUnixMs = max(device.LastSeenUnixMs, device.CreatedUnixMs)
		device.Connected = slices.ContainsFunc(connectedKeys, func(key []byte) bool { return bytes.Equal(key, device.Key) })
	}
}
