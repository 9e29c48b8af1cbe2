// Package freeport reserves loopback ports for child processes, which cannot report a port that the kernel chose.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// FirstPort starts a range below every common ephemeral range, so no outgoing connection takes a reserved port.
const FirstPort, portCount = 10000, 6384

var (
	// portMutex is also held while a child process starts, because a child holds a copy of
	// every socket, and so of the listener that tests a port, between fork and exec.
	portMutex  sync.Mutex
	portOffset = rand.IntN(portCount)
	// portReservations holds a UDP socket for each allocated TCP port until it is released or the process exits.
	// Other processes therefore skip the port while its server is not listening.
	portReservations = map[string]net.PacketConn{}
)

// ReserveAddress returns a free loopback address. If none is free, listening on the result fails.
func ReserveAddress() (address string) {
	portMutex.Lock()
	defer portMutex.Unlock()
	for range portCount {
		portOffset = (portOffset + 1) % portCount
		address = fmt.Sprintf("127.0.0.1:%d", FirstPort+portOffset)
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = listener.Close()
			portReservations[address] = reservation
			break
		}
		_ = reservation.Close()
	}
	return address
}

// ReleaseAddresses makes results of ReserveAddress available again. All processes of a machine share the range.
func ReleaseAddresses(addresses ...string) {
	portMutex.Lock()
	defer portMutex.Unlock()
	for _, address := range addresses {
		if reservation, isReserved := portReservations[address]; isReserved {
			_ = reservation.Close()
			delete(portReservations, address)
		}
	}
}

// StartProcess calls start, which starts a child process, while no port is being tested.
func StartProcess(start func() error) error {
	portMutex.Lock()
	defer portMutex.Unlock()
	return start()
}
