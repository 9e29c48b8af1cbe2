//go:build !linux

package rawsocket

import (
	"net"
	"time"
)

// WrapConn returns inner, because only Linux has a stable interface of raw system calls.
func WrapConn(inner net.Conn) net.Conn { return inner }

// SetUserTimeout does nothing, because only Linux has that option.
func SetUserTimeout(*net.TCPConn, time.Duration) error { return nil }
