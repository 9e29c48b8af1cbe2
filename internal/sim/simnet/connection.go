package simnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// connection is one end of a TCP connection.
type connection struct {
	process                     *Process
	input, output               *stream
	local, remote               socketAddress
	readDeadline, writeDeadline time.Time
}

func (p *Process) addConnection(input, output *stream, local, remote socketAddress) *connection {
	c := &connection{process: p, input: input, output: output, local: local, remote: remote}
	p.connections[c] = struct{}{}
	return c
}

func hasPassed(deadline, now time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }

func (c *connection) Read(buffer []byte) (int, error) {
	s := c.input
	s.readable.L.Lock()
	defer s.readable.L.Unlock()
	for ; ; s.readable.Wait() {
		switch now := time.Now(); {
		case s.isReaderClosed:
			return 0, net.ErrClosed
		case hasPassed(c.readDeadline, now):
			return 0, os.ErrDeadlineExceeded
		case c.process.isPaused:
			c.process.host.network.suspended[s] = struct{}{}
		case len(s.segments) == 1 && s.hasEnded(now):
			return 0, io.EOF
		case len(s.segments) > 0:
			if count := s.readSegments(buffer, now); count > 0 || len(buffer) == 0 {
				return count, nil
			}
			s.readable.scheduleWake(s.segments[0].arrivalTime)
		}
		s.readable.scheduleWake(c.readDeadline)
	}
}

func (c *connection) Write(data []byte) (total int, _ error) {
	s := c.output
	s.writable.L.Lock()
	defer s.writable.L.Unlock()
	for total < len(data) {
		switch now := time.Now(); {
		case s.isWriterClosed:
			return total, net.ErrClosed
		case hasPassed(c.writeDeadline, now):
			return total, os.ErrDeadlineExceeded
		case c.input.hasEnded(now):
			return total, syscall.EPIPE
		case len(s.unsent) == sendBufferBytes:
			s.writable.scheduleWake(c.writeDeadline)
			s.writable.Wait()
		default:
			count := min(len(data)-total, sendBufferBytes-len(s.unsent))
			s.unsent, total = append(s.unsent, data[total:total+count]...), total+count
			s.transmitSegments()
		}
	}
	return total, nil
}

func (c *connection) Close() error { return c.changeState(c.closeLocked) }

func (c *connection) closeLocked() {
	delete(c.process.connections, c)
	c.input.isReaderClosed, c.output.isWriterClosed = true, true
	c.output.transmitSegments()
	c.wakeCallers()
}

func (c *connection) wakeCallers() {
	c.input.readable.Broadcast()
	c.output.writable.Broadcast()
}

func (c *connection) changeState(change func()) error {
	c.input.readable.L.Lock()
	defer c.input.readable.L.Unlock()
	change()
	c.wakeCallers()
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.changeState(func() { c.readDeadline = deadline })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.changeState(func() { c.writeDeadline = deadline })
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) LocalAddr() net.Addr  { return c.local }
func (c *connection) RemoteAddr() net.Addr { return c.remote }
