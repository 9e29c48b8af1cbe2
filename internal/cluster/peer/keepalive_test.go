package peer

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/sim/simnet"
	"korvel.example/korvel/internal/test/bubble"
)

// newFullLink returns a Link that grants nothing for duration.
func newFullLink(duration time.Duration) (link *traffic.Link) {
	endTime := time.Now().Add(duration)
	link = traffic.NewLink(traffic.KindNodeLink, func(probe traffic.Probe) {
		time.AfterFunc(time.Until(endTime), func() { link.DiscardProbe(probe) })
	})
	link.RequestWrite(traffic.QueuePush, int(link.GetStatistics().WindowBytes), nil)
	return link
}

func TestCallOutlastsItsWaitsForBothLinks(t *testing.T) {
	for _, payloadBytes := range []int{1, 100 << 10} {
		bubble.RunTest(t, func(t *testing.T) {
			const waitDuration = 5 * timeoutTicks * monitorInterval
			process := simnet.NewNetwork(1).AddHost(simnet.HostConfig{}).StartProcess()
			listener, err := process.Listen("10.0.0.2:1")
			if err != nil {
				t.Fatal(err)
			}
			startTransport := func(id NodeID, link *traffic.Link) *Transport {
				transport := NewTransport(Config{
					NodeID: id, TLS: newClusterTLS(), Logger: slog.New(slog.DiscardHandler),
					Environment:   &env.Environment{Network: process, Processor: env.System.Processor},
					ListAddresses: func(NodeID, string) []string { return []string{listener.Addr().String()} },
				})
				transport.link = link
				t.Cleanup(transport.Close)
				return transport
			}
			p := testPair{client: startTransport(1, newFullLink(waitDuration)), server: startTransport(2, newFullLink(2*waitDuration))}
			p.server.RegisterHandler(methodEcho, func(_ NodeID, message Message, reply ReplyFunc) { reply(message.Payload, nil) })
			p.server.StartAccepting(listener)

			payload := bytes.Repeat([]byte{7}, payloadBytes)
			start := time.Now()
			result := <-p.startCall(2, LaneBulk, Message{Method: methodEcho, Payload: payload})
			if result.err != nil || !bytes.Equal(result.payload, payload) {
				t.Errorf("the call returned %d of %d bytes and the error %v", len(result.payload), payloadBytes, result.err)
			} else if elapsed := time.Since(start); payloadBytes > 1 && elapsed < 2*waitDuration {
				t.Errorf("%d bytes passed the full links in %v, expected at least %v", payloadBytes, elapsed, 2*waitDuration)
			}
		})
	}
}
