package devicelist

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const minIDPrefixLength = 8

func isActive(device *korvelv1.Device) bool { return device.State == korvelv1.Device_ACTIVE }

// IsRevoked is the preference of SelectDevice for every action but a revocation.
func IsRevoked(device *korvelv1.Device) bool { return device.State == korvelv1.Device_REVOKED }

// IsUnrevoked is the preference of SelectDevice for a revocation.
func IsUnrevoked(device *korvelv1.Device) bool { return !IsRevoked(device) }

// HasActiveDevice reports whether one of devices is active, and its key is not in excludedKeys.
func HasActiveDevice(devices []*korvelv1.Device, excludedKeys map[string]bool) bool {
	return slices.ContainsFunc(devices, func(device *korvelv1.Device) bool {
		return isActive(device) && !excludedKeys[string(device.Key)]
	})
}

func hasIDPrefix(device *korvelv1.Device, selector string) bool {
	return len(selector) >= minIDPrefixLength && strings.HasPrefix(hex.EncodeToString(device.Key), strings.ToLower(selector))
}

// matchesSelector reports whether selector is the name of device or a prefix of its ID.
func matchesSelector(device *korvelv1.Device, selector string) bool {
	return hasIDPrefix(device, selector) || strings.EqualFold(norm.NFC.String(device.Name), norm.NFC.String(selector))
}

func formatCreationTime(device *korvelv1.Device) string {
	return time.UnixMilli(device.CreatedUnixMs).UTC().Format(time.RFC3339)
}

// SelectDevice returns the key of the device whose name is selector or whose ID starts with it. Of several such
// devices, exactly one must be preferred. An error is a *korvelv1.Error.
func SelectDevice(devices []*korvelv1.Device, selector string, isPreferred func(*korvelv1.Device) bool) ([]byte, error) {
	var matches []*korvelv1.Device
	hasIDMatch := false
	for _, device := range devices {
		hasPrefix := hasIDPrefix(device, selector)
		if hasPrefix && len(selector) == hex.EncodedLen(len(device.Key)) {
			return device.Key, nil
		}
		if matchesSelector(device, selector) {
			matches, hasIDMatch = append(matches, device), hasIDMatch || hasPrefix
		}
	}
	if len(matches) == 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "no device has the name or ID %.200q", selector)
	}
	preferred := matches
	if len(matches) > 1 && !hasIDMatch {
		hasActiveMatch := slices.ContainsFunc(matches, isActive)
		preferred = slices.DeleteFunc(slices.Clone(matches), func(device *korvelv1.Device) bool {
			return hasActiveMatch && device.State == korvelv1.Device_LINKING || !isPreferred(device)
		})
	}
	if len(preferred) == 1 {
		return preferred[0].Key, nil
	}
	var descriptions []string
	for _, device := range matches {
		state := strings.ToLower(device.State.String())
		descriptions = append(descriptions, fmt.Sprintf("%x (%s, added %s)", device.Key, state, formatCreationTime(device)))
	}
	return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "%q matches several devices, use one of these IDs: %s",
		selector, strings.Join(descriptions, ", "))
}

// SelectListedDevice is SelectDevice for a row of a file, which may be corrected and run again at any time. It refuses a
// name that may mean a replacement: one that several devices have, or whose device is newer than a nonzero savedUnixMs.
func SelectListedDevice(devices []*korvelv1.Device, selector string, savedUnixMs int64) ([]byte, error) {
	key, err := SelectDevice(devices, selector, func(*korvelv1.Device) bool { return true })
	for _, device := range devices {
		if bytes.Equal(device.Key, key) && !hasIDPrefix(device, selector) && savedUnixMs != 0 && device.CreatedUnixMs > savedUnixMs {
			return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
				"%q was added %s, after the file was saved; to revoke it, use the ID %x", selector, formatCreationTime(device), key)
		}
	}
	return key, err
}
