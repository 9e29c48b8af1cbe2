package groupservice

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/service/group"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checkAbridgedForm accepts a large commit without an abridged form only from a device that may be unable to sign one.
// A thief can announce any version, so the highest one in the account's record decides.
func (c *call) checkAbridgedForm(admission *group.Admission) error {
	if !admission.LacksAbridgedForm {
		return nil
	}
	if c.caller.ClientVersion < korvelv1.ClientVersion4 {
		list, err := c.listUserDevices(c.ctx, c.caller.User)
		if err != nil {
			return err
		}
		isCurrentCaller := func(device *korvelv1.Device) bool {
			return bytes.Equal(device.Key, c.caller.DeviceKey) && device.ClientVersion >= korvelv1.ClientVersion4
		}
		if !slices.ContainsFunc(list.Devices, isCurrentCaller) {
			return nil
		}
	}
	return korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
		"the encrypted path secrets have over %d bytes, which requires a valid abridged_signature from a device that has announced client_version %d",
		korvelv1.MaxUnabridgedPathBytes, korvelv1.ClientVersion4)
}
