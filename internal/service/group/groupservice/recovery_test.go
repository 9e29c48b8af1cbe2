package groupservice

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var testEntry = bytes.Repeat([]byte{0xe7}, 82)

// submitAsVersion4 is submitRequest for a device that can commit recovery entries.
func (f *fixture) submitAsVersion4(sender *grouptest.Member, body proto.Message) *korvelv1.Response {
	caller := &servicepb.Caller{
		User: sender.User, DeviceKey: []byte(sender.User), HandlesDeposits: true, ClientVersion: korvelv1.ClientVersion4,
		RevocationCount: sender.RevocationCount, ActiveRevocationCount: sender.RevocationCount,
	}
	request := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, body)}
	return grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, request))
}

// requireDueKeys returns the keys of a repair after a theft that replaces no leaf.
func (f *fixture) requireDueKeys(sender *grouptest.Member, expectedEpochs ...uint64) *korvelv1.RecoveryKeys {
	f.Helper()
	response := f.submitAsVersion4(sender, &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true})
	reply := response.GetRepairLease()
	if reply == nil || len(reply.UnjoinedUsers) > 0 || !slices.Equal(reply.RecoveryKeys.GetEpochs(), expectedEpochs) {
		f.Fatalf("response is %v, expected no user and the keys of epochs %v", response, expectedEpochs)
	}
	return reply.RecoveryKeys
}

func (f *fixture) buildEntryCommit(sender *grouptest.Member, keys *korvelv1.RecoveryKeys) *korvelv1.CommitRequest {
	f.syncMembers(sender)
	request := sender.BuildCommit(nil)
	request.KeyTable = &korvelv1.KeyTable{}
	for _, epoch := range keys.Epochs {
		request.KeyTable.Recipients = append(request.KeyTable.Recipients, korvelv1.EncodeRecoveryRecipient(epoch))
		request.KeyTable.Entries = append(request.KeyTable.Entries, testEntry)
	}
	return request
}

func (f *fixture) commitEntries(sender *grouptest.Member, keys *korvelv1.RecoveryKeys) {
	f.Helper()
	f.requireSuccess(sender, f.buildEntryCommit(sender, keys))
	f.syncMembers(sender)
}

// revokeAndRefresh revokes the only device of owner that has committed. The refresh is that of another device.
func (f *fixture) revokeAndRefresh(owner *grouptest.Member) {
	phone := generateDeviceKey()
	f.syncMembers(owner)
	f.sealMember(owner, 1, phone)
	f.refreshAs(owner, phone)
}

func (f *fixture) refreshAs(owner *grouptest.Member, deviceKey []byte) {
	f.syncMembers(owner)
	owner.IssueCredential(1)
	refresh := &servicepb.DeviceRequest{
		Caller:  &servicepb.Caller{User: owner.User, DeviceKey: deviceKey, RevocationCount: 1, HandlesDeposits: true},
		Request: wrapRequest(f.id, owner.BuildCommit(nil)),
	}
	f.requireSequence(grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, refresh)), owner.Cursor+1)
}

func TestEntriesEndTheRepairAndTheEarlierEpochs(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner := f.members[0], f.members[1]
		f.commitProposals(owner)
		f.commitProposals(sender)
		f.commitProposals(owner)
		f.revokeAndRefresh(owner)
		f.syncMembers(sender)
		earlier := sender.BuildMessage("earlier")
		earlier.CanRepair = true
		f.requireError(sender, earlier, korvelv1.Error_REPAIR_REQUIRED)
		f.commitEntries(sender, f.requireDueKeys(sender, 1, 3))
		f.requireError(sender, earlier, korvelv1.Error_WRONG_EPOCH)
		later := sender.BuildMessage("later")
		later.CanRepair = true
		f.requireSuccess(sender, later)
	})
}

func TestEntriesDoNotCountWhileTheRevokedLeafRemains(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner, phone := f.members[0], f.members[1], generateDeviceKey()
		f.commitProposals(owner)
		f.sealMember(owner, 1, phone)
		lease := &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true, AfterSequence: math.MaxUint64}
		if response := f.submitAsVersion4(sender, lease); response.GetError().GetCode() != korvelv1.Error_GROUP_SEALED {
			f.Fatalf("response is %v, expected GROUP_SEALED", response)
		}
		f.commitEntries(sender, f.requireDueKeys(sender, 1))
		f.refreshAs(owner, phone)
		f.requireDueKeys(sender, 1)
	})
}

func TestEntriesDoNotCountAfterAnotherRevocation(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		sender, first, second := f.members[0], f.members[1], f.members[2]
		f.commitProposals(first)
		f.commitProposals(second)
		f.revokeAndRefresh(first)
		outdated := f.requireDueKeys(sender, 1)
		f.revokeAndRefresh(second)
		f.commitEntries(sender, outdated)
		f.commitEntries(sender, f.requireDueKeys(sender, 1, 2))
		f.requireDueKeys(sender)
	})
}

