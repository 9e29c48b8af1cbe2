package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall/js"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// browserSocket is the browser's WebSocket. It is a Stream, and also stands for the TCP connection,
// which a browser does not expose. Of net.Conn it implements only Close.
type browserSocket struct {
	net.Conn
	socket js.Value
	health *health
	// ctx ends when the socket closes.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// changed is signalled when the socket opens and after each message.
	changed chan struct{}

	mutex    sync.Mutex
	messages []js.Value
}

// dialByEnvironment opens the whole WebSocket. The browser chooses the proxy and verifies the node.
func dialByEnvironment(ctx context.Context, _, address string) (_ net.Conn, err error) {
	s := &browserSocket{changed: make(chan struct{}, 1)}
	if s.socket, err = constructWebSocket("wss://" + address + korvelv1.WebSocketPath); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.addListener()
	select {
	case <-s.changed:
		return s, nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	case <-ctx.Done():
		return nil, errors.Join(context.Cause(ctx), s.Close())
	}
}

// constructWebSocket returns the exception for an invalid url, which syscall/js raises as a panic.
func constructWebSocket(url string) (_ js.Value, err error) {
	defer func() {
		if exception := recover(); exception != nil {
			err = fmt.Errorf("opening %s: %v", url, exception)
		}
	}()
	return js.Global().Get("WebSocket").New(url, korvelv1.SplitFramesProtocol), nil
}

func (s *browserSocket) addListener() {
	var listener js.Func
	// A listener that blocks would stop the browser's event loop.
	listener = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		switch event := arguments[0]; event.Get("type").String() {
		case "close":
			s.cancel(fmt.Errorf("the WebSocket closed with code %d", event.Get("code").Int()))
			listener.Release()
			return nil
		case "message":
			s.mutex.Lock()
			s.messages = append(s.messages, event.Get("data"))
			s.mutex.Unlock()
		}
		sendSignal(s.changed)
		return nil
	})
	s.socket.Set("binaryType", "arraybuffer")
	for _, eventType := range []string{"open", "message", "close"} {
		s.socket.Call("addEventListener", eventType, listener)
	}
}

func openWebSocket(_ context.Context, raw net.Conn, _ string, _ *tls.Config) (Stream, error) {
	monitored := raw.(*monitoredSocket)
	s, isBrowserSocket := monitored.Conn.(*browserSocket)
	if !isBrowserSocket {
		return nil, errors.New("transport: Config.DialContext must be nil in a browser")
	}
	s.health = monitored.health
	return s, nil
}

// Close does not wait for the closing handshake, which a silent node never completes.
func (s *browserSocket) Close() error {
	s.cancel(net.ErrClosed)
	s.socket.Call("close")
	return nil
}

func (s *browserSocket) Send(frame *korvelv1.ClientFrame) error {
	encoded, err := frame.MarshalVT()
	if err := errors.Join(err, context.Cause(s.ctx)); err != nil {
		return err
	}
	array := js.Global().Get("Uint8Array").New(len(encoded))
	js.CopyBytesToJS(array, encoded)
	s.socket.Call("send", array)
	return nil
}

func (s *browserSocket) takeMessage() (message js.Value, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.messages) == 0 {
		return message, false
	}
	message, s.messages[0] = s.messages[0], js.Undefined()
	s.messages = s.messages[1:]
	return message, true
}

func (s *browserSocket) Recv() (*korvelv1.ServerFrame, error) {
	for encoded := []byte(nil); ; {
		if message, isFound := s.takeMessage(); isFound {
			s.health.recordRead()
			array := js.Global().Get("Uint8Array").New(message)
			part := make([]byte, array.Length())
			js.CopyBytesToGo(part, array)
			encoded = append(encoded, part...)
			if len(part) == korvelv1.FramePartBytes {
				continue
			}
			frame := &korvelv1.ServerFrame{}
			return frame, frame.UnmarshalVT(encoded)
		} else if err := context.Cause(s.ctx); err != nil {
			return nil, err
		}
		select {
		case <-s.changed:
		case <-s.ctx.Done():
		}
	}
}
