package network

import (
	"bytes"
	"io"
	"net"
	"time"
)

// maxDelayedSegments bounds one direction of a connection to 16 MiB in flight, like a TCP window.
const maxDelayedSegments = 256

type delayedSegment struct {
	data        []byte
	arrivalTime time.Time
}

// delayedWriter writes segments in order. Their delays overlap, so they do not limit the throughput.
type delayedWriter struct {
	destination io.Writer
	// inFlight is nil until the first delay, so that a connection without jitter needs no further goroutine.
	inFlight chan delayedSegment
	// stopped is closed when deliverSegments has returned.
	stopped chan struct{}
}

// writeSegment does not retain data. It may return the failure of an earlier segment.
func (w *delayedWriter) writeSegment(data []byte, delay time.Duration) error {
	if w.inFlight == nil && delay == 0 {
		_, err := w.destination.Write(data)
		return err
	}
	if w.inFlight == nil {
		w.inFlight, w.stopped = make(chan delayedSegment, maxDelayedSegments), make(chan struct{})
		go w.deliverSegments()
	}
	select {
	case w.inFlight <- delayedSegment{bytes.Clone(data), time.Now().Add(delay)}:
		return nil
	case <-w.stopped:
		return net.ErrClosed
	}
}

func (w *delayedWriter) deliverSegments() {
	defer close(w.stopped)
	for segment := range w.inFlight {
		time.Sleep(time.Until(segment.arrivalTime))
		if _, err := w.destination.Write(segment.data); err != nil {
			return
		}
	}
}

// flushSegments follows the last writeSegment.
func (w *delayedWriter) flushSegments() {
	if w.inFlight != nil {
		close(w.inFlight)
		<-w.stopped
	}
}
