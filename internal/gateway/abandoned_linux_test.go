package gateway

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestClosureBehindUnreadDataIsDetected(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(client, "ClientHello")
	accepted, err := listener.Accept()
	if err != nil || isAbandoned(accepted) {
		t.Fatalf("Accept returned the error %v or an abandoned connection, expected an open one", err)
	}
	defer accepted.Close()
	_ = client.Close()
	for deadline := time.Now().Add(time.Minute); !isAbandoned(accepted); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the closed connection is not reported as abandoned")
		}
	}
}
