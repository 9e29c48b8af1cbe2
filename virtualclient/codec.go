package virtualclient

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// formatVersion is the first byte of every encoding that the draft does not define.
const formatVersion = 1

// decoder reads TLS presentation syntax. After the first error every read
// returns a zero value, so callers check once at the end.
type decoder struct {
	input cryptobyte.String
	err   error
}

// decode calls read and requires that it consumes all of data.
func decode[T any](structureName string, data []byte, read func(*decoder) T) (T, error) {
	d := decoder{input: data}
	value := read(&d)
	d.require(d.input.Empty(), "trailing bytes")
	if d.err != nil {
		var zero T
		return zero, fmt.Errorf("%w: %s: %w", ErrMalformed, structureName, d.err)
	}
	return value, nil
}

func (d *decoder) setError(err error) {
	if err != nil && d.err == nil {
		d.err, d.input = err, nil
	}
}

func (d *decoder) require(condition bool, format string, arguments ...any) {
	if !condition && d.err == nil {
		d.setError(fmt.Errorf(format, arguments...))
	}
}

func (d *decoder) readUint8() (value uint8) {
	d.require(d.input.ReadUint8(&value), "truncated uint8")
	return value
}

func (d *decoder) readUint32() (value uint32) {
	d.require(d.input.ReadUint32(&value), "truncated uint32")
	return value
}

func (d *decoder) readUint64() (value uint64) {
	d.require(d.input.ReadUint64(&value), "truncated uint64")
	return value
}

func (d *decoder) readLeafIndex() mls.LeafIndex { return mls.LeafIndex(d.readUint32()) }

func (d *decoder) readOptional() (present bool) {
	d.require(wire.ReadOptional(&d.input, &present), "invalid presence byte")
	return present
}

// readVector returns a copy, so that a retained value never keeps the
// encoding of a deleted secret in memory.
func (d *decoder) readVector() []byte {
	var value []byte
	d.require(wire.ReadVector(&d.input, &value), "invalid vector")
	return slices.Clone(value)
}

func (d *decoder) readSecret(size int) []byte {
	secret := d.readVector()
	d.require(len(secret) == size, "secret has %d bytes, expected %d", len(secret), size)
	return secret
}

func (d *decoder) readList(readElement func()) {
	var body cryptobyte.String
	d.require(wire.ReadNested(&d.input, &body), "invalid list")
	remaining := d.input
	for d.input = body; !d.input.Empty(); {
		readElement()
	}
	if d.err == nil {
		d.input = remaining
	}
}

func (d *decoder) readVersion() {
	version := d.readUint8()
	d.require(version == formatVersion, "format version is %d, expected %d", version, formatVersion)
}

func (d *decoder) readSuite() *ciphersuite.Suite {
	var id uint16
	d.require(d.input.ReadUint16(&id), "truncated cipher suite")
	suite, err := ciphersuite.Lookup(ciphersuite.ID(id))
	if err != nil {
		d.setError(err)
		return innerSuite
	}
	return suite
}

func (d *decoder) readExtensions() mls.Extensions {
	return readEmbedded(d, func(body []byte) (mls.Extensions, error) {
		return mls.ParseExtensions(wire.AppendVector(nil, body))
	})
}

// readEmbedded reads a vector and decodes its body with parse.
func readEmbedded[T any](d *decoder, parse func([]byte) (T, error)) (value T) {
	if body := d.readVector(); d.err == nil {
		var err error
		value, err = parse(body)
		d.setError(err)
	}
	return value
}

func readOptionalEmbedded[T any](d *decoder, parse func([]byte) (*T, error)) *T {
	if !d.readOptional() {
		return nil
	}
	return readEmbedded(d, parse)
}

func appendOptionalEmbedded[T any](dst []byte, value *T, marshal func(*T) []byte) []byte {
	dst = wire.AppendOptional(dst, value != nil)
	if value == nil {
		return dst
	}
	return wire.AppendVector(dst, marshal(value))
}

func appendUint32[T ~uint32](dst []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(value))
}

func appendSuite(dst []byte, suite *ciphersuite.Suite) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(suite.ID()))
}

func appendVectors(dst []byte, vectors ...[]byte) []byte {
	for _, vector := range vectors {
		dst = wire.AppendVector(dst, vector)
	}
	return dst
}

func appendList[T any](dst []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	return wire.AppendNested(dst, func(dst []byte) []byte {
		for _, element := range elements {
			dst = appendElement(dst, element)
		}
		return dst
	})
}
