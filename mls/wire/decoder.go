package wire

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// Errors that a Decoder records, wrapped.
var (
	ErrMalformed   = errors.New("mls: malformed encoding")
	ErrUnsupported = errors.New("mls: unsupported value")
	// ErrListLimit is the ErrUnsupported of Decoder.MaxListElements.
	ErrListLimit = fmt.Errorf("%w: too many proposals, extensions or other list elements", ErrUnsupported)
)

// Decoder reads a sequence of fields. It records the first error, after which each
// read returns a zero value, so callers check once at the end. Results alias the
// input unless a method states otherwise.
type Decoder struct {
	// Input is the unread part of the input. It is empty after an error.
	Input cryptobyte.String
	err   error
	// MaxListElements, unless it is zero, limits the total number of elements of all calls of ReadList.
	MaxListElements  int
	listElementCount int
}

// Parse decodes exactly one structure from data.
func Parse[T any](structureName string, data []byte, read func(*Decoder) T) (T, error) {
	d := Decoder{Input: data}
	value := read(&d)
	if err := d.Finish(structureName); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// Err returns the recorded error.
func (d *Decoder) Err() error { return d.err }

// Finish returns the recorded error, or an error if input remains.
func (d *Decoder) Finish(structureName string) error {
	if len(d.Input) > 0 {
		d.Fail(ErrMalformed, "%d trailing bytes", len(d.Input))
	}
	if d.err != nil {
		return fmt.Errorf("%w in %s", d.err, structureName)
	}
	return nil
}

// SetError records err, unless it is nil or an error is already recorded.
func (d *Decoder) SetError(err error) {
	if err != nil && d.err == nil {
		d.err, d.Input = err, nil
	}
}

// Fail records an error that wraps cause.
func (d *Decoder) Fail(cause error, format string, arguments ...any) {
	if d.err == nil {
		d.SetError(fmt.Errorf("%w: %s", cause, fmt.Sprintf(format, arguments...)))
	}
}

// Require records ErrMalformed unless condition holds.
func (d *Decoder) Require(condition bool, format string, arguments ...any) {
	if !condition {
		d.Fail(ErrMalformed, format, arguments...)
	}
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() (value uint8) {
	d.Require(d.Input.ReadUint8(&value), "truncated uint8")
	return value
}

// ReadUint16 reads a big-endian uint16.
func (d *Decoder) ReadUint16() (value uint16) {
	d.Require(d.Input.ReadUint16(&value), "truncated uint16")
	return value
}

// ReadUint32 reads a big-endian uint32.
func (d *Decoder) ReadUint32() (value uint32) {
	d.Require(d.Input.ReadUint32(&value), "truncated uint32")
	return value
}

// ReadUint64 reads a big-endian uint64.
func (d *Decoder) ReadUint64() (value uint64) {
	d.Require(d.Input.ReadUint64(&value), "truncated uint64")
	return value
}

// ReadBytes reads a field of length bytes.
func (d *Decoder) ReadBytes(length int) (value []byte) {
	d.Require(d.Input.ReadBytes(&value, length), "truncated fixed-length field")
	return value[:len(value):len(value)]
}

// ReadVector reads a vector of bytes.
func (d *Decoder) ReadVector() (value []byte) {
	d.Require(ReadVector(&d.Input, &value), "truncated or invalid vector")
	return value
}

// CopyVector returns a copy of the result of ReadVector, so that a long-lived value
// does not keep the deleted secrets next to it in memory.
func (d *Decoder) CopyVector() []byte { return bytes.Clone(d.ReadVector()) }

// ReadOptional reads the presence byte of an optional value, which must be 0 or 1.
func (d *Decoder) ReadOptional() bool {
	presence := d.ReadUint8()
	d.Require(presence <= 1, "presence byte %d", presence)
	return presence == 1
}

// ReadList reads a vector and calls readElement until its body is consumed.
func (d *Decoder) ReadList(readElement func()) {
	body := d.ReadVector()
	remainder := d.Input
	for d.Input = body; len(d.Input) > 0; {
		if d.listElementCount++; d.MaxListElements > 0 && d.listElementCount > d.MaxListElements {
			d.Fail(ErrListLimit, "the limit is %d", d.MaxListElements)
			return
		}
		readElement()
	}
	if d.err == nil {
		d.Input = remainder
	}
}

// ReadFormatVersion reads the version byte that starts each stored format.
func (d *Decoder) ReadFormatVersion(expected uint8) {
	if version := d.ReadUint8(); version != expected {
		d.Fail(ErrUnsupported, "format version %d, expected %d", version, expected)
	}
}

// SliceConsumed returns the bytes read since d.Input was equal to start.
func (d *Decoder) SliceConsumed(start []byte) []byte {
	length := len(start) - len(d.Input)
	return start[:length:length]
}
