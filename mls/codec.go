package mls

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// protocolVersion is mls10, the only version defined by RFC 9420.
const protocolVersion = 1

// decoder reads the TLS presentation language. It records the first error;
// later reads return zero values. Results alias the input.
type decoder struct {
	input cryptobyte.String
	err   error
}

// parse decodes exactly one structure from data.
func parse[T any](structureName string, data []byte, read func(*decoder) T) (T, error) {
	d := decoder{input: data}
	value := read(&d)
	if err := d.finish(structureName); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// finish returns the recorded error, or an error if input remains.
func (d *decoder) finish(structureName string) error {
	if len(d.input) > 0 {
		d.fail(ErrMalformed, "%d trailing bytes", len(d.input))
	}
	if d.err != nil {
		return fmt.Errorf("%w in %s", d.err, structureName)
	}
	return nil
}

func (d *decoder) fail(cause error, format string, arguments ...any) {
	d.setError(fmt.Errorf("%w: %s", cause, fmt.Sprintf(format, arguments...)))
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.err = err
	}
	d.input = nil
}

func (d *decoder) requireField(ok bool, fieldKind string) {
	if !ok && d.err == nil {
		d.fail(ErrMalformed, "truncated or invalid %s", fieldKind)
	}
}

func (d *decoder) readUint8() (value uint8) {
	d.requireField(d.input.ReadUint8(&value), "uint8")
	return value
}

func (d *decoder) readUint16() (value uint16) {
	d.requireField(d.input.ReadUint16(&value), "uint16")
	return value
}

func (d *decoder) readUint32() (value uint32) {
	d.requireField(d.input.ReadUint32(&value), "uint32")
	return value
}

func (d *decoder) readUint64() (value uint64) {
	d.requireField(d.input.ReadUint64(&value), "uint64")
	return value
}

func (d *decoder) readBytes(length int) (value []byte) {
	d.requireField(d.input.ReadBytes(&value, length), "fixed-length field")
	return value[:len(value):len(value)]
}

func (d *decoder) readVector() (value []byte) {
	d.requireField(wire.ReadVector(&d.input, &value), "vector")
	return value
}

func (d *decoder) readOptional() (present bool) {
	d.requireField(wire.ReadOptional(&d.input, &present), "presence byte")
	return present
}

// readList reads a vector and calls readElement until its body is consumed.
func (d *decoder) readList(readElement func()) {
	body := d.readVector()
	remainder := d.input
	for d.input = body; len(d.input) > 0; {
		readElement()
	}
	if d.err == nil {
		d.input = remainder
	}
}

// sliceConsumed returns the bytes read since d.input was equal to start.
func (d *decoder) sliceConsumed(start []byte) []byte {
	length := len(start) - len(d.input)
	return start[:length:length]
}

func (d *decoder) readProtocolVersion() {
	if version := d.readUint16(); version != protocolVersion {
		d.fail(ErrUnsupported, "protocol version %d", version)
	}
}

// readFormatVersion reads the version byte that starts each stored format.
func (d *decoder) readFormatVersion(expected uint8) {
	if version := d.readUint8(); version != expected {
		d.fail(ErrUnsupported, "format version %d, expected %d", version, expected)
	}
}

// readSuite returns the default suite after an error, so that decoding can
// continue to its end without nil checks.
func (d *decoder) readSuite() *ciphersuite.Suite {
	id := d.readUint16()
	suite, err := ciphersuite.Lookup(ciphersuite.ID(id))
	if err != nil {
		d.fail(ErrUnsupported, "cipher suite %#04x", id)
		return ciphersuite.Default()
	}
	return suite
}

func readUint16List[T ~uint16](d *decoder) []T {
	body := d.readVector()
	d.requireField(len(body)%2 == 0, "uint16 list")
	if len(body) < 2 {
		return nil
	}
	values := make([]T, len(body)/2)
	for i := range values {
		values[i] = T(binary.BigEndian.Uint16(body[2*i:]))
	}
	return values
}

func appendUint16[T ~uint16](dst []byte, value T) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(value))
}

func appendUint32[T ~uint32](dst []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(value))
}

func appendUint64(dst []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64(dst, value)
}

func appendProtocolVersion(dst []byte) []byte {
	return appendUint16(dst, uint16(protocolVersion))
}

func appendUint16List[T ~uint16](dst []byte, values []T) []byte {
	dst = wire.AppendVarint(dst, 2*len(values))
	for _, value := range values {
		dst = appendUint16(dst, value)
	}
	return dst
}

// appendList appends a vector of the encodings of elements.
func appendList[T any](dst []byte, elements []T, appendElement func(T, []byte) []byte) []byte {
	return wire.AppendNested(dst, func(dst []byte) []byte {
		for _, element := range elements {
			dst = appendElement(element, dst)
		}
		return dst
	})
}

func appendVectorElement(element, dst []byte) []byte { return wire.AppendVector(dst, element) }
