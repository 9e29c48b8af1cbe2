package account

import (
	"time"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// subjectReservationLifetime outlasts an enrolment. After that, a lookup finds its account.
const subjectReservationLifetime = 15 * time.Second

// reserveSubject orders the enrolments of one subject, whose names select different shards. binding has the user ID as its name.
func (t *transaction) reserveSubject(binding *servicepb.Binding, takenUser string) error {
	key := tableReservation.buildKey(binding.SubjectDigest)
	row := getRow[accountpb.SubjectReservation](t.store, key)
	if t.unixMs < row.GetExpiryUnixMs() && row.Name != binding.Name && row.Name != takenUser {
		t.result.ReservedUser = row.Name
		return korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS,
			"the user %q has begun to enrol as %q in the last %v", binding.Name, row.Name, subjectReservationLifetime)
	}
	expiryUnixMs := t.unixMs + subjectReservationLifetime.Milliseconds()
	t.store.Set(key, encodeRow(&accountpb.SubjectReservation{Name: binding.Name, ExpiryUnixMs: expiryUnixMs}))
	return nil
}
