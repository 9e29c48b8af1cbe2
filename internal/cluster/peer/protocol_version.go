package peer

import (
	"errors"
	"fmt"

	"korvel.example/korvel/internal/protocol/release"
)

// protocolMismatchError is the protocolVersion of a peer that has another.
type protocolMismatchError uint32

func (e protocolMismatchError) Error() string {
	return fmt.Sprintf("%v: it runs a release with protocol version %d, and this node release %s with version %d",
		errIncompatiblePeer, uint32(e), release.Version, protocolVersion)
}

func (protocolMismatchError) Unwrap() error { return errIncompatiblePeer }

// HasEarlierProtocol reports whether a node answers at address with a lower protocol version than this program's.
func (t *Transport) HasEarlierProtocol(address string) bool {
	socket, err := t.dialAddress(0, 0, connectionPurpose{Lane: LaneAnyMachine}, address)
	if socket != nil {
		socket.abort()
	}
	version, isMismatch := errors.AsType[protocolMismatchError](err)
	return isMismatch && version < protocolVersion
}
