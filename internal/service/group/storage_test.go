package group_test

import (
	"bytes"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type countingReader struct {
	shard.Reader
	readCount int
}

func (r *countingReader) Get(key []byte) ([]byte, bool) {
	r.readCount++
	return r.Reader.Get(key)
}

func TestLoadingAnEpochReadsFewRows(t *testing.T) {
	tier.SkipIfShort(t)
	const maxReadCount = 2 + 2*15
	g := newTestGroup(400)
	for index := range 280 {
		g.creator.ProcessRecords(g.applyAdmission(grouptest.Must(g.admitCommit(g.creator.BuildCommit(nil)))).Records)
		reader := &countingReader{Reader: g.store}
		loaded := grouptest.Must(g.loadEpoch(reader))
		if reader.readCount > maxReadCount || !bytes.Equal(grouptest.Must(loaded.Public.Tree().Marshal()), grouptest.Must(g.creator.Group.Tree().Marshal())) {
			t.Fatalf("epoch %d has another tree, or took %d reads, expected at most %d", loaded.Public.Epoch(), reader.readCount, maxReadCount)
		}
		if index%7 == 0 {
			g.epoch = loaded
		}
	}
}

func startHeadQuery(machine *group.Machine, id group.ID, user string) (*group.HeadQuery, *servicepb.GroupHead) {
	heads := make([]servicepb.GroupHead, 1)
	query := group.NewHeadQuery([]servicepb.GroupTopic{{ID: id, User: user}}, heads)
	machine.StartHeadQuery(query)
	return query, &heads[0]
}

func TestHeadQueryNeverCachesOutdatedState(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		g, machine := newTestGroup(3), newMachine(1<<20)
		query, head := startHeadQuery(machine, g.id, "user1")
		if err := group.ReadSnapshot(g.store, query.ReadMisses); err != nil || head.ReadableSequence != servicepb.UnlimitedSequence {
			t.Fatalf("head %+v, error %v", head, err)
		}
		replacement := g.creator.BuildCommit(nil, mls.NewRemoveProposal(1), g.authority.NewMember("joiner").BuildAdd())
		machine.Apply(g.store, encodeAdmission(g.id, grouptest.Must(g.admitCommit(replacement))))
		if isEvicted {
			machine.ResetCaches()
		}
		machine.FinishHeadQuery(query)
		if result := machine.Apply(g.store, encodeMessage(g.id, "user1", 0, 0, 2)).(*group.Result); korvelv1.GetErrorCode(result.Err) != korvelv1.Error_NOT_MEMBER {
			t.Errorf("isEvicted=%t: the removed member's message got error %v, expected NOT_MEMBER", isEvicted, result.Err)
		}
	}
}

func TestHeadQueryCachesAllMembers(t *testing.T) {
	g, machine := newTestGroup(3), newMachine(1<<20)
	query, _ := startHeadQuery(machine, g.id, "user1")
	_ = group.ReadSnapshot(g.store, query.ReadMisses)
	machine.FinishHeadQuery(query)
	if query, head := startHeadQuery(machine, g.id, "user2"); query.HasMisses() || head.HeadSequence != 2 {
		t.Fatalf("head %+v with misses %t, expected head 2 from the cache", head, query.HasMisses())
	}
}

func TestFencedCreationStaysRefusedAfterItsFenceExpires(t *testing.T) {
	g, machine, id := newTestGroup(1), newMachine(0), group.ID{2}
	request := g.creator.BuildCreation(id)
	delayed := grouptest.Must(g.admitter.AdmitCreation(id, g.creator.User, request, 5))
	for _, command := range []*grouppb.Command{
		{Body: &grouppb.Command_Expire{Expire: &grouppb.Expire{Clock: 5, RetentionSeconds: 10}}},
		{Body: &grouppb.Command_Resolve{Resolve: &grouppb.Resolve{Attempts: []*servicepb.JoinAttempt{delayed.Joins[0].Attempt}}}},
	} {
		machine.Apply(g.store, grouptest.Must(group.EncodeCommand(command)))
	}
	for clock := uint32(5); clock <= 20; clock++ {
		expire := &grouppb.Command_Expire{Expire: &grouppb.Expire{Clock: clock, RetentionSeconds: 10}}
		machine.Apply(g.store, grouptest.Must(group.EncodeCommand(&grouppb.Command{Body: expire})))
		if machine.Apply(g.store, encodeAdmission(id, delayed)).(*group.Result).Err == nil {
			t.Fatalf("the fenced creation was applied at clock %d", clock)
		}
	}
	repeated := grouptest.Must(g.admitter.AdmitCreation(id, g.creator.User, request, 20))
	if bytes.Equal(repeated.Joins[0].Attempt.CommitHash, delayed.Joins[0].Attempt.CommitHash) {
		t.Error("a delayed report of the fenced creation would close the intent of its repetition")
	}
	if err := machine.Apply(g.store, encodeAdmission(id, repeated)).(*group.Result).Err; err != nil {
		t.Errorf("repeated creation: %v", err)
	}
}
