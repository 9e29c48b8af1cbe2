package gateway

import (
	"net/http"
	"sync"

	"github.com/gorilla/websocket"

	"korvel.example/korvel/internal/platform/prefetch"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var upgrader = websocket.Upgrader{
	HandshakeTimeout: handshakeTimeout,
	ReadBufferSize:   128, // crypto/tls already buffers
	WriteBufferSize:  16 << 10,
	WriteBufferPool:  &sync.Pool{},
	Subprotocols:     []string{korvelv1.SplitFramesProtocol},
	// A session is authenticated by a signature, never by a cookie, so any origin may connect.
	CheckOrigin: func(*http.Request) bool { return true },
}

func (g *Gateway) serveWebSocket(writer http.ResponseWriter, request *http.Request) {
	connection, err := upgrader.Upgrade(writer, request, nil)
	if err != nil {
		return // Upgrade has responded
	}
	connection.SetReadLimit(korvelv1.MaxFrameBytes)
	// Returning from the handler frees the HTTP server's buffers and stack.
	g.AcceptStream(&webSocketStream{connection: connection})
}

// webSocketStream carries one frame in each binary message.
type webSocketStream struct {
	connection   *websocket.Conn
	chargedBytes int
}

func (s *webSocketStream) ReadFrame() ([]byte, error) {
	return s.connection.NetConn().(*socket).readFrame(&s.chargedBytes, func() ([]byte, error) {
		_, frame, err := s.connection.ReadMessage()
		return frame, err
	})
}

func (s *webSocketStream) WriteFrame(frame []byte) error {
	for len(frame) >= korvelv1.FramePartBytes && s.connection.Subprotocol() == korvelv1.SplitFramesProtocol {
		if err := s.connection.WriteMessage(websocket.BinaryMessage, frame[:korvelv1.FramePartBytes]); err != nil {
			return err
		}
		frame = frame[korvelv1.FramePartBytes:]
	}
	return s.connection.WriteMessage(websocket.BinaryMessage, frame)
}

// addWritePath adds the objects that WriteFrame reads, and reports whether the libraries still have those fields.
func (s *webSocketStream) addWritePath(set *prefetch.Set) (isComplete bool) {
	return set.AddPath(s, "connection", "mu") &&
		set.AddPath(s, "connection", "conn", "tls", "out", "cipher", "aead") &&
		set.AddPath(s.connection.NetConn(), "tls", "conn", "Conn", "raw", "fd", "pfd", "pd", "runtimeCtx")
}

func (s *webSocketStream) Abort(error) { _ = s.connection.Close() }
