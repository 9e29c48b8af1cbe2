package transport

import (
	"errors"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A ping measures the queue behind each congestionProbeBytes of pushed records. Pushes that still
	// precede its response after maxPushQueueDelay arrive faster than the link carries them.
	congestionProbeBytes = 64 << 10
	maxPushQueueDelay    = 3 * time.Second
	// congestionDuration is how long new connections then ask for notifications instead of records.
	congestionDuration = 10 * time.Minute
)

var errPushCongestion = errors.New("pushed records delay the responses")

// congestionDetector finds a standing queue of pushes, behind which a refresh would wait for minutes
// for each response (P3). The node cannot see it, because it is mostly in socket buffers.
type congestionDetector struct {
	// pingReply is nil while no ping is outstanding.
	pingReply <-chan *korvelv1.Response
	pingTime  time.Duration
	// The byte counts restart with each ping.
	pushedBytes, responseBytes int
}

// observeFrame reports whether frame, whose responses are delivered, shows congestion at time now.
func (d *congestionDetector) observeFrame(frame *korvelv1.ServerFrame, now time.Duration, sendPing func() <-chan *korvelv1.Response) bool {
	for _, update := range frame.GroupUpdates {
		for _, record := range update.Records {
			d.pushedBytes += len(record.Body)
		}
	}
	select {
	case <-d.pingReply:
		d.pingReply = nil
	default:
	}
	if d.pingReply == nil {
		if d.pushedBytes >= congestionProbeBytes {
			*d = congestionDetector{pingReply: sendPing(), pingTime: now}
		}
		return false
	}
	return now-d.pingTime >= maxPushQueueDelay && d.pushedBytes > d.responseBytes
}

// countResponses must precede the delivery of responses, whose callers may modify them.
func (d *congestionDetector) countResponses(responses []*korvelv1.Response) {
	if d.pingReply != nil {
		for _, response := range responses {
			d.responseBytes += response.SizeVT()
		}
	}
}
