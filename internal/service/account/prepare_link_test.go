package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) prepareLink(approver, device string) *Result {
	body := &accountpb.Command_PrepareLink{PrepareLink: &korvelv1.PrepareLinkRequest{DeviceKey: []byte(device)}}
	return f.applyCommand(approver, &accountpb.Command{Body: body})
}

func TestApprovalEndsWithTheLinkOrAnyRevocation(t *testing.T) {
	f := newFixture(t)
	requireApproved := func(expected string) {
		t.Helper()
		requireEqual(t, "ApprovedKeys", fmt.Sprintf("%s", f.getAccount().ApprovedKeys), expected)
	}
	f.requireSuccess(f.requestLink("desktop", 0))
	f.requireSuccess(f.requestLink("watch", 0))
	f.requireCode(f.prepareLink("desktop", "desktop"), korvelv1.Error_PERMISSION_DENIED)
	for _, device := range []string{"desktop", "watch", "desktop", "phone", "unknown"} {
		f.requireSuccess(f.prepareLink("laptop", device))
	}
	requireApproved("[desktop watch]")
	f.requireSuccess(f.addDevice("desktop", "phone", "laptop", "tablet"))
	requireApproved("[watch]")
	f.revokeDevice("laptop")
	f.requireCode(f.prepareLink("laptop", "watch"), korvelv1.Error_DEVICE_REVOKED)
	requireApproved("[]")
}