// An accomplice must not end the repair with entries that its own revocation would not have repeated.
func TestEntriesDoNotCountIfADueKeyIsMissing(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		sender, owner, accomplice := f.members[0], f.members[1], f.members[2]
		f.commitProposals(owner)
		f.commitProposals(owner)
		f.revokeAndRefresh(owner)
		keys := f.requireDueKeys(accomplice, 1, 2)
		keys.Epochs = keys.Epochs[1:]
		f.commitEntries(accomplice, keys)
		f.requireDueKeys(sender, 1, 2)
	})
}

func TestEntriesDoNotCountIfASealOvertakesThem(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		sender, first, second, phone := f.members[0], f.members[1], f.members[2], generateDeviceKey()
		f.commitProposals(first)
		f.commitProposals(second)
		f.revokeAndRefresh(first)
		request := f.buildEntryCommit(sender, f.requireDueKeys(sender, 1))
		f.onCommandProposal.Store(new(func() { f.sealMember(second, 1, phone) }))
		f.requireSuccess(sender, request)
		f.refreshAs(second, phone)
		f.requireDueKeys(sender, 1, 2)
	})
}

// A sibling of 0.3.0 verifies no external_pub. Members of that release hold no recovery key, so they need no new leaf for it.
func TestVerificationByVersion3ExemptsOnlyOutdatedMembers(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		sender, owner, current, phone := f.members[0], f.members[1], f.members[2], generateDeviceKey()
		f.accounts.outdatedUsers = []string{f.members[3].User}
		f.commitProposals(owner)
		report := &servicepb.DeviceRequest{
			Caller:  &servicepb.Caller{User: owner.User, DeviceKey: phone, ClientVersion: korvelv1.ClientVersion3},
			Request: wrapRequest(f.id, &korvelv1.ReportVerifiedEpochsRequest{FirstEpoch: 1, LastEpoch: 2, AfterSequence: owner.Cursor}),
		}
		grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, report))
		f.sealMember(owner, 1, phone)
		f.refreshAs(owner, phone)
		query := &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}
		if users := f.requireSuccess(sender, query).GetRepairLease().UnjoinedUsers; !slices.Equal(users, []string{current.User}) {
			f.Fatalf("a sender of 0.3.0 must replace %q, expected only %q", users, current.User)
		}
		f.commitEntries(sender, f.requireDueKeys(sender, 1))
		f.requireDueKeys(sender)
	})
}

func TestEntryGoesOnlyToEarlierMembersAndExpiresWithItsCommit(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, removed, member, joiner := f.members[0], f.members[1], f.members[2], f.authority.NewMember("joiner")
		f.commitProposals(sender, removed.BuildRemove())
		f.addMembers(sender, joiner)
		f.commitEntries(sender, &korvelv1.RecoveryKeys{Epochs: []uint64{1}})
		request := &korvelv1.GetRecoveryRequest{KeyEpoch: 1, AfterSequence: 2, FirstEpoch: 1}
		time.Sleep(testRetention / 2) // The commits are in a segment.
		if reply := f.requireSuccess(member, request).GetRecovery(); !bytes.Equal(reply.Entry, testEntry) || len(reply.Commits) != 3 {
			f.Fatalf("reply has entry %x and %d commits, expected the entry and 3", reply.Entry, len(reply.Commits))
		}
		f.requireError(removed, request, korvelv1.Error_NOT_MEMBER)
		f.requireError(joiner, request, korvelv1.Error_NOT_MEMBER)
		time.Sleep(testRetention)
		if slices.ContainsFunc(f.listRows(), func(row []byte) bool { return bytes.Contains(row, testEntry) }) {
			f.Fatal("an entry outlived its commit")
		}
	})
}

func TestInvalidKeyTableIsRefused(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		for _, test := range []struct {
			modify   func(*korvelv1.KeyTable)
			expected korvelv1.Error_Code
		}{
			{func(k *korvelv1.KeyTable) { k.Reset() }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Entries = k.Entries[1:] }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Recipients[0] = nil }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Recipients[0] = k.Recipients[1] }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Recipients[1] = korvelv1.EncodeRecoveryRecipient(2) }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Entries[0] = make([]byte, len(testEntry)+1) }, korvelv1.Error_INVALID_ARGUMENT},
			{func(k *korvelv1.KeyTable) { k.Recipients = make([][]byte, korvelv1.MaxKeyTableEntries+1) }, korvelv1.Error_TOO_LARGE},
		} {
			request := f.buildEntryCommit(f.members[0], &korvelv1.RecoveryKeys{Epochs: []uint64{0, 1}})
			test.modify(request.KeyTable)
			f.requireError(f.members[0], request, test.expected)
		}
	})
}
