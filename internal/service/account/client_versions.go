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
