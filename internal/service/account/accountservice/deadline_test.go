package accountservice

import (
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRequestThatExpiresWhileItWaitsForASlotIsDropped(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s := f.cluster.Service(accountShard).(*service)
		for slots, request := range map[chan struct{}]*korvelv1.Request{
			s.readSlots:   {Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}},
			s.uploadSlots: {Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{}}},
		} {
			for range cap(slots) {
				slots <- struct{}{}
			}
			time.AfterFunc(2*time.Second, func() { <-slots })
			ctx := traffic.WithDeadline(f.Context(), traffic.NewDeadline(time.Second))
			input := &servicepb.DeviceRequest{Caller: &servicepb.Caller{User: testUser, DeviceKey: f.phone.key}, Request: request}
			_, err := servicepb.ServeDevice.Call(ctx, f.cluster.Router(1), accountShard, input)
			if !errors.Is(err, shard.ErrDeadlinePassed) {
				f.Errorf("%T returned error %v, expected %v", request.Body, err, shard.ErrDeadlinePassed)
			}
		}
	})
}
