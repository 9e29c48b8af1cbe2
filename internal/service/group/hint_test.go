package group_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// screenMessage returns what a leader would propose for command, or command if it would refuse that.
func screenMessage(leader *group.Machine, store shard.Reader, id group.ID, user string, command []byte) (screened []byte) {
	_ = group.ReadSnapshot(store, func(view *group.View) error {
		if screened = leader.ScreenInCache(slices.Clone(command), func() bool { return view.HasLeaf(id, user) }); screened == nil {
			screening, _ := view.ScreenMessage(slices.Clone(command), group.SenderAbilities{CanDeposit: true})
			screened = screening.Command
		}
		return nil
	})
	if screened == nil {
		return command
	}
	return screened
}

// encodeWithHints returns command without and with the hints of leader.
func encodeWithHints(leader *group.Machine, store shard.Reader, command *grouppb.Command, user string) [2][]byte {
	plain, hints := grouptest.Must(group.EncodeCommand(command)), leader.FindHints(command.GroupId)
	_ = group.ReadSnapshot(store, func(view *group.View) error {
		command.Hints = view.CompleteHints(hints, group.ID(command.GroupId), user)
		return nil
	})
	return [2][]byte{plain, grouptest.Must(group.EncodeCommand(command))}
}

// subscribe reports whether the cache lacked what a subscription needs.
func subscribe(machine *group.Machine, store shard.Reader, id group.ID, user string) (hasMissed bool) {
	query, _ := startHeadQuery(machine, id, user)
	_ = group.ReadSnapshot(store, query.ReadMisses)
	machine.FinishHeadQuery(query)
	return query.HasMisses()
}

// The first replica gets no hints. The others get them after a random delay, and evict or restart meanwhile.
func TestOutdatedHintsNeverAffectAResult(t *testing.T) {
	tier.SkipIfShort(t)
	const groupCount, userCount = 24, 3
	random, authority := rand.New(rand.NewPCG(3, 4)), grouptest.NewAuthority()
	admitter, owner := group.NewAdmitter(authority.IssuerKeys, authority.SenderKey), authority.NewMember("owner")
	var machines []*group.Machine
	var stores []*shard.MemoryStore
	for _, cacheBytes := range []int{1 << 20, 1 << 20, 1 << 20, 0, 1500, 2500, 4000, 9000} {
		machines, stores = append(machines, newMachine(cacheBytes)), append(stores, shard.NewMemoryStore())
	}
	applyEverywhere := func(plain, hinted []byte) {
		expected := machines[0].Apply(stores[0], plain).(*group.Result)
		for index := 1; index < len(machines); index++ {
			result := machines[index].Apply(stores[index], hinted).(*group.Result)
			if result.Sequence != expected.Sequence || fmt.Sprint(result.Err) != fmt.Sprint(expected.Err) {
				t.Fatalf("replica %d: sequence %d and error %v, expected %d and %v",
					index, result.Sequence, result.Err, expected.Sequence, expected.Err)
			}
		}
	}
	for index := range byte(groupCount) {
		id := group.ID{index}
		creation := encodeAdmission(id, grouptest.Must(admitter.AdmitCreation(id, owner.User, owner.BuildCreation(id), 0)))
		applyEverywhere(creation, creation)
	}
	var delayed [][2][]byte
	for step := range 20_000 {
		id, user := group.ID{byte(random.IntN(1 + random.IntN(groupCount)))}, fmt.Sprint("user", random.IntN(userCount))
		command := &grouppb.Command{GroupId: id[:]}
		var position group.Position
		var isMember bool
		_ = group.ReadSnapshot(stores[0], func(view *group.View) error {
			position, isMember = view.GetPosition(id), view.HasLeaf(id, user)
			return nil
		})
		switch choice := random.IntN(100); {
		case choice < 3:
			machines[1].ResetCaches()
			machines[2] = newMachine(1 << 20)
		case choice < 13:
			command.Body = &grouppb.Command_Commit{Commit: &grouppb.Commit{
				Record:  &korvelv1.Record{Kind: korvelv1.Record_COMMIT, Epoch: position.Epoch, User: owner.User},
				Next:    &grouppb.Epoch{AttemptHash: fmt.Append(nil, step)},
				Changes: []*grouppb.MemberChange{{User: user, State: korvelv1.Membership_MEMBER, JoinKind: korvelv1.GetJoinResponse_WELCOME}},
			}}
		case choice < 16: // The committer may have been removed by the time it is applied.
			command.Body = &grouppb.Command_Commit{Commit: &grouppb.Commit{
				Record: &korvelv1.Record{Kind: korvelv1.Record_COMMIT, Epoch: position.Epoch, User: user},
				Next:   &grouppb.Epoch{AttemptHash: fmt.Append(nil, step)},
			}}
			leader := random.IntN(len(machines))
			delayed, command.Body = append(delayed, encodeWithHints(machines[leader], stores[leader], command, user)), nil
		case choice < 22: // A subscription caches a group without Apply.
			index := random.IntN(len(machines))
			subscribe(machines[index], stores[index], id, user)
		case choice < 29 && isMember: // Without proposals, this removal appends no record.
			command.Body = &grouppb.Command_Expel{Expel: &grouppb.Expel{Epoch: position.Epoch, Users: []string{user}}}
		case random.IntN(12) < len(delayed):
			index := random.IntN(len(delayed))
			applyEverywhere(delayed[index][0], delayed[index][1])
			delayed = slices.Delete(delayed, index, index+1)
		default:
			plain := encodeMessageInEpoch(id, position.Epoch, user, step, 0, position.Head)
			leader := random.IntN(len(machines))
			delayed = append(delayed, [2][]byte{plain, screenMessage(machines[leader], stores[leader], id, user, plain)})
		}
		if command.Body != nil {
			encoded := grouptest.Must(group.EncodeCommand(command))
			applyEverywhere(encoded, encoded)
		}
	}
	for index, store := range stores {
		if !maps.Equal(copyRows(store), copyRows(stores[0])) {
			t.Errorf("the store of replica %d differs", index)
		}
	}
}

