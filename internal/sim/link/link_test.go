package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

// The tests run on synctest's virtual clock, so their durations are exact, and
// they fail if a relay goroutine outlives its connection.

func exchangeWithEchoServer(t *testing.T, link *Link, byteCount int) {
	socket, server := net.Pipe()
	go func() { _, _ = io.Copy(server, server) }()
	connection := link.wrapConnection(socket)
	sent, received := make([]byte, byteCount), make([]byte, byteCount)
	rand.Read(sent)
	go func() { _, _ = connection.Write(sent) }()
	if _, err := io.ReadFull(connection, received); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("echo differs from the data sent; error %v", err)
	}
	if err := connection.Close(); err != nil {
		t.Error(err)
	}
}

func TestExchangeDuration(t *testing.T) {
	const roundTrip, tolerance = 50 * time.Millisecond, 2 * time.Millisecond
	for _, test := range []struct {
		mbitPerSecond              float64
		connectionCount, byteCount int
		expected                   time.Duration
	}{
		{50, 1, 1, roundTrip},
		{0, 1, 1 << 20, roundTrip},
		{50, 1, 1_250_000, roundTrip + 200*time.Millisecond},
		{50, 3, 1_250_000, roundTrip + 600*time.Millisecond},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			link, start := New(roundTrip, test.mbitPerSecond), time.Now()
			var clients sync.WaitGroup
			for range test.connectionCount {
				clients.Go(func() { exchangeWithEchoServer(t, link, test.byteCount) })
			}
			clients.Wait()
			if elapsed := time.Since(start); (elapsed - test.expected).Abs() > tolerance {
				t.Errorf("exchange took %v, expected %v in %+v", elapsed, test.expected, test)
			}
		})
	}
}
