package gateway

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/platform/prefetch"
)

func TestBlockedWritesDelayNoOtherConnection(t *testing.T) {
	const clientCount = 3 * prefetchedWrites
	model, id := newBackend(t), buildGroupID(0)
	g := model.startGateway(t, Config{MaxPushDelay: 150 * time.Millisecond})
	var readers []*testSession
	for index := range clientCount {
		model.appendRecord(id, nil, []string{fmt.Sprint(index)}, nil)
	}
	for index := range clientCount {
		client := connectClient(t, g)
		if s := client.openSession(fmt.Sprint(index), id); index%2 == 1 {
			readers = append(readers, s)
		} else {
			client.pauseReading()
		}
	}
	sequence := model.appendRecord(id, []byte("message"), nil, nil)
	for _, s := range readers {
		waitUntil(t, "the record arrives", func() bool { return s.getPushes().head == sequence })
	}
}

// A library that renames a field makes writes slower, which no other test would show.
func TestWritePathIsComplete(t *testing.T) {
	g := newBackend(t).startGateway(t, Config{})
	connectNetworkClient(t, startServer(t, g, "websocket"))
	c := g.listConnections()[0]
	c.outbox.mutex.Lock() // This orders the reads before the socket's Close.
	defer c.outbox.mutex.Unlock()
	if !c.stream.(*webSocketStream).addWritePath(new(prefetch.Set)) {
		t.Error("addWritePath names a field that no longer exists")
	}
}
