//go:build !linux

package gateway

import "net"

func isAbandoned(net.Conn) bool { return false }
