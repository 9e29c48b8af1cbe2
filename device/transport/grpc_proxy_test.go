//go:build !js

package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A gRPC server with a blocked handler behaves like an HTTP/2 proxy in front of a paused node: it answers
// each message with WINDOW_UPDATE and PING frames.
func TestControlFramesOfGRPCProxyDoNotHideSilentNode(t *testing.T) {
	config := startFakeNode(t, fakeNode{handleSend: func(*korvelv1.SendRequest) korvelv1.Error_Code {
		<-t.Context().Done()
		return korvelv1.Error_INTERNAL
	}})
	causes := make(chan error, 1)
	config.OpenStream = func(ctx context.Context, raw net.Conn, address string, tlsConfig *tls.Config) (Stream, error) {
		context.AfterFunc(ctx, func() {
			select {
			case causes <- context.Cause(ctx):
			default:
			}
		})
		return OpenGRPCStream(ctx, raw, address, tlsConfig)
	}
	client := Dial(config)
	defer client.Close()
	go func() { _, _ = client.OpenSession("kofi", testKey, Handler{}).Call(t.Context(), sendRequest) }()
	select {
	case cause := <-causes:
		if !errors.Is(cause, errReadTimeout) {
			t.Errorf("the connection ended with %v, expected errReadTimeout", cause)
		}
	case <-time.After(2 * maxReadTimeout):
		t.Error("the connection to the silent node is still open")
	}
}
