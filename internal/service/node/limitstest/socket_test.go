//go:build linux && !race

package limitstest

import (
	"bytes"
	"crypto/ed25519"
	"errors"

	"github.com/gorilla/websocket"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// socket is a WebSocket connection that reads only when asked to.
type socket struct {
	*websocket.Conn
	challenge []byte
	// endedSessions holds the IDs of the sessions whose end has been read.
	endedSessions []uint32
}

func (l *limitTest) dialSocket() (*socket, error) {
	dialer := websocket.Dialer{TLSClientConfig: l.Cluster.ClientTLSConfig(), WriteBufferSize: 16 << 10}
	connection, _, err := dialer.DialContext(l.ctx, "wss://"+l.node.ClientAddress+korvelv1.WebSocketPath, nil)
	if err != nil {
		return nil, err
	}
	l.Cleanup(func() { _ = connection.Close() })
	deadline, _ := l.ctx.Deadline()
	s := &socket{Conn: connection}
	deadlineErr := connection.SetReadDeadline(deadline)
	frame, err := s.readFrame()
	s.challenge = frame.GetHello().GetChallenge()
	return s, errors.Join(deadlineErr, err)
}

// dialSessions returns count sockets, on each of which session 0 of heavyUser is open.
func (l *limitTest) dialSessions(count int) (sockets []*socket) {
	for index := range count {
		sockets = append(sockets, requireValue(l.dialSocket()))
		l.requireNoError(sockets[index].openSession(0, heavyUser, l.key))
	}
	return sockets
}

func (s *socket) readFrame() (*korvelv1.ServerFrame, error) {
	frame := &korvelv1.ServerFrame{}
	_, encoded, err := s.ReadMessage()
	err = errors.Join(err, frame.UnmarshalVT(encoded))
	for _, end := range frame.SessionEnds {
		s.endedSessions = append(s.endedSessions, end.SessionId)
	}
	return frame, err
}

// writeRepeated ignores errors, because the node may close the connection.
func (s *socket) writeRepeated(request *korvelv1.Request, count int) {
	encoded := requireValue((&korvelv1.ClientFrame{Requests: []*korvelv1.Request{request}}).MarshalVT())
	_ = s.WriteMessage(websocket.BinaryMessage, bytes.Repeat(encoded, count))
}

// callOnce sends requests together, and returns the first refusal or the failure of the connection.
func (s *socket) callOnce(requests ...*korvelv1.Request) (refusal error) {
	_ = s.WriteMessage(websocket.BinaryMessage, requireValue((&korvelv1.ClientFrame{Requests: requests}).MarshalVT()))
	for pendingCount := len(requests); pendingCount > 0; {
		frame, err := s.readFrame()
		if err != nil {
			return err
		}
		for _, response := range frame.Responses {
			if pendingCount--; refusal == nil && response.GetError() != nil {
				refusal = response.GetError()
			}
		}
	}
	return refusal
}

func (s *socket) buildAuthentication(id int, user string, key ed25519.PrivateKey) *korvelv1.Request {
	signature := ed25519.Sign(key, korvelv1.BuildAuthenticationMessage(s.challenge, user))
	authenticate := &korvelv1.AuthenticateRequest{
		User: user, DeviceKey: key[ed25519.SeedSize:], Signature: signature, ClientVersion: korvelv1.ClientVersion3,
	}
	return &korvelv1.Request{SessionId: uint32(id), Body: &korvelv1.Request_Authenticate{Authenticate: authenticate}}
}

func (s *socket) openSession(id int, user string, key ed25519.PrivateKey) error {
	return s.callOnce(s.buildAuthentication(id, user, key))
}

// callInBatches sends count requests, 100 at a time, until one is refused.
func (s *socket) callInBatches(count int, buildRequest func(index int) *korvelv1.Request) (err error) {
	var batch []*korvelv1.Request
	for index := 0; index < count && err == nil; index++ {
		if batch = append(batch, buildRequest(index)); len(batch) == 100 || index == count-1 {
			err, batch = s.callOnce(batch...), nil
		}
	}
	return err
}
