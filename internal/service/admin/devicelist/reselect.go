package devicelist

import (
	"bytes"
	"slices"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Reselector repeats a client's selection of target among the account's devices, and returns the key that its selector means.
type Reselector func(devices []*korvelv1.Device, target *korvelv1.DeviceReference) ([]byte, error)

// NewReselector returns the Reselector of an administrator's request.
func NewReselector(request *korvelv1.Request) Reselector {
	return func(devices []*korvelv1.Device, target *korvelv1.DeviceReference) ([]byte, error) {
		switch {
		case request.GetRevoke() != nil && isRepeatedRevocation(devices, target):
			return target.DeviceKey, nil
		case request.GetRevoke() != nil:
			return SelectDevice(devices, target.Selector, IsUnrevoked)
		case request.GetDecideReview() != nil: // An earlier request of the decision may have revoked a device of the same name.
			reviewedCount := findDevice(devices, target.DeviceKey).GetRevocationCount()
			return SelectDevice(devices, target.Selector, func(device *korvelv1.Device) bool {
				return IsRevoked(device) && device.RevocationCount <= reviewedCount
			})
		}
		return SelectDevice(devices, target.Selector, IsRevoked)
	}
}

// NewListReselector returns the Reselector of a job. savedUnixMs is as in SelectListedDevice.
func NewListReselector(savedUnixMs int64) Reselector {
	return func(devices []*korvelv1.Device, target *korvelv1.DeviceReference) ([]byte, error) {
		if isRepeatedRevocation(devices, target) {
			return target.DeviceKey, nil
		}
		return SelectListedDevice(devices, target.Selector, savedUnixMs)
	}
}

func findDevice(devices []*korvelv1.Device, key []byte) *korvelv1.Device {
	if index := slices.IndexFunc(devices, func(device *korvelv1.Device) bool { return bytes.Equal(device.Key, key) }); index >= 0 {
		return devices[index]
	}
	return nil
}

// isRepeatedRevocation reports that target is revoked, and that its selector matches it and no active device. The first
// attempt's own effect may have made that selector ambiguous.
func isRepeatedRevocation(devices []*korvelv1.Device, target *korvelv1.DeviceReference) bool {
	isActiveMatch := func(device *korvelv1.Device) bool {
		return isActive(device) && matchesSelector(device, target.Selector)
	}
	device := findDevice(devices, target.DeviceKey)
	return device != nil && IsRevoked(device) && matchesSelector(device, target.Selector) && !slices.ContainsFunc(devices, isActiveMatch)
}
