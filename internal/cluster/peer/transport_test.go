package peer

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/test/tier"
)

const (
	methodEcho Method = iota
	methodCustom
)

// testPair is node 1 dialling node 2 through a proxy.
type testPair struct {
	client, server *Transport
	proxy          *peertest.Proxy
}

func startPair(t *testing.T, clientTLS *tls.Config) testPair {
	listener, logger := peertest.Listen(t), slog.New(slog.DiscardHandler)
	p := testPair{proxy: peertest.NewProxy(t, listener.Addr().String)}
	p.client = NewTransport(Config{NodeID: 1, TLS: clientTLS, Logger: logger, ListAddresses: func(NodeID, string) []string { return []string{p.proxy.Address} }})
	useAnnounced := func(_ NodeID, announced string) []string { return []string{announced} }
	p.server = NewTransport(Config{NodeID: 2, TLS: newClusterTLS(), Logger: logger, ListAddresses: useAnnounced})
	p.server.RegisterHandler(methodEcho, func(_ NodeID, message Message, reply ReplyFunc) { reply(message.Payload, nil) })
	p.server.StartAccepting(listener)
	t.Cleanup(p.client.Close)
	t.Cleanup(p.server.Close)
	return p
}

func newClusterTLS() *tls.Config { return peertest.NewTLSConfig("cluster") }

type outcome struct {
	payload []byte
	err     error
}

func (p testPair) startCall(node NodeID, lane Lane, message Message) <-chan outcome {
	done := make(chan outcome, 1)
	p.client.Call(node, lane, message, func(payload []byte, err error) { done <- outcome{payload, err} })
	return done
}

func TestCallsMatchRepliesAndMessagesKeepOrder(t *testing.T) {
	p, tags := startPair(t, newClusterTLS()), make(chan uint64, 100)
	p.server.RegisterHandler(methodCustom, func(_ NodeID, message Message, reply ReplyFunc) {
		tags <- message.Tag
		reply(nil, &RemoteError{Code: 7, Data: []byte("refused")})
	})
	calls := map[<-chan outcome][]byte{}
	for index := range 22 {
		payload := bytes.Repeat([]byte{byte(index)}, 1<<index-1)
		calls[p.startCall(2, LaneRequest, Message{Payload: payload})] = payload
		if err := p.client.Send(2, LaneRequest, Message{Method: methodCustom, Tag: uint64(index)}); err != nil {
			t.Fatal(err)
		}
	}
	var expectedTag uint64
	for done, expected := range calls {
		if result, tag := <-done, <-tags; result.err != nil || !bytes.Equal(result.payload, expected) || tag != expectedTag {
			t.Fatalf("got %d bytes, error %v and tag %d, expected %d bytes and tag %d",
				len(result.payload), result.err, tag, len(expected), expectedTag)
		}
		expectedTag++
	}
	result := <-p.startCall(2, LaneRequest, Message{Method: methodCustom})
	if remote, isRemote := errors.AsType[*RemoteError](result.err); !isRemote || remote.Code != 7 || remote.Error() != "refused" {
		t.Errorf("error is %v, expected the handler's RemoteError", result.err)
	}
}

func TestHandshakeRefusals(t *testing.T) {
	anonymous, foreign := newClusterTLS(), newClusterTLS()
	anonymous.Certificates, foreign.Certificates = nil, peertest.NewTLSConfig("other").Certificates
	otherCluster := startPair(t, newClusterTLS())
	otherCluster.client.SetClusterID(1)
	otherCluster.server.SetClusterID(2)
	for _, test := range []struct {
		pair     testPair
		node     NodeID
		expected string
	}{
		{startPair(t, anonymous), 2, "handshake"},
		{startPair(t, foreign), 2, "handshake"},
		{startPair(t, newClusterTLS()), 3, "belongs to node 2"},
		{otherCluster, 2, "belongs to cluster 2"},
	} {
		if err := (<-test.pair.startCall(test.node, LaneRequest, Message{})).err; !errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected ErrNotSent with %q", err, test.expected)
		}
	}
}

func TestFullLaneIsBoundedAndDelaysNoOtherLane(t *testing.T) {
	p := startPair(t, newClusterTLS())
	p.server.RegisterHandler(methodCustom, func(NodeID, Message, ReplyFunc) { <-t.Context().Done() })
	message := Message{Method: methodCustom, Payload: make([]byte, 8<<20)}
	for sentBytes := 0; !errors.Is(p.client.Send(2, LaneBulk, message), ErrQueueFull); sentBytes += len(message.Payload) {
		if sentBytes > 16*maxQueuedBytes {
			t.Fatalf("the queue accepted %d bytes", sentBytes)
		}
	}
	if err := (<-p.startCall(2, LaneControl, Message{})).err; err != nil {
		t.Error(err)
	}
}

func TestSilentPeerFailsCallsButSlowHandlerDoesNot(t *testing.T) {
	tier.SkipIfShort(t)
	p := startPair(t, newClusterTLS())
	p.server.RegisterHandler(methodCustom, func(_ NodeID, _ Message, reply ReplyFunc) {
		time.AfterFunc((timeoutTicks+6)*monitorInterval, func() { reply(nil, nil) })
	})
	if err := (<-p.startCall(2, LaneRequest, Message{Method: methodCustom})).err; err != nil {
		t.Fatal(err)
	}
	p.proxy.IsBlocked.Store(true)
	if err := (<-p.startCall(2, LaneRequest, Message{})).err; !errors.Is(err, ErrReplyLost) {
		t.Fatalf("error is %v, expected ErrReplyLost", err)
	}
	p.proxy.IsBlocked.Store(false)
	if err := (<-p.startCall(2, LaneRequest, Message{})).err; err != nil {
		t.Errorf("the call after the partition failed: %v", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(frame{Message{Method: 1, Tag: 2, Payload: []byte("payload")}, frameMessage, 3}))
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readFrame(bufio.NewReader(bytes.NewReader(data))); err == nil && !bytes.HasPrefix(data, encodeFrame(decoded)) {
			t.Errorf("frame %+v does not encode to its input", decoded)
		}
	})
}

func encodeFrame(f frame) []byte { return append(appendFrameHeader(nil, f), f.Payload...) }

func TestSendQueueKeepsBytesAcrossChunks(t *testing.T) {
	var queue sendQueue
	for _, size := range []int{0, chunkBytes - frameHeaderBytes - 1, chunkBytes - frameHeaderBytes, 3 * chunkBytes} {
		f := frame{Message: Message{Payload: bytes.Repeat([]byte{1, 2, 3}, chunkBytes)[:size]}}
		queue.appendFrame(f)
		queue.appendFrame(f)
		var written []byte
		_ = queue.drainChunks(func(chunk []byte) error {
			written = append(written, chunk...)
			return nil
		})
		if !bytes.Equal(written, bytes.Repeat(encodeFrame(f), 2)) {
			t.Errorf("two frames with %d payload bytes were changed", size)
		}
	}
}
