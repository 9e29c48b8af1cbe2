package groupservice

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestMessageIsStoredPublishedAndDecryptable(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, receiver := f.members[0], f.members[1]
		f.requireSequence(f.submitRequest(sender, sender.BuildMessage("hello")), 3)
		record := f.fetchRecords(receiver, 2).Records[0]
		message, _ := mls.ParseMessage(record.Body)
		if _, decrypted, err := receiver.Group.Decrypt(message); err != nil || string(decrypted.Plaintext) != "hello" || record.User != sender.User {
			f.Fatalf("record %v: %v", record, err)
		}
		synctest.Wait()
		if len(f.events) != 3 || !bytes.Equal(f.events[2].Records[0].Body, record.Body) || f.events[2].Records[0].Sequence != 3 {
			f.Fatalf("events: %v", f.events)
		}
	})
}

func TestRetriedMessageKeepsItsSequence(t *testing.T) {
	interruptions := map[string]func(*fixture){
		"nothing":       func(*fixture) {},
		"leader change": func(f *fixture) { f.cluster.ChangeLeader(groupShard) },
		"removal":       func(f *fixture) { f.commitProposals(f.members[1], f.members[0].BuildRemove()) },
		"long backlog": func(f *fixture) {
			for range 4200 {
				f.requireSuccess(f.members[1], f.members[1].BuildMessage(""))
				f.members[1].Cursor++
			}
		},
	}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				sender, sibling := f.members[0], *f.members[0]
				request, collision := sender.BuildMessage("first"), sibling.BuildMessage("second")
				f.requireSequence(f.submitRequest(sender, request), 3)
				interrupt(f)
				f.requireSequence(f.submitRequest(sender, request), 3)
				f.requireError(sender, collision, korvelv1.Error_DUPLICATE_GENERATION)
			})
		})
	}
}

func TestLaggingSenderNeedsNoScanAndKeepsDuplicateDetection(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		sender, releaseWorkers := f.members[0], occupyWorkers(f.cluster.Service(groupShard).(*service).scanWorkers)
		first := sender.BuildMessage("")
		f.requireSequence(f.submitRequest(sender, first), 2)
		for index := range uint64(5000) {
			f.requireSequence(f.submitRequest(sender, sender.BuildMessage("")), 3+index)
		}
		releaseWorkers()
		f.requireSequence(f.submitRequest(sender, first), 2)
	})
}

func TestMessageEpochWindow(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, committer := f.members[0], f.members[1]
		for range korvelv1.MessageEpochWindow {
			f.commitProposals(committer)
			f.requireSuccess(sender, sender.BuildMessage("lagging"))
		}
		closures := []func(){
			func() { f.commitProposals(committer) },
			func() { committer.IssueCredential(1); f.commitProposals(committer) }, // I4
			func() { f.commitProposals(committer, f.members[2].BuildRemove()) },   // I4
		}
		for _, closeWindow := range closures {
			closeWindow()
			f.requireError(sender, sender.BuildMessage("late"), korvelv1.Error_WRONG_EPOCH)
			f.syncMembers(sender)
			f.requireSuccess(sender, sender.BuildMessage("current"))
		}
	})
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, removed := f.members[0], f.members[1]
		f.requireSuccess(removed, removed.BuildMessage("fills the sender cache"))
		f.commitProposals(sender, removed.BuildRemove())
		f.requireError(removed, sender.BuildMessage("relayed"), korvelv1.Error_NOT_MEMBER)
		f.requireError(f.authority.NewMember("outsider"), sender.BuildMessage("relayed"), korvelv1.Error_NOT_MEMBER)
		f.requireError(sender, &korvelv1.SendRequest{}, korvelv1.Error_INVALID_ARGUMENT) // It reuses the previous buffer.
		f.requireError(sender, &korvelv1.SendRequest{Message: []byte("garbage")}, korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(sender, &korvelv1.SendRequest{Message: sender.BuildCommit(nil).Commit}, korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(sender, &korvelv1.SendRequest{Message: sender.BuildMessage("").Message, AfterSequence: 1<<64 - 1}, korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(sender, &korvelv1.SendRequest{Message: make([]byte, korvelv1.MaxMessageBytes+1)}, korvelv1.Error_TOO_LARGE)
		if head := f.fetchRecords(sender, 0).HeadSequence; head != sender.Cursor {
			f.Fatalf("head is %d, expected %d", head, sender.Cursor)
		}
	})
}

// acceptingReplica acknowledges every command without storing it.
type acceptingReplica struct {
	shard.Replica
	result *group.Result
}

func (r acceptingReplica) ProposeAsync(_ context.Context, _ []byte, callback func(any, error)) {
	callback(r.result, nil)
}

// BenchmarkServeSend measures the leader's work for one message, outside replication and Apply.
func BenchmarkServeSend(b *testing.B) {
	id, sender := group.ID{1}, grouptest.NewAuthority().NewMember("user@example.com")
	sender.BuildCreation(id)
	input := &servicepb.DeviceRequest{
		Caller:  &servicepb.Caller{User: sender.User, DeviceKey: make([]byte, 32)},
		Request: wrapRequest(id, sender.BuildMessage(string(make([]byte, 250)))),
	}
	s := &service{replica: acceptingReplica{result: &group.Result{Sequence: 2}}}
	request := shard.Request{Method: servicepb.MethodDeviceRequest, Payload: grouptest.Must(input.MarshalVT()), Reply: func([]byte, error) {}}
	for b.ReportAllocs(); b.Loop(); {
		s.HandleRequest(request)
	}
}
