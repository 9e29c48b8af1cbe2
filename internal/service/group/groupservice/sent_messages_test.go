package groupservice

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) sendFromDevice(sender *grouptest.Member, deviceKey string) *korvelv1.SentMessage {
	f.syncMembers(sender)
	caller := &servicepb.Caller{User: sender.User, DeviceKey: []byte(deviceKey), HandlesDeposits: true}
	request := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, sender.BuildMessage(fmt.Sprint(sender.Cursor)))}
	unixMs := time.Now().UnixMilli()
	response := grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, request))
	if response.GetSend() == nil {
		f.Fatalf("the send returned %v", response)
	}
	return &korvelv1.SentMessage{Sequence: response.GetSend().Sequence, UnixMs: unixMs}
}

// findSentMessages returns the sequences of the messages of user0's laptop in all pages.
func (f *fixture) findSentMessages(sinceUnixMs int64, budget *servicepb.SearchBudget) (sequences []uint64, err error) {
	query := &servicepb.SentMessageQuery{User: "user0", DeviceKey: []byte("laptop"), SinceUnixMs: sinceUnixMs, Budget: budget}
	for rest := (&servicepb.RecordRange{GroupId: f.id[:], LastSequence: math.MaxUint64}); rest != nil; {
		query.Ranges = []*servicepb.RecordRange{rest}
		result, err := servicepb.FindSentMessages.Call(f.Context(), f.cluster.Router(1), groupShard, query)
		if err != nil {
			return nil, err
		} else if len(result.Messages) > int(budget.MessageCount) {
			f.Fatalf("a page has %d messages, expected at most %d", len(result.Messages), budget.MessageCount)
		}
		for _, message := range result.Messages {
			sequences = append(sequences, message.Sequence)
		}
		rest = result.Remainder
	}
	return sequences, nil
}

func TestSentMessagesAreFoundAcrossSegmentsLeadersAndARestore(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		random, sent := rand.New(rand.NewPCG(1, 1)), []*korvelv1.SentMessage{}
		for step := range 150 {
			switch choice := random.IntN(8); {
			case step == 130:
				f.restoreGroup()
				for _, member := range f.members {
					f.resyncMember(member)
				}
				f.requireSuccess(f.members[0], &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence})
				f.commitProposals(f.members[0])
			case choice == 0:
				f.syncMembers(f.members[0])
				f.commitProposals(f.members[0])
			case choice == 1:
				f.cluster.ChangeLeader(groupShard)
			case choice == 2:
				f.sendFromDevice(f.members[0], "phone")
			case choice == 3:
				f.sendFromDevice(f.members[1], "laptop") // Another account can have the same device key.
			default:
				sent = append(sent, f.sendFromDevice(f.members[0], "laptop"))
			}
			time.Sleep(time.Duration(1+random.IntN(10_000)) * time.Millisecond)
		}
		var expected []uint64
		budgets := []*servicepb.SearchBudget{
			{MessageCount: 1000, ReadBytes: 1 << 30}, {MessageCount: 3, ReadBytes: 1 << 30}, {MessageCount: 1000, ReadBytes: 1},
		}
		requireExpected := func(sinceUnixMs int64) {
			for _, budget := range budgets {
				if actual, err := f.findSentMessages(sinceUnixMs, budget); err != nil || !slices.Equal(actual, expected) {
					f.Fatalf("the search since %d with {%v} returned %d and %v, expected %d",
						sinceUnixMs, budget, actual, err, expected)
				}
			}
		}
		requireExpected(time.Now().Add(time.Hour).UnixMilli())
		for _, message := range slices.Backward(sent) {
			requireExpected(message.UnixMs + 1)
			expected = slices.Insert(expected, 0, message.Sequence)
			requireExpected(message.UnixMs)
		}
		requireExpected(0)
		if f.countSegments() < 10 || korvelv1.GetIncarnation(sent[len(sent)-1].Sequence) != 1 {
			f.Errorf("the log has %d segments and ends at %d, expected 10 and a restore",
				f.countSegments(), sent[len(sent)-1].Sequence)
		}

		f.cluster.Disk(groupShard).LacksSegments.Store(true)
		if actual, err := f.findSentMessages(0, budgets[0]); err == nil {
			f.Errorf("the search without segments returned %d, expected an error", actual)
		}
	})
}

func TestSearchForSentMessagesSkipsOldSegments(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		for range 32 {
			f.sendFromDevice(f.members[0], "laptop")
			time.Sleep(archiveDelay)
		}
		time.Sleep(6 * time.Minute)
		recent, disk := f.sendFromDevice(f.members[0], "laptop"), f.cluster.Disk(groupShard)
		disk.ScanCount.Store(0)
		actual, err := f.findSentMessages(recent.UnixMs, &servicepb.SearchBudget{MessageCount: 10, ReadBytes: 1 << 30})
		if scanCount := disk.ScanCount.Load(); err != nil || !slices.Equal(actual, []uint64{recent.Sequence}) || scanCount > 4 {
			f.Errorf("the search returned %d and %v with %d reads of segments, expected 1 message and 4 reads",
				actual, err, scanCount)
		}
	})
}
