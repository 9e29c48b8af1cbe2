package group_test

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxRowsPerCommand is far below the number of rows that each test prepares.
const maxRowsPerCommand = 3000

// rowCountingStore counts the rows that are scanned or deleted one by one.
type rowCountingStore struct {
	shard.Store
	rowCount int
}

func (s *rowCountingStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(start, end, func(key, value []byte) bool {
		s.rowCount++
		return visit(key, value)
	})
}

func (s *rowCountingStore) Delete(key []byte) {
	s.rowCount++
	s.Store.Delete(key)
}

type countingReplica struct {
	machine *group.Machine
	store   *shard.MemoryStore
}

var countedGroup = group.ID{1}

// newCountingReplica returns a replica on which "user" has created countedGroup.
func newCountingReplica() (countingReplica, *group.Admission) {
	authority := grouptest.NewAuthority()
	admitter, member := group.NewAdmitter(authority.IssuerKeys, authority.SenderKey), authority.NewMember("user")
	creation := grouptest.Must(admitter.AdmitCreation(countedGroup, member.User, member.BuildCreation(countedGroup), 0))
	r := countingReplica{newMachine(1 << 20), shard.NewMemoryStore()}
	r.applyEncoded(encodeAdmission(countedGroup, creation))
	return r, creation
}

func (r countingReplica) applyEncoded(command []byte) (_ *group.Result, rowCount int) {
	store := &rowCountingStore{Store: r.store}
	result := r.machine.Apply(store, command).(*group.Result)
	return result, store.rowCount
}

func (r countingReplica) applyCommand(command *grouppb.Command) (_ *group.Result, rowCount int) {
	return r.applyEncoded(grouptest.Must(group.EncodeCommand(command)))
}

func (r countingReplica) refuseAttempts(id group.ID, label string, count int) {
	for index := range count {
		refuse := &grouppb.Refuse{IntentId: fmt.Append(nil, index, label)}
		r.applyCommand(&grouppb.Command{GroupId: id[:], Body: &grouppb.Command_Refuse{Refuse: refuse}})
	}
}

// invertXXH64 returns the 8 bytes whose XXH64 is hash.
func invertXXH64(hash uint64) []byte {
	const prime1, prime2, prime3 = 11400714785074694791, 14029467366897019727, 1609587929392839161
	const prime4, prime5 = 9650029242287828579, 2870177450012600261
	invertOdd := func(value uint64) uint64 {
		inverse := value
		for range 5 {
			inverse *= 2 - value*inverse
		}
		return inverse
	}
	hash = (hash ^ hash>>32) * invertOdd(prime3)
	hash = (hash ^ hash>>29 ^ hash>>58) * invertOdd(prime2)
	hash ^= hash >> 33
	hash = bits.RotateLeft64((hash-prime4)*invertOdd(prime1), -27) ^ (prime5 + 8)
	return binary.LittleEndian.AppendUint64(nil, bits.RotateLeft64(hash*invertOdd(prime1), -31)*invertOdd(prime2))
}

func TestSenderCannotMakeFingerprintsCollide(t *testing.T) {
	const messageCount, maxReadCount = 1000, 10
	r, _ := newCountingReplica()
	send := func(number, epoch, cursor uint64, senderTag uint32) (*group.Result, int) {
		request := buildSendRequest(countedGroup, epoch, int(number), 0, cursor)
		request.GenerationId, request.SenderTag = invertXXH64(number<<32), senderTag
		return r.applyEncoded(grouptest.Must(group.EncodeMessage(countedGroup, "user", nil, request, 1)))
	}
	for number := uint64(1); number <= messageCount; number++ {
		send(number, 0, number, 2)
	}
	send(messageCount, 0, 1, 2) // This fills the cache of fingerprints.
	if result, rowCount := send(messageCount, 0, 1, 2); result.Sequence != messageCount+1 || rowCount > maxReadCount {
		t.Errorf("a retry got sequence %d after %d reads, expected %d after at most %d",
			result.Sequence, rowCount, messageCount+1, maxReadCount)
	}
	if result, rowCount := send(0, 1<<32, 1, 4); result.Err == nil || rowCount > maxReadCount {
		t.Errorf("a message of epoch 2^32 got the error %v after %d reads, expected a refusal after at most %d",
			result.Err, rowCount, maxReadCount)
	}
}

func TestCommitDeletesManyFencesWithBoundedWork(t *testing.T) {
	r, commit := newCountingReplica()
	r.refuseAttempts(countedGroup, "", 4*maxRowsPerCommand)
	commit.Command.Record.Kind, commit.Command.Changes = korvelv1.Record_COMMIT, nil
	result, rowCount := r.applyEncoded(encodeAdmission(countedGroup, commit))
	if remainingCount := len(copyRows(r.store)); result.Err != nil || rowCount > maxRowsPerCommand || remainingCount > 100 {
		t.Errorf("the commit returned %v, touched %d rows and left %d", result.Err, rowCount, remainingCount)
	}
}

func TestFencesOfRefusedCreationsExpireInBoundedCommands(t *testing.T) {
	const fenceCount = 2 * maxRowsPerCommand
	r, _ := newCountingReplica()
	expireRows := func(clock uint32, expectedFenceCount int) {
		command := &grouppb.Command{Body: &grouppb.Command_Expire{Expire: &grouppb.Expire{Clock: clock, RetentionSeconds: 100}}}
		for hasMore := true; hasMore; {
			result, rowCount := r.applyCommand(command)
			if hasMore = result.HasMore; rowCount > maxRowsPerCommand {
				t.Fatalf("at clock %d, one command touched %d rows", clock, rowCount)
			}
		}
		if otherCount := len(copyRows(r.store)) - expectedFenceCount; otherCount < 0 || otherCount > 20 {
			t.Fatalf("at clock %d, the store has %d rows besides the %d expected fences", clock, otherCount, expectedFenceCount)
		}
	}
	r.refuseAttempts(group.ID{2}, "early", fenceCount)
	expireRows(50, fenceCount)
	r.refuseAttempts(group.ID{2}, "late", fenceCount)
	expireRows(120, fenceCount)
	expireRows(200, 0)
}
