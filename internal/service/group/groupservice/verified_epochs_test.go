package groupservice

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) reportVerifiedEpochs(user string, deviceKey []byte, request *korvelv1.ReportVerifiedEpochsRequest) {
	input := &servicepb.DeviceRequest{Caller: &servicepb.Caller{User: user, DeviceKey: deviceKey, ClientVersion: korvelv1.ClientVersion4}, Request: wrapRequest(f.id, request)}
	if refusal := grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, input)).GetError(); refusal != nil {
		f.Fatalf("report_verified_epochs returned %v, expected success", refusal)
	}
}

func (f *fixture) requireDoubt(sender, member *grouptest.Member, expected bool) {
	f.Helper()
	users := f.requireSuccess(sender, &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}).GetRepairLease().UnjoinedUsers
	if slices.Contains(users, member.User) != expected {
		f.Fatalf("unjoined_users is %q, expected it to contain %q: %t", users, member.User, expected)
	}
}

func TestOnlyASurvivingSiblingsReportExemptsARevokedPath(t *testing.T) {
	for _, name := range []string{
		"valid", "by the revoked device", "by another user", "later epochs", "earlier epochs", "future epoch", "other incarnation",
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 3, func(f *fixture) {
				sender, owner, silent, phone := f.members[0], f.members[1], f.members[2], generateDeviceKey()
				f.commitProposals(owner)
				f.commitProposals(sender)
				const ownerEpoch = 2
				user, deviceKey := owner.User, phone
				request := &korvelv1.ReportVerifiedEpochsRequest{FirstEpoch: ownerEpoch, LastEpoch: ownerEpoch + 1}
				switch name {
				case "by the revoked device":
					deviceKey = []byte(owner.User)
				case "by another user":
					user = sender.User
				case "later epochs":
					request.FirstEpoch++
				case "earlier epochs":
					request.FirstEpoch, request.LastEpoch = 0, ownerEpoch-1
				case "future epoch":
					request.LastEpoch++
				case "other incarnation":
					request.AfterSequence = korvelv1.ComputeIncarnationStart(1)
				}
				f.reportVerifiedEpochs(user, deviceKey, request)
				f.sealMember(owner, 1, phone)
				f.requireDoubt(sender, silent, name != "valid")
				f.sealMember(owner, 2, generateDeviceKey())
				f.requireDoubt(sender, silent, true)
			})
		})
	}
}
