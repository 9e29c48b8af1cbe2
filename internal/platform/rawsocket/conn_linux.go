package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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

// SetUserTimeout makes the kernel close tcp once sent data has been unacknowledged for timeout.
func SetUserTimeout(tcp *net.TCPConn, timeout time.Duration) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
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
	// readFunc and writeFunc are the method values of tryRead and tryWrite, which each call would otherwise allocate.
	readFunc, writeFunc func(descriptor uintptr) bool
}

var transferPool = sync.Pool{New: func() any {
	t := &transfer{}
	t.readFunc, t.writeFunc = t.tryRead, t.tryWrite
	return t
}}

func startTransfer(buffer []byte) *transfer {
	t := transferPool.Get().(*transfer)
	t.buffer, t.count, t.errno = buffer, 0, 0
	return t
}

func (t *transfer) release() {
	t.buffer = nil
	transferPool.Put(t)
}

// callKernel transfers part of the remaining buffer, which must not be empty. Unlike read and write, the
// socket calls skip the file layer and its cache misses.
func (t *transfer) callKernel(number, descriptor, flags uintptr) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		size := min(len(t.buffer)-t.count, maxTransferBytes)
		count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&t.buffer[t.count])), uintptr(size), flags, 0, 0)
		if t.errno = errno; errno == 0 {
			t.count += int(count)
		}
	}
}

func (t *transfer) tryRead(descriptor uintptr) (isDone bool) {
	t.callKernel(unix.SYS_RECVFROM, descriptor, 0)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) tryWrite(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.errno == 0 && t.count < len(t.buffer); {
		t.callKernel(unix.SYS_SENDTO, descriptor, unix.MSG_NOSIGNAL)
	}
	return t.errno != syscall.EAGAIN
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t := startTransfer(buffer)
	defer t.release()
	err := c.raw.Read(t.readFunc)
	if err = c.buildError("read", err, t.errno); err == nil && t.count == 0 {
		err = io.EOF
	}
	return t.count, err
}

func (c *conn) Write(data []byte) (int, error) {
	t := startTransfer(data)
	defer t.release()
	err := c.raw.Write(t.writeFunc)
	return t.count, c.buildError("write", err, t.errno)
}

// buildError returns pollError, or else errno in the form of package net.
func (c *conn) buildError(operation string, pollError error, errno syscall.Errno) error {
	if pollError != nil || errno == 0 {
		return pollError
	}
	return &net.OpError{
		Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(),
		Err: os.NewSyscallError(operation, errno),
	}
}
