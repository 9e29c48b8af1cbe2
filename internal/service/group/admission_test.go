package group_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// testGroup is a group whose commits are admitted and applied directly.
type testGroup struct {
	id        group.ID
	authority *grouptest.Authority
	admitter  *group.Admitter
	store     *shard.MemoryStore
	epoch     *group.Epoch
	creator   *grouptest.Member
}

func newTestGroup(memberCount int) *testGroup {
	authority := grouptest.NewAuthority()
	g := &testGroup{
		id: group.ID{1}, authority: authority, admitter: group.NewAdmitter(authority.IssuerKeys, authority.SenderKey),
		store: shard.NewMemoryStore(), creator: authority.NewMember("creator"),
	}
	g.applyAdmission(grouptest.Must(g.admitter.AdmitCreation(g.id, g.creator.User, g.creator.BuildCreation(g.id), 0)))
	var adds []*mls.Proposal
	for index := 1; index < memberCount; index++ {
		adds = append(adds, authority.NewMember(fmt.Sprint("user", index)).BuildAdd())
	}
	g.creator.ProcessRecords(g.applyAdmission(grouptest.Must(g.admitCommit(g.creator.BuildCommit(nil, adds...)))).Records)
	return g
}

func (g *testGroup) applyAdmission(admission *group.Admission) *group.Result {
	g.epoch = admission.Next
	return newMachine(0).Apply(g.store, encodeAdmission(g.id, admission)).(*group.Result)
}

func (g *testGroup) admitCommit(request *korvelv1.CommitRequest) (*group.Admission, error) {
	handshake, err := group.ParseCommit(g.id, g.creator.User, request)
	if err != nil {
		return nil, err
	}
	return g.admitter.AdmitCommit(g.epoch, handshake, nil, nil)
}

func (g *testGroup) loadEpoch(reader shard.Reader) (epoch *group.Epoch, err error) {
	err = group.ReadSnapshot(reader, func(view *group.View) error {
		stored, err := view.ReadEpoch(g.id, g.epoch.Public.Epoch())
		if err == nil {
			epoch, err = g.admitter.DecodeEpoch(stored)
		}
		return err
	})
	return epoch, err
}

// Release 0.3.0 let an addition take the leaf of an evicted user.
func TestEvictedUserRejoinsAFullGroupThatTakesNoAddition(t *testing.T) {
	tier.SkipIfShort(t)
	g := newTestGroup(korvelv1.MaxGroupMembers)
	evicted := g.authority.NewMember("evicted")
	state := &korvelv1.GetGroupInfoResponse{GroupInfo: g.creator.SignGroupInfo(), Tree: grouptest.Must(g.epoch.Public.Tree().Marshal())}
	admitCommit := func(request *korvelv1.CommitRequest) (*group.Admission, error) {
		return g.admitter.AdmitCommit(g.epoch, grouptest.Must(group.ParseCommit(g.id, evicted.User, request)), nil, nil)
	}
	request := evicted.BuildExternalCommit(state)
	rejoin, err := admitCommit(request)
	if err != nil {
		t.Fatalf("the rejoin returned %v, expected success", err)
	}
	g.epoch = rejoin.Next
	evicted.ProcessRecords([]*korvelv1.Record{{Sequence: evicted.Cursor + 1, Kind: korvelv1.Record_COMMIT, Body: request.Commit}})
	_, err = admitCommit(evicted.BuildCommit(nil))
	if err != nil {
		t.Errorf("a later update returned %v, expected success", err)
	}
	_, err = admitCommit(evicted.BuildCommit(nil, g.authority.NewMember("newcomer").BuildAdd()))
	if korvelv1.GetErrorCode(err) != korvelv1.Error_TOO_LARGE {
		t.Errorf("an addition returned %v, expected TOO_LARGE", err)
	}
}

// FuzzAdmission replaces a byte range in one field of otherwise valid requests. Each must get a
// typed refusal, or yield an epoch that can be stored and loaded.
func FuzzAdmission(f *testing.F) {
	const fieldCount = 10
	for field := range uint8(fieldCount) {
		for _, offset := range []uint16{0, 3, 29, 40, 200, 1<<16 - 1} {
			f.Add(field, offset, uint8(1), []byte{0xff})
		}
	}
	f.Fuzz(func(t *testing.T, field uint8, offset uint16, removedCount uint8, inserted []byte) {
		cryptotest.SetGlobalRandom(t, 1)
		g := newTestGroup(2)
		user, sibling := g.creator.User, g.authority.NewMember(g.creator.User)
		creation := sibling.BuildCreation(g.id)
		g.creator.IssueCredential(1)
		state := &korvelv1.GetGroupInfoResponse{
			GroupInfo: g.creator.SignGroupInfo(), Tree: grouptest.Must(g.epoch.Public.Tree().Marshal()),
		}
		commit := g.creator.BuildCommit(nil, g.authority.NewMember("joiner").BuildAdd(), mls.NewRemoveProposal(1))
		resync, update, message := g.creator.BuildExternalCommit(state, g.creator.BuildRemove()), g.creator.BuildUpdate(), g.creator.BuildMessage("text")
		target := [fieldCount]*[]byte{
			&creation.GroupInfo, &creation.Tree, &commit.Commit, &commit.Welcome, &commit.CompactGroupInfo, &commit.GroupInfo,
			&resync.Commit, &update.Proposal, &message.Message, &state.GroupInfo,
		}[field%fieldCount]
		start := int(offset) % (len(*target) + 1)
		*target = slices.Concat((*target)[:start], inserted, (*target)[min(start+int(removedCount), len(*target)):])

		requireTypedError := func(_ any, err error) {
			if err != nil && korvelv1.GetErrorCode(err) == korvelv1.Error_UNSPECIFIED && !errors.Is(err, group.ErrConflict) {
				t.Fatalf("untyped error: %v", err)
			}
		}
		requireTypedError(g.admitter.AdmitCreation(g.id, user, creation, 0))
		requireTypedError(group.EncodeMessage(g.id, user, nil, message, 1))
		handshake, err := group.ParseUpdate(g.id, user, update.Proposal)
		requireTypedError(nil, err)
		if err == nil {
			requireTypedError(group.AdmitUpdate(g.epoch, handshake))
		}
		for _, request := range []*korvelv1.CommitRequest{commit, resync} {
			branch := *g
			branch.store = g.store.Clone()
			admission, err := branch.admitCommit(request)
			requireTypedError(nil, err)
			if err == nil {
				result := branch.applyAdmission(admission)
				if _, err := branch.loadEpoch(branch.store); err != nil || result.Err != nil {
					t.Fatalf("apply: %v, load: %v", result.Err, err)
				}
			}
		}
	})
}

// BenchmarkAdmitCommit admits a path update in a tree with a blank interior.
func BenchmarkAdmitCommit(b *testing.B) {
	for _, memberCount := range []int{2, 50, 500, 5000} {
		g := newTestGroup(memberCount)
		request := g.creator.BuildCommit(nil)
		for _, isCached := range []bool{true, false} {
			b.Run(fmt.Sprintf("members=%d/cached=%t", memberCount, isCached), func(b *testing.B) {
				for b.Loop() {
					if !isCached {
						g.epoch = grouptest.Must(g.loadEpoch(g.store))
					}
					b.ReportMetric(float64(len(grouptest.Must(g.admitCommit(request)).Command.Tree)), "tree-bytes")
				}
			})
		}
	}
}
