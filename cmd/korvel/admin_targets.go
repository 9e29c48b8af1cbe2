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

// readRevocationFile reads CSV rows of user and device. A first row of "user,device" is a header.
func readRevocationFile(path string) (targets []*revocationTarget, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(transform.NewReader(http.MaxBytesReader(nil, file, maxRevocationFileBytes), unicode.BOMOverride(transform.Nop)))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return nil, fmt.Errorf("%s exceeds %d bytes", path, maxRevocationFileBytes)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		if strings.Join(fields, "") == "" || len(targets) == 0 && strings.EqualFold(strings.Join(fields, ","), "user,device") {
			continue
		}
		if line, _ := reader.FieldPos(0); len(fields) != 2 || slices.Contains(fields, "") {
			return nil, fmt.Errorf("%s:%d: expected two comma-separated fields, user and device", path, line)
		}
		targets = append(targets, &revocationTarget{user: fields[0], selector: fields[1]})
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("%s lists no device", path)
	}
	return targets, nil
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
		if hasPrefix || strings.EqualFold(device.Name, selector) {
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
