package virtualclient

import (
	"fmt"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// formatVersion is the first byte of every encoding that the draft does not define.
const formatVersion = 1

// decode is wire.Parse with errors that wrap the ErrMalformed of this package.
func decode[T any](structureName string, data []byte, read func(*wire.Decoder) T) (T, error) {
	value, err := wire.Parse(structureName, data, read)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return value, err
}

func readLeafIndex(d *wire.Decoder) mls.LeafIndex { return mls.LeafIndex(d.ReadUint32()) }

func readSecret(d *wire.Decoder, size int) []byte {
	secret := d.CopyVector()
	d.Require(len(secret) == size, "secret has %d bytes, expected %d", len(secret), size)
	return secret
}

func readExtensions(d *wire.Decoder) mls.Extensions {
	return readEmbedded(d, func(body []byte) (mls.Extensions, error) {
		return mls.ParseExtensions(wire.AppendVector(nil, body))
	})
}

// readEmbedded reads a vector and decodes its body with parse.
func readEmbedded[T any](d *wire.Decoder, parse func([]byte) (T, error)) (value T) {
	if body := d.CopyVector(); d.Err() == nil {
		var err error
		value, err = parse(body)
		d.SetError(err)
	}
	return value
}

func readOptionalEmbedded[T any](d *wire.Decoder, parse func([]byte) (*T, error)) *T {
	if !d.ReadOptional() {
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

func appendSuite(dst []byte, suite *ciphersuite.Suite) []byte {
	return wire.AppendUint16(dst, suite.ID())
}

func appendVectors(dst []byte, vectors ...[]byte) []byte {
	for _, vector := range vectors {
		dst = wire.AppendVector(dst, vector)
	}
	return dst
}
