package gateway

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isAbandoned reports whether the client has closed connection, even behind unread data.
func isAbandoned(connection net.Conn) (isClosed bool) {
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
	}
	return isClosed
}
