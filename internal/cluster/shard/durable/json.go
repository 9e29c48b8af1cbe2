package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checksumMember starts the last member of a stored object, whose value covers the preceding bytes.
const checksumMember = `,"file_checksum":`

func appendChecksum(members []byte) []byte {
	return fmt.Appendf(bytes.Clone(members), `%s"%08x"}`, checksumMember, crc32.Checksum(members, castagnoliTable))
}

// WriteJSON atomically replaces the file at path with the encoding of value.
// It adds a checksum to a non-empty object.
func WriteJSON(fileSystem vfs.FS, path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if bytes.HasPrefix(encoded, []byte(`{"`)) {
		encoded = appendChecksum(encoded[:len(encoded)-1])
	}
	_, err = WriteFile(fileSystem, path, func(output io.Writer) error {
		_, err := output.Write(append(encoded, '\n'))
		return err
	})
	return err
}

// ReadJSON decodes the file at path into value. A missing file is not an error.
// Invalid contents are an ErrDamaged.
func ReadJSON(fileSystem vfs.FS, path string, value any) (found bool, err error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	encoded, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return false, err
	}
	if err := decodeJSON(bytes.TrimSpace(encoded), value); err != nil {
		return false, fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	}
	return true, nil
}

func decodeJSON(encoded []byte, value any) error {
	index := bytes.LastIndex(encoded, []byte(checksumMember))
	if index < 0 {
		// Format version 1 has no checksum. A damaged name of that member is an unknown field.
		decoder := json.NewDecoder(bytes.NewReader(encoded))
		decoder.DisallowUnknownFields()
		return decoder.Decode(value)
	}
	if !bytes.Equal(encoded, appendChecksum(encoded[:index])) {
		return errors.New("checksum mismatch")
	}
	return json.Unmarshal(append(encoded[:index], '}'), value)
}
