package logqueue

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func countDroppedLines(t *testing.T, queue *Queue) int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(queue)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	return int(families[0].Metric[0].Counter.GetValue())
}

func TestStalledOutputDropsAndCountsLines(t *testing.T) {
	var output bytes.Buffer
	resumed := make(chan struct{})
	queue := New(writerFunc(func(data []byte) (int, error) {
		<-resumed
		return output.Write(data)
	}))
	const lineCount = 3 * maxQueuedBytes / 1024
	for index := range lineCount {
		fmt.Fprintf(queue, "%01023d\n", index)
	}
	queue.Flush(time.Millisecond)
	close(resumed)
	queue.Flush(time.Minute)
	droppedCount, previous, writtenCount, reportedCount := countDroppedLines(t, queue), "", 0, 0
	for line := range strings.Lines(output.String()) {
		if _, count, isReport := strings.Cut(line, `"line_count":`); isReport {
			var lineCount int
			_, _ = fmt.Sscan(strings.TrimRight(count, "}\n"), &lineCount)
			reportedCount += lineCount
		} else if len(line) != 1024 || line <= previous {
			t.Fatalf("line %d is truncated or out of order", writtenCount)
		} else {
			previous, writtenCount = line, writtenCount+1
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != lineCount || reportedCount != droppedCount {
		t.Errorf("of %d lines, %d were written, %d dropped and %d reported", lineCount, writtenCount, droppedCount, reportedCount)
	}
}

func TestFailedWriteIsReportedLater(t *testing.T) {
	var output bytes.Buffer
	isClosed := true
	queue := New(writerFunc(func(data []byte) (int, error) {
		if isClosed {
			return 0, syscall.EPIPE
		}
		return output.Write(data)
	}))
	fmt.Fprint(queue, "first\nsecond\n")
	queue.Flush(time.Minute)
	isClosed = false
	fmt.Fprintln(queue, "third")
	queue.Flush(time.Minute)
	if text := output.String(); !strings.HasPrefix(text, "third\n") || !strings.Contains(text, `"line_count":2}`) {
		t.Errorf("the output is %q, expected the third line and a report of 2", text)
	}
	if count := countDroppedLines(t, queue); count != 2 {
		t.Errorf("the metric is %d, expected 2", count)
	}
}
