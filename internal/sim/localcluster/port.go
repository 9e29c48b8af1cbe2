package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports are below every common ephemeral range, so no outgoing connection takes that of a stopped node.
const firstPort, portCount = 10000, 6384

var (
	// portMutex is also held while a child process starts, because a child holds a copy of
	// every socket, and so of the listener that tests a port, between fork and exec.
	portMutex  sync.Mutex
	portOffset = rand.IntN(portCount)
	// portReservations holds a UDP socket for each allocated TCP port until the process exits.
	// Local clusters of other processes therefore skip the port while its node is not listening.
	portReservations []net.PacketConn
)

// allocateAddress returns a free loopback address. If none is free, listening on the result fails.
func allocateAddress() (address string) {
	portMutex.Lock()
	defer portMutex.Unlock()
	for range portCount {
		portOffset = (portOffset + 1) % portCount
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+portOffset)
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = listener.Close()
			portReservations = append(portReservations, reservation)
			break
		}
		_ = reservation.Close()
	}
	return address
}
