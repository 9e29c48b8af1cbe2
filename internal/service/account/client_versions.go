package account

import (
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// FindOutdatedUsers answers a query about accounts of this shard.
func FindOutdatedUsers(reader shard.Reader, query *servicepb.ClientVersionQuery) (*servicepb.ClientVersionResult, error) {
	isOutdated := func(device *korvelv1.Device) bool {
		isCounted := device.State == korvelv1.Device_ACTIVE || query.IncludesLinking && device.State == korvelv1.Device_LINKING
		return isCounted && device.ClientVersion < query.MinVersion
	}
	result := &servicepb.ClientVersionResult{}
	for _, user := range query.Users {
		if slices.ContainsFunc(ListDevices(reader, user), isOutdated) {
			result.Users = append(result.Users, user)
		}
	}
	return result, nil
}

// CheckSelfRevocation takes a request that a gateway makes in the name of its device. The stored client version never
// falls, so a gateway cannot pass a device off as one of 0.3.0, which signs nothing.
func CheckSelfRevocation(reader shard.Reader, user string, request *korvelv1.RevokeRequest) error {
	if getDevice(reader, user, request.DeviceKey).GetDevice().GetClientVersion() < korvelv1.ClientVersion4 || request.IsSigned() {
		return nil
	}
	return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "signature is not that of device %x, which revokes itself", request.DeviceKey)
}
