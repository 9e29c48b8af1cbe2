package groupservice

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// archiveDelay is the time after which a record is in a segment.
const archiveDelay = 2*testSegmentAge + 2*time.Second

func (f *fixture) countSegments() (segmentCount int) {
	_ = f.cluster.Replica(groupShard).View(func(reader shard.Reader) error {
		shard.ScanSegments(reader, func(shard.Segment) bool { segmentCount++; return true })
		return nil
	})
	return segmentCount
}

func (f *fixture) fetchAllRecords(member *grouptest.Member, cursor uint64) (records []*korvelv1.Record) {
	for {
		page := f.fetchRecords(member, cursor).Records
		if len(page) == 0 {
			return records
		}
		records, cursor = append(records, page...), page[len(page)-1].Sequence
	}
}

func TestArchivedHistoryReadsAsItDidInTheState(t *testing.T) {
	type read struct {
		member   *grouptest.Member
		request  proto.Message
		expected *korvelv1.Response
	}
	runWithGroup(t, 1, func(f *fixture) {
		random, owner := rand.New(rand.NewPCG(1, 1)), f.members[0]
		records, reads := f.fetchRecords(owner, 0).Records, []read{}
		recordRead := func(member *grouptest.Member, request proto.Message) {
			reads = append(reads, read{member, request, f.requireSuccess(member, request)})
		}
		for step := range 240 {
			switch random.IntN(12) {
			case 0:
				joiner := f.authority.NewMember(fmt.Sprint("joiner", step))
				f.addMembers(owner, joiner)
				recordRead(joiner, &korvelv1.GetJoinRequest{})
			case 1, 2, 3:
				f.commitProposals(owner)
				recordRead(owner, &korvelv1.GetTreeRequest{Epoch: f.fetchRecords(owner, owner.Cursor).Epoch})
			case 4:
				f.cluster.ChangeLeader(groupShard)
			default:
				recordRead(owner, owner.BuildMessage(fmt.Sprint(step))) // A retry gets the first copy's sequence.
			}
			records = append(records, f.fetchRecords(owner, uint64(len(records))).Records...)
			time.Sleep(time.Duration(random.IntN(7000)) * time.Millisecond)
		}
		if segmentCount := f.countSegments(); segmentCount <= 64 {
			f.Fatalf("the shard has %d segments, too few for an index of three levels", segmentCount)
		}
		for _, earlier := range reads {
			if actual := f.submitRequest(earlier.member, earlier.request); !proto.Equal(actual, earlier.expected) {
				f.Fatalf("%T returned %.200v, expected %.200v", earlier.request, actual.String(), earlier.expected.String())
			}
		}
		// Retention then removes a growing prefix.
		for first := uint64(1); first <= uint64(len(records)); time.Sleep(testRetention/5 + time.Millisecond) {
			first = f.fetchRecords(owner, 0).FirstSequence
			for cursor := range uint64(len(records)) {
				actual := &korvelv1.FetchResponse{Records: f.fetchAllRecords(owner, cursor)}
				if expected := records[max(cursor, first-1):]; !proto.Equal(actual, &korvelv1.FetchResponse{Records: expected}) {
					f.Fatalf("the %d records after %d differ from the expected %d", len(actual.Records), cursor, len(expected))
				}
			}
		}
		if segmentCount := f.countSegments(); segmentCount != 0 {
			f.Errorf("%d segments remain after the retention period", segmentCount)
		}
	})
}

func TestStateAndLookupsDoNotGrowWithHistory(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, disk := f.members[0], f.cluster.Disk(groupShard)
		for range 80 {
			f.commitProposals(sender)
			f.requireSuccess(sender, sender.BuildMessage(string(make([]byte, 10_000))))
			time.Sleep(archiveDelay)
		}
		if stateBytes := len(bytes.Join(f.listRows(), nil)); stateBytes > 10_000 {
			f.Errorf("the state has %d bytes, expected less than one message", stateBytes)
		}
		for cursor := range uint64(160) {
			disk.ScanCount.Store(0)
			fetched := f.requireSuccess(sender, &korvelv1.FetchRequest{AfterSequence: cursor, MaxBytes: 1}).GetFetch()
			if scanCount := disk.ScanCount.Load(); fetched.Records[0].Sequence != cursor+1 || scanCount > 12 {
				f.Fatalf("the fetch after %d returned record %d with %d reads of segments", cursor, fetched.Records[0].Sequence, scanCount)
			}
		}
	})
}

func TestArchivingCrossesTheHoleInARestoredLog(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		step := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_RESTORE_GROUPS, Incarnation: 1}
		command := &grouppb.Command{Body: &grouppb.Command_Restore{Restore: step}}
		if _, err := f.cluster.Service(groupShard).(*service).proposeCommand(f.Context(), command); err != nil {
			f.Fatal(err)
		}
		expected := &korvelv1.FetchResponse{Records: f.fetchAllRecords(f.members[0], 0)}
		time.Sleep(archiveDelay)
		actual := &korvelv1.FetchResponse{Records: f.fetchAllRecords(f.members[0], 0)}
		if len(actual.Records) != 3 || !proto.Equal(actual, expected) || f.countSegments() != 2 {
			f.Errorf("fetched %d records from %d segments, expected the same 3 from 2", len(actual.Records), f.countSegments())
		}
	})
}

