package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/net/nettest"
)

func connectPair() (client, server net.Conn, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		server, err = listener.Accept()
	}
	return client, server, err
}

func TestConnSatisfiesTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		client, server, err := connectPair()
		return WrapConn(client), WrapConn(server), func() { _, _ = client.Close(), server.Close() }, err
	})
}

func TestWriteLargerThanTheSocketBufferThenReset(t *testing.T) {
	client, server, err := connectPair()
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	expected, actual, readErrors := make([]byte, 16<<20), make([]byte, 16<<20), make(chan error)
	rand.Read(expected)
	go func() {
		_, err := io.ReadFull(WrapConn(server), actual)
		readErrors <- errors.Join(err, server.(*net.TCPConn).SetLinger(0), server.Close())
	}()
	count, err := WrapConn(client).Write(expected)
	if err = errors.Join(err, <-readErrors); err != nil || count != len(expected) || !bytes.Equal(actual, expected) {
		t.Fatalf("wrote %d bytes with error %v, expected %d bytes to arrive unchanged", count, err, len(expected))
	}
	if _, err := WrapConn(client).Read(actual); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read after a reset returned %v, expected ECONNRESET", err)
	}
}
