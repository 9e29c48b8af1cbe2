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
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func newMachine(cacheBytes int) *group.Machine {
	return group.NewMachine(func() int { return cacheBytes })
}

func encodeAdmission(id group.ID, admission *group.Admission) []byte {
	return grouptest.Must(group.EncodeCommand(&grouppb.Command{GroupId: id[:], Body: &grouppb.Command_Commit{Commit: admission.Command}}))
}

func encodeMessage(id group.ID, user string, generation, content int, cursor uint64) []byte {
	return encodeMessageInEpoch(id, 0, user, generation, content, cursor)
}

func encodeMessageInEpoch(id group.ID, epoch uint64, user string, generation, content int, cursor uint64) []byte {
	return grouptest.Must(group.EncodeMessage(id, user, nil, buildSendRequest(id, epoch, generation, content, cursor), 1))
}

func buildSendRequest(id group.ID, epoch uint64, generation, content int, cursor uint64) *korvelv1.SendRequest {
	message := mls.Message{Private: &mls.PrivateMessage{GroupID: id[:], Epoch: epoch, ContentType: mls.ContentApplication, Ciphertext: fmt.Append(nil, generation, content)}}
	return &korvelv1.SendRequest{Message: message.Marshal(), GenerationId: fmt.Append(nil, generation), AfterSequence: cursor}
}

func copyRows(store shard.Reader) map[string]string {
	rows := map[string]string{}
	store.Scan(nil, nil, func(key, value []byte) bool { rows[string(key)] = string(value); return true })
	return rows
}

// Replicas restart at different times and have different cache limits, and must still agree.
func TestDuplicateDetectionMatchesAModelWithAnyCache(t *testing.T) {
	const groupCount = 4
	type generation struct {
		cursor, sequence uint64
		content          int
		senderTag        uint32
	}
	random, authority := rand.New(rand.NewPCG(1, 2)), grouptest.NewAuthority()
	admitter, member := group.NewAdmitter(authority.IssuerKeys, authority.SenderKey), authority.NewMember("user")
	machines := []*group.Machine{newMachine(1 << 20), newMachine(1 << 20), newMachine(0)}
	stores := []*shard.MemoryStore{shard.NewMemoryStore(), shard.NewMemoryStore(), shard.NewMemoryStore()}
	applyEverywhere := func(command []byte, expectedSequence uint64, expectedCode korvelv1.Error_Code) {
		if random.IntN(20) == 0 {
			machines[1].ResetCaches()
		}
		for index, machine := range machines {
			if result := machine.Apply(stores[index], command).(*group.Result); result.Sequence != expectedSequence || korvelv1.GetErrorCode(result.Err) != expectedCode {
				t.Fatalf("replica %d: sequence %d and error %v, expected %d and %s",
					index, result.Sequence, result.Err, expectedSequence, expectedCode)
			}
		}
	}
	var generations [groupCount][]generation
	for index := range byte(groupCount) {
		id := group.ID{index}
		applyEverywhere(encodeAdmission(id, grouptest.Must(admitter.AdmitCreation(id, member.User, member.BuildCreation(id), 0))), 1, 0)
	}
	for range 5000 {
		groupIndex, content := random.IntN(groupCount), random.IntN(2)
		id, used := group.ID{byte(groupIndex)}, generations[groupIndex]
		encode := func(number int, g generation) []byte {
			request := buildSendRequest(id, 0, number, content, g.cursor)
			request.SenderTag = g.senderTag
			return grouptest.Must(group.EncodeMessage(id, member.User, nil, request, 1))
		}
		if len(used) == 0 || random.IntN(2) == 0 {
			head := uint64(len(used) + 1)
			next := generation{cursor: head - random.Uint64N(min(head, 8)), sequence: head + 1, content: content}
			next.senderTag = 2 * uint32(max(0, random.IntN(12)-9))
			if slices.ContainsFunc(used[next.cursor-1:], func(g generation) bool { return g.senderTag != next.senderTag }) {
				applyEverywhere(encode(len(used), next), 0, korvelv1.Error_DUPLICATE_GENERATION)
				continue
			}
			applyEverywhere(encode(len(used), next), next.sequence, 0)
			generations[groupIndex] = append(used, next)
		} else if number := random.IntN(len(used)); content == used[number].content {
			applyEverywhere(encode(number, used[number]), used[number].sequence, 0)
		} else {
			applyEverywhere(encode(number, used[number]), 0, korvelv1.Error_DUPLICATE_GENERATION)
		}
	}
	if expected := copyRows(stores[0]); !maps.Equal(copyRows(stores[1]), expected) || !maps.Equal(copyRows(stores[2]), expected) {
		t.Fatal("the replicas' stores differ")
	}
}

func TestReplicaStopsAtACommandOfAnUnknownVersion(t *testing.T) {
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, group.ErrUnreadable) {
			t.Fatalf("Apply ended with %v, expected ErrUnreadable", err)
		}
	}()
	newMachine(0).Apply(shard.NewMemoryStore(), []byte{0x20})
}

func TestCacheKeepsUsedEntriesWithinItsLimit(t *testing.T) {
	cache, retainedCount := group.NewCache[int](100), 0
	for index := range 200 {
		cache.Put(group.ID{byte(index)}, index, 10)
		if _, found := cache.Get(group.ID{}); !found {
			t.Fatalf("the entry in use was dropped after %d insertions", index)
		}
	}
	for index := range 200 {
		if _, found := cache.Peek(group.ID{byte(index)}); found {
			retainedCount++
		}
	}
	if retainedCount > 10 {
		t.Fatalf("%d entries of 10 bytes are retained, the limit is 100 bytes", retainedCount)
	}
}