func TestMissingSegmentIsUnavailableAndStopsNoRefresh(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		active, absent := f.members[0], f.members[1]
		message := active.BuildMessage("archived")
		f.requireSuccess(active, message)
		for range 10 {
			f.commitProposals(active)
		}
		time.Sleep(archiveDelay)
		f.cluster.Disk(groupShard).LacksSegments.Store(true)
		f.requireError(absent, &korvelv1.FetchRequest{AfterSequence: absent.Cursor}, korvelv1.Error_UNAVAILABLE)
		f.requireError(absent, &korvelv1.GetJoinRequest{}, korvelv1.Error_UNAVAILABLE)
		f.requireError(absent, &korvelv1.GetTreeRequest{Epoch: 1}, korvelv1.Error_UNAVAILABLE)
		f.requireError(active, message, korvelv1.Error_UNAVAILABLE)

		f.requireSuccess(active, active.BuildMessage("new"))
		f.commitProposals(active)
		replay := f.requireSuccess(absent, &korvelv1.FetchRequest{AfterSequence: absent.Cursor, UseReplayLimit: true}).GetFetch()
		if len(replay.Records) != 0 || replay.FirstSequence != absent.Cursor+1 {
			f.Errorf("the replay has %d records from %d, expected none and no gap", len(replay.Records), replay.FirstSequence)
		}
		absent.IssueCredential(1)
		f.requireSuccess(absent, absent.BuildExternalCommit(f.getGroupInfo(absent), absent.BuildRemove()))
	})
}

func TestAcceptedLossIsAGapThatSparesTheOtherSegments(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		active, absent := f.members[0], f.members[1]
		var messages []*korvelv1.SendRequest
		var sequences []uint64
		var segmentCounts []int
		for index := range 3 {
			messages = append(messages, active.BuildMessage(fmt.Sprint(index)))
			sequences = append(sequences, f.requireSuccess(active, messages[index]).GetSend().Sequence)
			time.Sleep(archiveDelay)
			segmentCounts = append(segmentCounts, f.countSegments())
		}
		f.cluster.Disk(groupShard).DeleteSegment(uint64(segmentCounts[1]))
		f.requireError(absent, &korvelv1.FetchRequest{AfterSequence: sequences[0]}, korvelv1.Error_UNAVAILABLE)
		step := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_ACCEPT_LOST_SEGMENTS}
		for _, expectedCount := range []uint32{1, 0} {
			if result, err := servicepb.Restore.Call(f.Context(), f.cluster.Router(1), groupShard, step); result.GetRestoredCount() != expectedCount {
				f.Fatalf("the result is %v with error %v, expected %d lost segments", result, err, expectedCount)
			}
		}
		for _, page := range [][2]uint64{{sequences[0] - 1, sequences[0]}, {sequences[0], sequences[2]}} {
			if fetched := f.fetchRecords(absent, page[0]); fetched.FirstSequence != page[1] || len(fetched.Records) != 1 {
				f.Errorf("%d records from %d follow %d, expected only %d", len(fetched.Records), fetched.FirstSequence, page[0], page[1])
			}
		}
		f.requireError(active, messages[1], korvelv1.Error_EXPIRED) // A retry must not store a second copy.
	})
}

func TestRefreshReadsNoSegment(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		active, absent := f.members[0], f.members[1]
		f.requireSuccess(active, active.BuildMessage("archived"))
		for range 20 {
			f.commitProposals(active)
		}
		time.Sleep(testRetention / 2)
		replay := &korvelv1.FetchRequest{AfterSequence: absent.Cursor, UseReplayLimit: true}
		if len(f.requireSuccess(absent, replay).GetFetch().Records) == 0 {
			f.Fatal("an ordinary replay has no records")
		}
		scanCount := &f.cluster.Disk(groupShard).ScanCount
		if scanCount.Swap(0) == 0 {
			f.Fatal("an ordinary replay has read no segment")
		}
		absent.IssueCredential(1)
		if fetched := f.requireSuccess(absent, replay).GetFetch(); len(fetched.Records) != 0 || fetched.FirstSequence != absent.Cursor+1 {
			f.Errorf("the replay has %d records from %d, expected none and no gap", len(fetched.Records), fetched.FirstSequence)
		}
		f.requireSuccess(absent, absent.BuildExternalCommit(f.getGroupInfo(absent), absent.BuildRemove()))
		if count := scanCount.Load(); count != 0 {
			f.Errorf("the refresh has read segments %d times", count)
		}
	})
}

func TestWaitingReadsHoldNoWorker(t *testing.T) {
	pool, release := newWorkerPool(2, time.Minute), make(chan struct{})
	defer close(release)
	for range 5 {
		pool.submitTask(0, 0, func(error) { pool.runWaiting(func() { <-release }) })
	}
	if err := pool.runTask(func() error { return nil }); err != nil {
		t.Fatal(err)
	}
}

func TestDiskReserveServesOnlyRevocationsAndExpiry(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		member := f.members[0]
		f.cluster.Disk(groupShard).IsLow.Store(true)
		f.requireError(member, member.BuildMessage("refused"), korvelv1.Error_OVERLOADED)
		f.requireError(member, member.BuildCommit(nil), korvelv1.Error_OVERLOADED)
		f.requireError(member, member.BuildCommit(nil, f.authority.NewMember("joiner").BuildAdd()), korvelv1.Error_OVERLOADED)
		f.commitProposals(member, f.members[2].BuildRemove())
		member.IssueCredential(1)
		f.commitProposals(member)
		f.requireMembership(member, korvelv1.Membership_MEMBER, 1)
		time.Sleep(testRetention / 2)
		if segmentCount := f.countSegments(); segmentCount == 0 {
			f.Error("no record has left the low disk for a segment")
		}
		time.Sleep(testRetention)
		if fetched := f.fetchRecords(member, 0); len(fetched.Records) != 0 {
			f.Errorf("%d records did not expire", len(fetched.Records))
		}
		f.id[0]++
		f.requireError(member, member.BuildCreation(f.id), korvelv1.Error_OVERLOADED)
	})
}
