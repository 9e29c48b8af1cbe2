package main

import (
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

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
	if len(fields) <= max(c.user, c.device) || fields[c.user] == "" || fields[c.device] == "" || strings.Join(fields[min(c.count, len(fields)):], "") != "" {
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
	targets, err := parseRevocationList(transform.NewReader(http.MaxBytesReader(nil, file, maxRevocationFileBytes), unicode.BOMOverride(transform.Nop)))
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

// parseRevocationList reads CSV rows of user and device, or of the columns that a header names.
func parseRevocationList(input io.Reader) (targets []*revocationTarget, err error) {
	reader, columns := csv.NewReader(input), revocationColumns{user: 0, device: 1, count: 2}
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return targets, nil
		} else if err != nil {
			return nil, err
		}
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		if named, isHeader := parseHeader(fields); isHeader && len(targets) == 0 {
			columns = named
		} else if target := columns.parseRow(fields); target != nil {
			targets = append(targets, target)
		} else if strings.Join(fields, "") != "" {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d is %.80q, expected user and device, separated by a comma; other columns need a header", line, strings.Join(fields, ","))
		}
	}
}

// selectDeviceKey returns the key of the one device whose name is selector or whose ID starts with
// it. Revoked devices match too, so repeating a command never selects a replacement of the same name.
func selectDeviceKey(devices []*korvelv1.Device, selector string) ([]byte, error) {
	var key []byte
	var matches []string
	for _, device := range devices {
		hasPrefix := len(selector) >= minDeviceIDPrefixLength && strings.HasPrefix(hex.EncodeToString(device.Key), strings.ToLower(selector))
		if hasPrefix && len(selector) == hex.EncodedLen(len(device.Key)) {
			return device.Key, nil
		}
		if hasPrefix || strings.EqualFold(norm.NFC.String(device.Name), norm.NFC.String(selector)) {
			key, matches = device.Key, append(matches, fmt.Sprintf("%x (%s)", device.Key, formatEnumValue(device.State)))
		}
	}
	switch len(matches) {
	case 0:
		return nil, newAdminError(adminExitNotFound, "no device has the name or ID %q", selector)
	case 1:
		return key, nil
	}
	return nil, newAdminError(adminExitInvalid, "%q matches several devices, use one of these IDs: %s", selector, strings.Join(matches, ", "))
}
