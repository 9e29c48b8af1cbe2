package mls

import (
	"encoding/binary"

	"korvel.example/korvel/mls/wire"
)

// protocolVersion is mls10, the only version defined by RFC 9420.
const protocolVersion = 1

func readProtocolVersion(d *wire.Decoder) {
	if version := d.ReadUint16(); version != protocolVersion {
		d.Fail(ErrUnsupported, "protocol version %d", version)
	}
}

func readUint16List[T ~uint16](d *wire.Decoder) []T {
	body := d.ReadVector()
	d.Require(len(body)%2 == 0, "invalid uint16 list")
	if len(body) < 2 {
		return nil
	}
	values := make([]T, len(body)/2)
	for i := range values {
		values[i] = T(binary.BigEndian.Uint16(body[2*i:]))
	}
	return values
}

func appendProtocolVersion(dst []byte) []byte {
	return wire.AppendUint16(dst, uint16(protocolVersion))
}

func appendUint16List[T ~uint16](dst []byte, values []T) []byte {
	dst = wire.AppendVarint(dst, 2*len(values))
	for _, value := range values {
		dst = wire.AppendUint16(dst, value)
	}
	return dst
}

func appendVectorElement(element, dst []byte) []byte { return wire.AppendVector(dst, element) }
