//go:build faulttest

package connectors

import (
	"net"
	"sync/atomic"
	"testing"
)

// tcpProxy forwards each connection to the next of its backends that accepts it.
type tcpProxy struct {
	address  string
	backends atomic.Pointer[[]string]
	// isDropping discards all bytes and keeps the connections open, as a network partition does.
	isDropping atomic.Bool
}

func startTCPProxy(t *testing.T, backends ...string) *tcpProxy {
	listener := listenLocally(t)
	p := &tcpProxy{address: listener.Addr().String()}
	p.backends.Store(&backends)
	var connectionCount atomic.Int32
	go acceptConnections(listener, func(client net.Conn) {
		backends := *p.backends.Load()
		for range backends {
			if backend, err := net.Dial("tcp", backends[int(connectionCount.Add(1))%len(backends)]); err == nil {
				p.joinConnections(client, backend)
				return
			}
		}
	})
	return p
}

func acceptConnections(listener net.Listener, serve func(net.Conn)) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			serve(client)
		}()
	}
}

func (p *tcpProxy) joinConnections(client, backend net.Conn) {
	go p.forwardBytes(client, backend)
	p.forwardBytes(backend, client)
}

func (p *tcpProxy) forwardBytes(destination, source net.Conn) {
	defer destination.Close()
	defer source.Close()
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		if !p.isDropping.Load() {
			_, _ = destination.Write(buffer[:count]) // The opposite direction detects a failure.
		}
		if err != nil {
			return
		}
	}
}
