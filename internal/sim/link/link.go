// Package link emulates the latency and bandwidth of a device's network link.
package link

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// segmentSize is the unit of delivery: 0.66 ms at 50 Mbit/s.
	segmentSize = 4 << 10
	// maxQueueDelay is the backlog of the link beyond which writers block. It
	// exceeds the scheduling delay of a loaded machine, so the link never idles
	// because a relay goroutine woke late.
	maxQueueDelay = 20 * time.Millisecond
	// maxSegmentsInFlight bounds one direction of a connection to 16 MiB.
	maxSegmentsInFlight = 4 << 10
)

// Link delays the connections that are dialled through it. They share its rate
// in each direction. The rate applies to TCP payload; there is no packet loss
// and no congestion control.
type Link struct{ upstream, downstream direction }

type direction struct {
	delay          time.Duration
	bytesPerSecond float64

	mutex     sync.Mutex
	busyUntil time.Time
}

// New returns a link. An mbitPerSecond of zero means no rate limit.
func New(roundTrip time.Duration, mbitPerSecond float64) *Link {
	bytesPerSecond := mbitPerSecond * 1e6 / 8
	return &Link{
		upstream:   direction{delay: roundTrip / 2, bytesPerSecond: bytesPerSecond},
		downstream: direction{delay: roundTrip / 2, bytesPerSecond: bytesPerSecond},
	}
}

// DialContext is net.Dialer.DialContext through the link. It takes one round trip.
func (l *Link) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case <-time.After(l.upstream.delay + l.downstream.delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return l.wrapConnection(socket), nil
}

func (l *Link) wrapConnection(remote net.Conn) net.Conn {
	application, relay := net.Pipe()
	go l.upstream.relaySegments(remote, relay)
	go l.downstream.relaySegments(relay, remote)
	return application
}

// reserveTransmission returns the time at which byteCount more bytes have been transmitted.
func (d *direction) reserveTransmission(byteCount int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	if d.bytesPerSecond > 0 {
		d.busyUntil = d.busyUntil.Add(time.Duration(float64(byteCount) / d.bytesPerSecond * float64(time.Second)))
	}
	return d.busyUntil
}

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// relaySegments copies source to destination. When source ends, destination is
// closed after the last segment has arrived, which ends the opposite relay.
func (d *direction) relaySegments(destination, source net.Conn) {
	inFlight := make(chan segment, maxSegmentsInFlight)
	defer close(inFlight)
	go deliverSegments(destination, inFlight)
	buffer := make([]byte, segmentSize)
	for {
		count, err := source.Read(buffer)
		if count > 0 {
			transmitted := d.reserveTransmission(count)
			inFlight <- segment{bytes.Clone(buffer[:count]), transmitted.Add(d.delay)}
			time.Sleep(time.Until(transmitted) - maxQueueDelay)
		}
		if err != nil {
			return
		}
	}
}

func deliverSegments(destination net.Conn, inFlight <-chan segment) {
	var err error
	for next := range inFlight {
		if err == nil {
			time.Sleep(time.Until(next.arrivalTime))
			_, err = destination.Write(next.data)
		}
	}
	_ = destination.Close() // Nobody waits for the result.
}