// writeOnlyStore fails a test that reads a row.
type writeOnlyStore struct {
	shard.Store
	t *testing.T
}

func (s writeOnlyStore) Get(key []byte) ([]byte, bool) {
	s.t.Errorf("Apply read key %x", key)
	return s.Store.Get(key)
}

func TestHintedMessageOfAnUncachedGroupReadsNoRow(t *testing.T) {
	g, follower, otherID := newTestGroup(3), newMachine(1<<20), group.ID{0xff}
	admitter, owner := group.NewAdmitter(g.authority.IssuerKeys, g.authority.SenderKey), g.authority.NewMember("owner")
	follower.Apply(g.store, encodeAdmission(otherID, grouptest.Must(admitter.AdmitCreation(otherID, owner.User, owner.BuildCreation(otherID), 0))))
	command := screenMessage(newMachine(0), g.store, g.id, "user1", encodeMessageInEpoch(g.id, 1, "user1", 0, 0, 2))
	if result := follower.Apply(writeOnlyStore{g.store, t}, command).(*group.Result); result.Sequence != 3 {
		t.Errorf("sequence %d and error %v, expected sequence 3", result.Sequence, result.Err)
	}
}

func TestHintedCommitOfAnUncachedGroupReadsNoRow(t *testing.T) {
	g, follower, otherID := newTestGroup(3), newMachine(1<<20), group.ID{0xff}
	admitter, owner := group.NewAdmitter(g.authority.IssuerKeys, g.authority.SenderKey), g.authority.NewMember("owner")
	follower.Apply(g.store, encodeAdmission(otherID, grouptest.Must(admitter.AdmitCreation(otherID, owner.User, owner.BuildCreation(otherID), 0))))
	commit := grouptest.Must(g.admitCommit(g.creator.BuildCommit(nil))).Command
	command := &grouppb.Command{GroupId: g.id[:], Body: &grouppb.Command_Commit{Commit: commit}}
	hinted := encodeWithHints(newMachine(0), g.store, command, g.creator.User)[1]
	if result := follower.Apply(writeOnlyStore{g.store, t}, hinted).(*group.Result); result.Sequence != 3 {
		t.Errorf("sequence %d and error %v, expected sequence 3", result.Sequence, result.Err)
	}
}

// Messages move groups between the decoded and the encoded form, which leaves dead records.
func TestCacheKeepsEverySubscribedGroupInAFewHundredBytes(t *testing.T) {
	const groupCount, bytesPerGroup = 1000, 320
	random, authority, store := rand.New(rand.NewPCG(5, 6)), grouptest.NewAuthority(), shard.NewMemoryStore()
	admitter, owner := group.NewAdmitter(authority.IssuerKeys, authority.SenderKey), authority.NewMember("owner")
	machine, ids := newMachine(groupCount*bytesPerGroup), make([]group.ID, groupCount)
	for index := range ids {
		id := group.ID{byte(index), byte(index >> 8)}
		ids[index] = id
		machine.Apply(store, encodeAdmission(id, grouptest.Must(admitter.AdmitCreation(id, owner.User, owner.BuildCreation(id), 0))))
	}
	machine.ResetCaches()
	for _, id := range ids {
		subscribe(machine, store, id, owner.User)
	}
	for step := range 5000 {
		id := ids[random.IntN(groupCount/2)]
		command := encodeMessageInEpoch(id, 0, owner.User, step, 0, machine.FindPosition(id, owner.User).Head)
		if err := machine.Apply(store, command).(*group.Result).Err; err != nil {
			t.Fatal(err)
		}
	}
	for _, id := range ids {
		if subscribe(machine, store, id, owner.User) {
			t.Fatalf("group %x is no longer cached", id)
		}
	}
}

// A new leader proposes a message of an epoch that it has not applied yet without screening it.
func TestApplyRefusesAMessageThatAnEvictedUserCouldNotRead(t *testing.T) {
	g, machine := newTestGroup(3), newMachine(1<<20)
	seal := &servicepb.SealRequest{User: "user2", RevocationCount: 1, DeviceKeys: [][]byte{{1}}}
	eviction := &grouppb.Commit{
		Record:  &korvelv1.Record{Kind: korvelv1.Record_COMMIT, Epoch: 1, User: "user1"},
		Next:    &grouppb.Epoch{},
		Changes: []*grouppb.MemberChange{{User: "user2", State: korvelv1.Membership_EVICTED}},
	}
	machine.Apply(g.store, grouptest.Must(group.EncodeCommand(&grouppb.Command{Body: &grouppb.Command_Seal{Seal: seal}})))
	machine.Apply(g.store, encodeAdmission(g.id, &group.Admission{Command: eviction}))
	result := machine.Apply(g.store, encodeMessageInEpoch(g.id, 2, "user1", 0, 0, 3)).(*group.Result)
	if !errors.Is(result.Err, group.ErrDepositRequired) {
		t.Errorf("sequence %d and error %v, expected ErrDepositRequired", result.Sequence, result.Err)
	}
}
