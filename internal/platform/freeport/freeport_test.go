package freeport

import (
	"net"
	"testing"
)

func TestAddressIsReservedUntilItsRelease(t *testing.T) {
	address := ReserveAddress()
	if other, err := net.ListenPacket("udp", address); err == nil {
		_ = other.Close()
		t.Fatalf("%s could be reserved twice", address)
	}
	reservation := portReservations[address]
	ReleaseAddresses(address)
	if err := reservation.Close(); err == nil || len(portReservations) != 0 {
		t.Errorf("%s is still reserved after its release", address)
	}
}
