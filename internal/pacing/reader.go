package pacing

import (
	"io"
	"time"
)

// busyReadCount is the number of reads in quick succession that makes a
// connection busy. It exceeds the reads of a handshake or of one device's call.
const busyReadCount = 16

// Reader is the state with which one connection paces its reads. A connection
// that has input in every period is read at StageRead only, so one system call
// returns several frames. Its requests would wait for StageForward anyway.
type Reader struct {
	lastReadTime int64
	readCount    uint8
	isDrained    bool
}

// ReadPaced reads from source, after a delay if the connection is busy.
func (r *Reader) ReadPaced(pacer *Pacer, source io.Reader, buffer []byte) (int, error) {
	if r.isDrained && r.readCount == busyReadCount {
		time.Sleep(pacer.GetDelay(StageRead))
	}
	count, err := source.Read(buffer)
	now := time.Now().UnixNano()
	if r.isDrained = count < len(buffer); time.Duration(now-r.lastReadTime) >= 3*pacer.GetPeriod() {
		r.readCount = 0
	} else if r.isDrained {
		r.readCount = min(r.readCount+1, busyReadCount)
	}
	r.lastReadTime = now
	return count, err
}
