package gateway

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/gorilla/websocket"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestFramesAreSplitOnlyOnRequest(t *testing.T) {
	const partBytes = korvelv1.FramePartBytes
	frameSizes := []int{partBytes - 1, partBytes, 2*partBytes + 1}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, err := upgrader.Upgrade(writer, request, nil)
		if err != nil {
			return
		}
		defer connection.Close()
		for _, size := range frameSizes {
			if err := (&webSocketStream{connection: connection}).WriteFrame(make([]byte, size)); err != nil {
				t.Error(err)
			}
		}
	}))
	defer server.Close()
	for protocol, expected := range map[string][]int{
		"other":                      frameSizes,
		korvelv1.SplitFramesProtocol: {partBytes - 1, partBytes, 0, partBytes, partBytes, 1},
	} {
		dialer := websocket.Dialer{Subprotocols: []string{protocol}}
		connection, _, err := dialer.DialContext(t.Context(), "ws://"+server.Listener.Addr().String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		var sizes []int
		for _, message, err := connection.ReadMessage(); err == nil; _, message, err = connection.ReadMessage() {
			sizes = append(sizes, len(message))
		}
		connection.Close()
		if !slices.Equal(sizes, expected) {
			t.Errorf("with subprotocol %q the messages have sizes %v, expected %v", protocol, sizes, expected)
		}
	}
}
