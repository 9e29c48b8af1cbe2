package wake

import (
	"context"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// singleMemberReplica gives every group the member "kofi".
type singleMemberReplica struct{ uniformReplica }

type singleMemberReader struct{ shard.Reader }

func (singleMemberReplica) ViewSnapshot(read func(shard.Reader) error) error {
	return read(singleMemberReader{})
}

func (singleMemberReader) Scan(prefix, _ []byte, visit func(key, value []byte) bool) {
	row, _ := (&grouppb.Member{State: korvelv1.Membership_MEMBER}).MarshalVT()
	visit(slices.Concat(prefix, []byte("kofi")), row)
}

// outageRouter fails every call before recoveryTime, and passes on the payloads of later ones.
type outageRouter struct {
	shard.Router
	recoveryTime time.Time
	payloads     chan string
}

func (outageRouter) Layout() shard.Layout {
	return shard.Layout{AccountShardCount: 1, GroupShardCount: 1}
}

func (r outageRouter) CallAsync(_ context.Context, _ shard.ID, _ shard.Method, payload []byte, callback func([]byte, error)) {
	if time.Now().Before(r.recoveryTime) {
		callback(nil, shard.ErrNotApplied)
		return
	}
	r.payloads <- string(payload)
	callback(nil, nil)
}

func TestReportSurvivesALongOutageOfTheAccountShard(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const outage = 5 * time.Minute
		router := outageRouter{recoveryTime: time.Now().Add(outage), payloads: make(chan string, 1024)}
		factory := NewHook(Config{}).WrapGroupFactory(func(shard.Replica, shard.Router) shard.Service { return nil })
		s := factory(singleMemberReplica{}, router).(*groupService)
		s.senders.addValue(group.ID{}, "ama")
		ctx, cancel := context.WithTimeout(t.Context(), outage+time.Minute)
		defer cancel()
		s.reportRecipients(ctx)
		if count := len(router.payloads); count != 1 || <-router.payloads != `["kofi"]` {
			t.Errorf("the account shard got %d reports, expected one for kofi", count)
		}
	})
}
