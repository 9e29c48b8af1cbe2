package accountservice

import (
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestReservationOfAFailedEnrolmentOnlyDelaysAnotherName(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		call := deviceCall{service: &service{router: f.cluster.Router(2)}, ctx: f.Context()}
		reserveName := func(name string) error {
			return call.requestReservation(&servicepb.Binding{SubjectDigest: []byte("subject"), Name: name})
		}
		requireEqual(f, "the first error", reserveName("ama"), nil)
		if err := reserveName("yaw"); !korvelv1.GetErrorCode(err).IsRetryable() || strings.Contains(err.Error(), "shard") {
			f.Fatalf("the error is %v, expected a retryable one that blames no shard", err)
		}
		advanceClock(15 * time.Second)
		requireEqual(f, "the last error", reserveName("yaw"), nil)
	})
}

func TestReservationEndsWhenAnotherSubjectHasItsUserID(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		call := deviceCall{service: &service{router: f.cluster.Router(2)}, ctx: f.Context()}
		for subject, expected := range map[string]korvelv1.Error_Code{"other": 0, testUser: korvelv1.Error_UNAVAILABLE} {
			digest := account.ComputeSubjectDigest("", subject)
			requireEqual(f, "the first error", call.requestReservation(&servicepb.Binding{SubjectDigest: digest, Name: testUser}), nil)
			err := call.requestReservation(&servicepb.Binding{SubjectDigest: digest, Name: "yaw"})
			requireEqual(f, "the code for subject "+subject, korvelv1.GetErrorCode(err), expected)
		}
	})
}
