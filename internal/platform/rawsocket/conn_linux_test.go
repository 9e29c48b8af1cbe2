package rawsocket

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

// The kernel applies the timeout to a closed receive window too, which needs no packet loss.
func TestUserTimeoutEndsAStalledWrite(t *testing.T) {
	client, server, err := connectPair()
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	defer server.Close()
	err = errors.Join(SetUserTimeout(server.(*net.TCPConn), 100*time.Millisecond), server.SetWriteDeadline(time.Now().Add(time.Minute)))
	for data := make([]byte, 1<<20); err == nil; {
		_, err = WrapConn(server).Write(data)
	}
	if !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("Write returned %v, expected ETIMEDOUT", err)
	}
}
