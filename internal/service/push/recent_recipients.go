package push

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// confirmationTimeout exceeds the time in which a gateway ends a silent connection, plus streamTimeout.
	confirmationTimeout = 3 * time.Minute
	maxUsersPerReport   = 4096
)

// recentRecipients holds the users whose pushes one gateway may still have to confirm. A gateway that stops cannot
// report them.
type recentRecipients struct {
	requestTimes map[string]time.Time
	pruneTime    time.Time
}

func (r *recentRecipients) addUsers(users []string) {
	now := time.Now()
	if r.requestTimes == nil {
		r.requestTimes = map[string]time.Time{}
	} else if now.Sub(r.pruneTime) > confirmationTimeout {
		r.deleteExpired()
	}
	for _, user := range users {
		r.requestTimes[user] = now
	}
}

func (r *recentRecipients) deleteExpired() {
	r.pruneTime = time.Now()
	maps.DeleteFunc(r.requestTimes, func(_ string, requestTime time.Time) bool {
		return r.pruneTime.Sub(requestTime) > confirmationTimeout
	})
}

func (r *recentRecipients) listUsers() []string {
	r.deleteExpired()
	return slices.Collect(maps.Keys(r.requestTimes))
}

// reportMessages makes the shard's current leader check the sessions of users again.
func (s *service) reportMessages(ctx context.Context, users []string) {
	for batch := range slices.Chunk(users, maxUsersPerReport) {
		payload, _ := json.Marshal(batch)
		s.router.CallAsync(ctx, s.id, servicepb.MethodReportMessages, payload, func([]byte, error) {})
	}
}
