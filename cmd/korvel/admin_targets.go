package main

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxRevocationFileBytes  = 16 << 20
	minDeviceIDPrefixLength = 8
)

// revocationTarget is one device that a command revokes or watches.
type revocationTarget struct {
	user     string
	selector string
	// status is the latest one received, and err is the failure of the latest call.
	status *korvelv1.RevocationStatus
	err    error
	// account is the user's account before the command revoked the device.
	account *korvelv1.AccountSummary
	// needsRecovery is set if the user has no other active device.
	needsRecovery bool
}

// revocationColumns holds the field indexes of a revocation file.
type revocationColumns struct{ user, device, count int }

// parseHeader reports whether fields has the names "user" and "device".
func parseHeader(fields []string) (revocationColumns, bool) {
	findColumn := func(name string) int {
		return slices.IndexFunc(fields, func(field string) bool { return strings.EqualFold(field, name) })
	}
	columns := revocationColumns{findColumn("user"), findColumn("device"), len(fields)}
	return columns, columns.user >= 0 && columns.device >= 0
}

// parseRow returns nil if a value is missing or lies beyond the columns.
func (c revocationColumns) parseRow(fields []string) *revocationTarget {
	if len(fields) <= max(c.user, c.device) || fields[c.user] == "" || fields[c.device] == "" ||
		strings.Join(fields[min(c.count, len(fields)):], "") != "" {
		return nil
	}
	return &revocationTarget{user: fields[c.user], selector: fields[c.device]}
}

func readRevocationFile(path string) ([]*revocationTarget, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := http.MaxBytesReader(nil, file, maxRevocationFileBytes)
	targets, err := parseRevocationList(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)))
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, fmt.Errorf("%s exceeds %d bytes", path, maxRevocationFileBytes)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case len(targets) == 0:
		return nil, fmt.Errorf("%s lists no device", path)
	}
	return targets, nil
}

// separators are those with which spreadsheets save a table as text.
const separators = ",;\t"

func newListReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	// TrimLeadingSpace would also drop the empty fields between tabs.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// readFields returns the next row that is not empty, without surrounding spaces.
func readFields(reader *csv.Reader) (fields []string, err error) {
	for err == nil && strings.Join(fields, "") == "" {
		fields, err = reader.Read()
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
	}
	return fields, err
}

// openRevocationList returns a reader of the rows after the header, which may follow title rows of one
// cell. The separator is the one with which there is a header, or else the first in text.
func openRevocationList(text []byte) (*csv.Reader, revocationColumns) {
	for _, separator := range separators {
		reader := newListReader(text, separator)
		fields, err := readFields(reader)
		for err == nil && strings.Join(fields[1:], "") == "" {
			fields, err = readFields(reader)
		}
		if columns, isHeader := parseHeader(fields); isHeader && err == nil {
			return reader, columns
		}
	}
	separator := ','
	if index := bytes.IndexAny(text, separators); index >= 0 {
		separator = rune(text[index])
	}
	return newListReader(text, separator), revocationColumns{user: 0, device: 1, count: 2}
}

// parseRevocationList reads CSV rows of user and device, or of the columns that a header names.
func parseRevocationList(input io.Reader) (targets []*revocationTarget, err error) {
	text, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(text) {
		return nil, errors.New(`the text is not UTF-8; save it as "CSV UTF-8"`)
	}
	// The spreadsheet format "CSV (Macintosh)" ends rows with a lone carriage return.
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	reader, columns := openRevocationList(text)
	for {
		fields, err := readFields(reader)
		if errors.Is(err, io.EOF) {
			return targets, nil
		} else if err != nil {
			return nil, err
		}
		if target := columns.parseRow(fields); target != nil {
			targets = append(targets, target)
		} else {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d is %.80q, expected user and device, separated by %q; other columns need a header",
				line, strings.Join(fields, string(reader.Comma)), reader.Comma)
		}
	}
}

type devicePredicate = func(*korvelv1.Device) bool

func isRevoked(device *korvelv1.Device) bool { return device.State == korvelv1.Device_REVOKED }

func isUnrevoked(device *korvelv1.Device) bool { return !isRevoked(device) }

func isActive(device *korvelv1.Device) bool { return device.State == korvelv1.Device_ACTIVE }

func isLinking(device *korvelv1.Device) bool { return device.State == korvelv1.Device_LINKING }

// deviceSelector returns the key of the device that selector means.
type deviceSelector func(devices []*korvelv1.Device, selector string) ([]byte, error)

func selectUnrevokedKey(devices []*korvelv1.Device, selector string) ([]byte, error) {
	return selectDeviceKey(devices, selector, isUnrevoked)
}

// newFileSelector refuses a name that may mean a replacement: one that several devices have, or whose device is
// newer than the file at path. A file may be corrected and run again at any time.
func newFileSelector(path string) (deviceSelector, error) {
	info, err := os.Stat(path)
	return func(devices []*korvelv1.Device, selector string) ([]byte, error) {
		key, err := selectDeviceKey(devices, selector, func(*korvelv1.Device) bool { return true })
		for _, device := range devices {
			if bytes.Equal(device.Key, key) && !hasIDPrefix(device, selector) && device.CreatedUnixMs > info.ModTime().UnixMilli() {
				return nil, newAdminError(adminExitInvalid, "%q was added %s, after the file was saved; to revoke it, use the ID %x",
					selector, formatUnixMilliseconds(device.CreatedUnixMs), key)
			}
		}
		return key, err
	}, err
}

func hasIDPrefix(device *korvelv1.Device, selector string) bool {
	return len(selector) >= minDeviceIDPrefixLength && strings.HasPrefix(hex.EncodeToString(device.Key), strings.ToLower(selector))
}

// selectDeviceKey returns the key of the device whose name is selector or whose ID starts with it. Of
// several such devices, exactly one must be preferred.
func selectDeviceKey(devices []*korvelv1.Device, selector string, isPreferred devicePredicate) ([]byte, error) {
	var matches []*korvelv1.Device
	var descriptions []string
	hasIDMatch := false
	for _, device := range devices {
		hasPrefix := hasIDPrefix(device, selector)
		if hasPrefix && len(selector) == hex.EncodedLen(len(device.Key)) {
			return device.Key, nil
		}
		if hasPrefix || strings.EqualFold(norm.NFC.String(device.Name), norm.NFC.String(selector)) {
			matches, hasIDMatch = append(matches, device), hasIDMatch || hasPrefix
			descriptions = append(descriptions,
				fmt.Sprintf("%x (%s, added %s)", device.Key, formatEnumValue(device.State), formatUnixMilliseconds(device.CreatedUnixMs)))
		}
	}
	if len(matches) == 0 {
		return nil, newAdminError(adminExitNotFound, "no device has the name or ID %q", selector)
	}
	if len(matches) > 1 && !hasIDMatch {
		if slices.ContainsFunc(matches, isActive) {
			matches = slices.DeleteFunc(matches, isLinking)
		}
		matches = slices.DeleteFunc(matches, func(device *korvelv1.Device) bool { return !isPreferred(device) })
	}
	if len(matches) != 1 {
		return nil, newAdminError(adminExitInvalid, "%q matches several devices, use one of these IDs: %s",
			selector, strings.Join(descriptions, ", "))
	}
	return matches[0].Key, nil
}
