package peer

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"strings"
	"testing"

	"korvel.example/korvel/internal/peer/peertest"
)

func TestPeerOfAnotherReleaseIsLogged(t *testing.T) {
	logReader, logWriter := io.Pipe()
	listener := peertest.Listen(t)
	server := NewTransport(Config{NodeID: 2, TLS: newClusterTLS(), Logger: slog.New(slog.NewTextHandler(logWriter, nil))})
	server.StartAccepting(listener)
	defer server.Close()
	connection, err := tls.Dial("tcp", listener.Addr().String(), newClusterTLS())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if err := binary.Write(connection, binary.LittleEndian, uint32(2)); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(logReader).ReadString('\n')
	if !strings.Contains(line, "WARN") || !strings.Contains(line, "protocol version 2") {
		t.Fatalf("the log has %q, expected a warning that names protocol version 2", line)
	}
}
