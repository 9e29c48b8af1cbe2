package account

import (
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

func (f *fixture) readReviewScope(caller, device string) *ReviewScope {
	scope, err := ReadReviewScope(f.store, &servicepb.Caller{User: testUser, DeviceKey: []byte(caller)}, []byte(device))
	requireEqual(f.TB, "the error", err, nil)
	return scope
}

func TestReviewListsADeviceThatAnEarlierReleaseLinked(t *testing.T) {
	f := newFixture(t)
	f.store.CommandVersion = shard.Version3
	f.linkDevice("watch", "phone", "laptop", "tablet")
	requireEqual(t, "the stored approver", string(getDevice(f.store, testUser, []byte("watch")).Device.ApprovedBy), "")
	f.store.CommandVersion = shard.Version4
	f.requireSuccess(f.applyRevoke("laptop", &accountpb.Revoke{DeviceKey: []byte("phone")}))
	devices := f.readReviewScope("laptop", "phone").Review.Devices
	if len(devices) != 2 || string(devices[1].ApprovedBy) != "phone" || devices[1].ApprovedUnixMs == 0 {
		t.Fatalf("the review lists %v, expected the tablet, and the watch with its approver and time", devices)
	}
}

func TestRestoreKeepsADecision(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.applyRevoke("laptop", &accountpb.Revoke{DeviceKey: []byte("phone")}))
	backup := f.store.Clone()
	for _, step := range []*accountpb.DecideReview{{RevokedKeys: [][]byte{[]byte("tablet")}}, {ClosingRevocationCount: 2}} {
		step.DeviceKey = []byte("phone")
		f.requireSuccess(f.applyCommand("laptop", &accountpb.Command{Body: &accountpb.Command_DecideReview{DecideReview: step}}))
	}
	f.restoreBackup(backup, 0)
	requireEqual(t, "the number of active devices", len(f.getAccount().ActiveKeys), 1)
	for _, device := range []string{"phone", "tablet"} {
		requireEqual(t, "IsDecided of "+device, f.readReviewScope("laptop", device).IsDecided, true)
	}
}
