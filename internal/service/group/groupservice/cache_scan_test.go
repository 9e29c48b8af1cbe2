package groupservice

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

// slowFollower blocks its snapshot reads until readPermit is closed.
type slowFollower struct {
	shard.Replica
	isPreferredLeader bool
	readPermit        chan struct{}
	readCount         atomic.Int32
}

func (r *slowFollower) IsPreferredLeader() bool { return r.isPreferredLeader }

func (r *slowFollower) ViewSnapshot(read func(shard.Reader) error) error {
	r.readCount.Add(1)
	<-r.readPermit
	return r.Replica.ViewSnapshot(read)
}

func TestPreferredFollowerScansOnceForLeadershipAndLargeQuery(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		replica := &slowFollower{Replica: f.cluster.Replica(groupShard), readPermit: make(chan struct{})}
		factory := NewFactory(Config{IssuerKeys: f.authority.IssuerKeys, SenderKey: f.authority.SenderKey})
		s := factory(replica, nil).(*service)
		expectReadCount := func(state string, expected int32) {
			synctest.Wait()
			if count := replica.readCount.Load(); count != expected {
				f.Errorf("%s: the store was read %d times, expected %d", state, count, expected)
			}
		}
		s.ObserveApplied(nil)
		expectReadCount("ordinary follower", 0)
		replica.isPreferredLeader = true
		s.ObserveApplied(nil)
		s.ObserveApplied(nil)
		expectReadCount("preferred follower", 1)

		fillCache := s.prepareCacheScan(f.Context())
		go fillCache()
		topics := slices.Repeat([]servicepb.GroupTopic{{ID: f.id, User: f.members[1].User}}, headsPerRead+1)
		responses := make(chan *servicepb.HeadsResponse)
		go func() {
			response, _ := s.getHeads(f.Context(), servicepb.NewGroupHeadsRequest(topics))
			responses <- response
		}()
		expectReadCount("leader during the scan", 1)
		close(replica.readPermit)
		heads, err := (<-responses).ListGroupHeads(len(topics))
		if err != nil || heads[headsPerRead].HeadSequence != 2 || heads[headsPerRead].ReadableSequence != servicepb.UnlimitedSequence {
			f.Errorf("the query returned error %v and heads %v, expected head 2 of a member", err, heads)
		}
		expectReadCount("leader after the scan", 1)
	})
}
