package peer

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/peer/peertest"
)

func TestPeerOfAnotherReleaseIsLogged(t *testing.T) { expectVersionRefusal(t, 2) }

// Version 3 decodes a Raft message's verification epoch as a rejection.
func TestPeerOfAnEarlierProtocolVersionIsRefused(t *testing.T) { expectVersionRefusal(t, 3) }

func expectVersionRefusal(t *testing.T, version uint32) {
	logReader, logWriter := io.Pipe()
	defer time.AfterFunc(time.Minute, func() { _ = logWriter.Close() }).Stop()
	listener := peertest.Listen(t)
	server := NewTransport(Config{NodeID: 2, TLS: newClusterTLS(), Logger: slog.New(slog.NewTextHandler(logWriter, nil))})
	server.StartAccepting(listener)
	defer server.Close()
	connection, err := tls.Dial("tcp", listener.Addr().String(), newClusterTLS())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if err := binary.Write(connection, binary.LittleEndian, version); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(logReader).ReadString('\n')
	if !strings.Contains(line, "WARN") || !strings.Contains(line, fmt.Sprint("protocol version ", version)) {
		t.Fatalf("the log has %q, expected a warning that names protocol version %d", line, version)
	}
}
