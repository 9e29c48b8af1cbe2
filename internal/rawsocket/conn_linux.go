package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time of one system call, during which the runtime can neither
// preempt the goroutine nor stop the world.
const maxTransferBytes = 256 << 10

// WrapConn returns a connection that reads and writes the socket of inner with raw system calls.
// It returns inner itself unless that is a *net.TCPConn.
func WrapConn(inner net.Conn) net.Conn {
	if tcp, isTCP := inner.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &conn{inner, raw}
		}
	}
	return inner
}

type conn struct {
	net.Conn
	raw syscall.RawConn
}

// transfer is the state of one Read or Write.
type transfer struct {
	buffer []byte
	count  int
	errno  syscall.Errno
}

// callKernel transfers part of the remaining buffer, which must not be empty.
func (t *transfer) callKernel(number, descriptor uintptr) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		size := min(len(t.buffer)-t.count, maxTransferBytes)
		count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&t.buffer[t.count])), uintptr(size))
		if t.errno = errno; errno == 0 {
			t.count += int(count)
		}
	}
}

func (t *transfer) tryRead(descriptor uintptr) (isDone bool) {
	t.callKernel(syscall.SYS_READ, descriptor)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) tryWrite(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.errno == 0 && t.count < len(t.buffer); {
		t.callKernel(syscall.SYS_WRITE, descriptor)
	}
	return t.errno != syscall.EAGAIN
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t := transfer{buffer: buffer}
	err := c.raw.Read(t.tryRead)
	if err = c.buildError("read", err, t.errno); err == nil && t.count == 0 {
		err = io.EOF
	}
	return t.count, err
}

func (c *conn) Write(data []byte) (int, error) {
	t := transfer{buffer: data}
	err := c.raw.Write(t.tryWrite)
	return t.count, c.buildError("write", err, t.errno)
}

// buildError returns pollError, or else errno in the form of package net.
func (c *conn) buildError(operation string, pollError error, errno syscall.Errno) error {
	if pollError != nil || errno == 0 {
		return pollError
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}
