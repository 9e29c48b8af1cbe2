//go:build !linux

package rawsocket

import "net"

// WrapConn returns inner, because only Linux has a stable interface of raw system calls.
func WrapConn(inner net.Conn) net.Conn { return inner }
