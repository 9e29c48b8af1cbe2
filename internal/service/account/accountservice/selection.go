package accountservice

import (
	"bytes"
	"cmp"
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/admin/devicelist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// CheckSelections refuses a device with a selector unless its name and selector mean it. A client takes the user ID and the
// key from a node's reply, so a gateway could otherwise choose the device that an administrator signs for.
func CheckSelections(
	ctx context.Context, router shard.Router, organization string, devices []*korvelv1.DeviceReference, reselect devicelist.Reselector,
) error {
	var selected []*korvelv1.DeviceReference
	var rows []*korvelv1.ListRow
	for _, device := range devices {
		if device.Selector != "" {
			selected, rows = append(selected, device), append(rows, &korvelv1.ListRow{User: cmp.Or(device.Name, device.User)})
		}
	}
	resolutions := ResolveUsers(ctx, router, organization, rows)
	for index, device := range selected {
		name := rows[index].User
		resolution := resolutions[name]
		if resolution.Err != nil {
			return resolution.Err
		}
		key, err := reselect(resolution.Entry.Devices, device)
		if korvelv1.GetErrorCode(err) == korvelv1.Error_INVALID_ARGUMENT {
			return err
		} else if err != nil || resolution.Entry.User != device.User || !bytes.Equal(key, device.DeviceKey) {
			return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "user %q with device %.200q does not mean device %.32x of user %.255q",
				name, device.Selector, device.DeviceKey, device.User)
		}
	}
	return nil
}
