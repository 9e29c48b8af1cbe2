// Package logqueue decouples a node from the reader of its log, which may stall or exit.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// maxQueuedBytes bounds the lines that wait. As many can be in the write that is in progress.
const maxQueuedBytes = 4 << 20

// Queue is an io.Writer that never blocks or fails. It drops the lines that do not fit or that its output
// refuses, and logs their number when the output accepts lines again. It is a prometheus.Collector of that number.
type Queue struct {
	prometheus.Collector
	droppedLines prometheus.Counter
	output       io.Writer

	mutex  sync.Mutex
	queued []byte
	// unreportedCount is the number of dropped lines that the log does not mention yet.
	unreportedCount int
	// drained is closed when the goroutine that writes to output ends. It is nil if none runs.
	drained chan struct{}
}

// New returns a Queue that writes to output.
func New(output io.Writer) *Queue {
	droppedLines := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "korvel_log_dropped_lines_total", Help: "Log lines dropped because standard error was blocked or closed.",
	})
	return &Queue{Collector: droppedLines, droppedLines: droppedLines, output: output}
}

// Write queues or drops whole lines.
func (q *Queue) Write(lines []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued)+len(lines) > maxQueuedBytes {
		q.recordDropLocked(lines)
		return len(lines), nil
	}
	q.queued = append(q.queued, lines...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drainQueue()
	}
	return len(lines), nil
}

func (q *Queue) recordDropLocked(lines []byte) {
	lineCount := bytes.Count(lines, []byte("\n"))
	q.unreportedCount += lineCount
	q.droppedLines.Add(float64(lineCount))
}

func (q *Queue) drainQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.queued) > 0 {
		lines, droppedCount := q.queued, q.unreportedCount
		q.queued = nil
		q.mutex.Unlock()
		writtenBytes, err := q.output.Write(lines)
		if err == nil && droppedCount > 0 {
			slog.New(slog.NewJSONHandler(q.output, nil)).Warn("log lines were dropped", "line_count", droppedCount)
		}
		q.mutex.Lock()
		if err == nil {
			q.unreportedCount -= droppedCount
		} else {
			q.recordDropLocked(lines[writtenBytes:])
		}
	}
	close(q.drained)
	q.drained = nil
}

// Flush waits until the queue is empty, for at most timeout.
func (q *Queue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
