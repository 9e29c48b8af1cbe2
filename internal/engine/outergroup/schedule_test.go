package outergroup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestCommitBeforeMissingRecordsHasThePriorityOfMessages(t *testing.T) {
	for head, expected := range map[uint64]cpulimit.Priority{1: cpulimit.PriorityHandshakes, 2: cpulimit.PriorityMessages} {
		limiter := cpulimit.New(0)
		deps := Dependencies{Session: connectSession(t), Replicas: &replica.Pool{}, Limiter: limiter}
		g := NewPool(Config{DisableRefresh: true}, deps).NewGroup(api.GroupID{})
		var progress groupstate.Progress
		progress.Join(0, 0, 0)
		g.HandleEvent(groupstate.ProgressStored{Progress: progress})

		g.Enqueue(head, &korvelv1.Record{Sequence: 1, Kind: korvelv1.Record_COMMIT})
		g.Schedule()
		if limiter.CountJobsAt(expected) != 1 {
			t.Errorf("with head %d, no job was queued at priority %d", head, expected)
		}
	}
}

// connectSession returns a session that is online, but reaches no node.
func connectSession(t *testing.T) *session.Session {
	client := transport.Dial(transport.Config{
		Addresses:   []string{"node"},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no network") },
	})
	t.Cleanup(client.Close)
	config := session.Config{Client: client, Logger: slog.New(slog.DiscardHandler)}
	connected := session.New(config, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil, idleHandler{})
	connected.Connect()
	t.Cleanup(func() { connected.Close() })
	return connected
}

// idleHandler has the methods that a session calls without an authentication.
type idleHandler struct{ session.Handler }

func (idleHandler) HandleConnect()                       {}
func (idleHandler) HandleDisconnect()                    {}
func (idleHandler) HandleResumption(*session.Connection) {}
func (idleHandler) HasPendingRevocation() bool           { return false }
func (idleHandler) HasUnprocessedPush() bool             { return false }
