package groupservice

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// serviceAdministrator names a group shard in its read-only calls to accounts.
const serviceAdministrator = "group"

// newAccountUnavailableError hides the identity of err: whatever the outcome of the account's
// call, the device's request has not been applied and this replica may still be the leader.
func newAccountUnavailableError(destination shard.ID, err error) error {
	return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "shard %s is unavailable: %v", destination, err)
}

// prepareJoins has every joining user's account record the attempt (I5). A refusal takes
// precedence over an unavailable shard.
func (c *call) prepareJoins(joins []*servicepb.PrepareJoin, inviter *servicepb.Inviter) (err error) {
	batches := map[shard.ID][]*servicepb.PrepareJoin{}
	for _, join := range joins {
		destination := servicepb.LocateAccount(c.router.Layout(), join.Attempt.User)
		batches[destination] = append(batches[destination], join)
	}
	outcomes := make(chan error, len(batches))
	for destination, batch := range batches {
		servicepb.PrepareJoins.CallAsync(c.ctx, c.router, destination, &servicepb.PrepareJoinRequest{Joins: batch, Inviter: inviter},
			func(response *servicepb.PrepareJoinResponse, err error) {
				if err != nil {
					err = newAccountUnavailableError(destination, err)
				} else if response.Error != nil {
					err = response.Error
				} else if len(response.Organizations) == len(batch) {
					for index, join := range batch {
						join.Organization = response.Organizations[index]
					}
				}
				outcomes <- err
			})
	}
	for range batches {
		if outcome := <-outcomes; err == nil || isRefusal(outcome) {
			err = outcome
		}
	}
	return err
}

// listDevices raises each RevocationCount to the minimum that the shard had before the call, which may exceed that of a
// rolled-back account. A later minimum may be that of a revocation which the list lacks (P8).
func (c *call) listDevices(users []string) (map[string]*korvelv1.ListDevicesResponse, error) {
	if len(users) == 0 {
		return nil, nil
	}
	lists, minimumCounts := make([]*korvelv1.ListDevicesResponse, len(users)), make([]uint64, len(users))
	err := c.readSnapshot(func(view *group.View) error {
		for index, user := range users {
			minimumCounts[index] = view.GetMinimum(user).GetRevocationCount()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	calls, ctx := errgroup.WithContext(c.ctx)
	calls.SetLimit(maxConcurrentEvictions)
	for index, user := range users {
		calls.Go(func() (err error) { lists[index], err = c.listUserDevices(ctx, user); return err })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	devices := map[string]*korvelv1.ListDevicesResponse{}
	for index, user := range users {
		lists[index].RevocationCount = max(lists[index].RevocationCount, minimumCounts[index])
		devices[user] = lists[index]
	}
	return devices, nil
}

func (s *service) listUserDevices(ctx context.Context, user string) (*korvelv1.ListDevicesResponse, error) {
	destination := servicepb.LocateAccount(s.router.Layout(), user)
	response, err := servicepb.ServeDevice.Call(ctx, s.router, destination, &servicepb.DeviceRequest{
		Caller:  &servicepb.Caller{User: user, Administrator: serviceAdministrator},
		Request: &korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}},
	})
	if refusal := response.GetError(); refusal != nil {
		err = refusal
	}
	if err != nil {
		return nil, newAccountUnavailableError(destination, err)
	}
	return cmp.Or(response.GetDevices(), &korvelv1.ListDevicesResponse{}), nil
}

func listActiveKeys(devices []*korvelv1.Device) (keys [][]byte) {
	for _, device := range devices {
		if device.State == korvelv1.Device_ACTIVE {
			keys = append(keys, device.Key)
		}
	}
	return keys
}

func (s *service) resolveJoins(ctx context.Context, request *servicepb.ResolveJoinRequest) (*servicepb.MembershipReports, error) {
	result, err := s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_Resolve{Resolve: &grouppb.Resolve{Attempts: request.Attempts}}})
	if err != nil {
		return nil, err
	}
	return &servicepb.MembershipReports{Reports: result.Reports}, nil
}
