package network

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectThroughProxy returns the sockets of link.From and link.To.
func connectThroughProxy(t *testing.T, e *Emulator, link Link) (from, to net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	var address string
	requireSuccess(t, e.StartProxy(Proxy{link, listener.Addr().String()}, &address))
	from, err = net.Dial("tcp", address)
	requireSuccess(t, err)
	to, err = listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { _, _ = from.Close(), to.Close() })
	return from, to
}

func TestConnectionsShareTheBandwidthOfAnEndpoint(t *testing.T) {
	const bytesPerSecond, bytesPerConnection = 2 << 20, 256 << 10
	for name, links := range map[string][]Link{"egress": {{1, 2}, {1, 3}}, "ingress": {{Clients, 1}, {2, 1}}} {
		t.Run(name, func(t *testing.T) {
			e := NewEmulator(t.Context())
			requireSuccess(t, e.SetBandwidth(Bandwidth{1, bytesPerSecond}, nil))
			var transfers errgroup.Group
			start := time.Now()
			for _, link := range links {
				from, to := connectThroughProxy(t, e, link)
				transfers.Go(func() error { _, err := from.Write(make([]byte, bytesPerConnection)); return err })
				transfers.Go(func() error { _, err := io.CopyN(io.Discard, to, bytesPerConnection); return err })
			}
			requireSuccess(t, transfers.Wait())
			minimum := (2*bytesPerConnection - maxSegmentBytes) * time.Second / bytesPerSecond
			if elapsed := time.Since(start); elapsed < minimum {
				t.Errorf("both transfers took %v, expected at least %v", elapsed, minimum)
			}
		})
	}
}

func TestBlockedLinkDeliversAfterUnblocking(t *testing.T) {
	e, link := NewEmulator(t.Context()), Link{Clients, 1}
	client, server := connectThroughProxy(t, e, link)
	requireSuccess(t, e.SetBlocking(Blocking{[]Link{link.Reverse()}, true}, nil))
	for _, socket := range []net.Conn{client, server} {
		_, err := socket.Write([]byte("abc"))
		requireSuccess(t, err)
	}
	buffer := make([]byte, 3)
	_, err := io.ReadFull(server, buffer)
	requireSuccess(t, err)
	requireSuccess(t, client.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := client.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("reading a blocked link returned %v, expected a timeout", err)
	}
	requireSuccess(t, client.SetReadDeadline(time.Time{}))
	requireSuccess(t, e.SetBlocking(Blocking{[]Link{link.Reverse()}, false}, nil))
	_, err = io.ReadFull(client, buffer)
	requireSuccess(t, err)
	var sentBytes int64
	requireSuccess(t, e.CountSentBytes(1, &sentBytes))
	if sentBytes != 3 {
		t.Errorf("endpoint 1 sent %d bytes, expected 3", sentBytes)
	}
}
