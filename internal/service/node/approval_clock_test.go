package node_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An administrator whose clock is ahead approves a thief's code. A colleague with a correct clock must be able to replace it.
func TestCorrectionOfAnApprovalFromAFastClock(t *testing.T) {
	for name, offset := range map[string]time.Duration{"trigger": 10 * time.Minute, "control": 0} {
		t.Run(name, func(t *testing.T) {
			ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
			g := compromisedGateway{T: t, Fixture: f, ctx: ctx}
			enrolUser(ctx, t, f, "kojo")
			token := mustSucceed(admin.ObtainBoundToken(ctx, f.Cluster.SignIn(signin.DevelopmentAdministrator)))
			approveKey := func(key string, requestTime time.Time, expected codes.Code) {
				code := korvelv1.FormatRecoveryCode("kojo", korvelv1.ComputeKeyFingerprint("kojo", []byte(key)))
				request := &korvelv1.ApproveAccountRecoveryRequest{User: "kojo", RecoveryCode: code, RequestedUnixMs: requestTime.UnixMilli()}
				expectSignedCall(g, token, g.dialAdmin(0).ApproveRecovery, request, expected)
			}
			expected := codes.OK
			if offset > 0 {
				expected = codes.InvalidArgument
			}
			approveKey("a key of the thief", time.Now().Add(offset), expected)
			approveKey("a key of the owner", time.Now(), codes.OK)
		})
	}
}
