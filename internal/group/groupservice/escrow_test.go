package groupservice

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/escrow"
	"korvel.example/korvel/internal/group/grouptest"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func generateDeviceKey() []byte {
	publicKey, _, _ := ed25519.GenerateKey(nil)
	return publicKey
}

// evictSecondMember has the first member commit the eviction of the second, who has deviceKeys.
func (f *fixture) evictSecondMember(deviceKeys ...[]byte) (sender, owner *grouptest.Member) {
	sender, owner, f.accounts.verdict = f.members[0], f.members[1], servicepb.ExpediteResponse_EVICT
	f.sealMember(owner, 1, deviceKeys...)
	f.awaitEviction(sender)
	f.commitServiceProposals(sender)
	return sender, owner
}

// buildDeposit returns a message that the service has refused, and the deposit for which it asked.
func (f *fixture) buildDeposit(sender *grouptest.Member) (*korvelv1.SendRequest, *korvelv1.DepositEscrowRequest) {
	f.Helper()
	epoch := sender.Group.Epoch()
	messageKeys, request := grouptest.Must(sender.Group.ExportMessageKeys(epoch)), sender.BuildMessage("text")
	refusal := f.submitRequest(sender, request).GetError()
	if refusal.GetCode() != korvelv1.Error_ESCROW_REQUIRED {
		f.Fatalf("the epoch's first message got %v, expected ESCROW_REQUIRED", refusal)
	}
	return request, grouptest.Must(escrow.EncryptDeposit(f.id[:], epoch, messageKeys, refusal.EscrowRecipients))
}

func (f *fixture) sendWithDeposit(sender *grouptest.Member) *korvelv1.DepositEscrowRequest {
	f.Helper()
	request, deposit := f.buildDeposit(sender)
	f.requireSuccess(sender, deposit)
	f.requireSuccess(sender, request)
	return deposit
}

func (f *fixture) requireRelease(owner *grouptest.Member, deviceKey []byte, epoch uint64, expected korvelv1.Error_Code) {
	f.Helper()
	request := &servicepb.DeviceRequest{
		Caller: &servicepb.Caller{User: owner.User, DeviceKey: deviceKey}, Request: wrapRequest(f.id, &korvelv1.GetEscrowRequest{Epoch: epoch}),
	}
	response := grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, request))
	if response.GetError().GetCode() != expected {
		f.Fatalf("GetEscrow of epoch %d returned %v, expected code %s", epoch, response, expected)
	}
}

func (f *fixture) rejoinGroup(owner *grouptest.Member, revocationCount uint64) {
	f.Helper()
	owner.IssueCredential(revocationCount)
	f.requireSuccess(owner, owner.BuildExternalCommit(f.getGroupInfo(owner)))
}

func TestDepositIsReleasedAfterTheRejoinAndExpires(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone)
		deposit := f.sendWithDeposit(sender)
		f.syncMembers(f.members[2])
		second := f.members[2].BuildMessage("needs no deposit of its own")
		f.requireSuccess(f.members[2], second)
		f.requireRelease(owner, phone, deposit.Epoch, korvelv1.Error_NOT_MEMBER)

		time.Sleep(2 * testRetention) // The epoch still accepts messages.
		f.rejoinGroup(owner, 1)
		f.requireRelease(owner, phone, deposit.Epoch, 0)
		f.requireRelease(owner, generateDeviceKey(), deposit.Epoch, korvelv1.Error_NOT_FOUND)
		time.Sleep(2 * testRetention)
		if slices.ContainsFunc(f.listRows(), func(row []byte) bool { return bytes.Contains(row, deposit.MessageKeys) }) {
			f.Fatal("the deposit outlived its messages")
		}
	})
}

func TestSecondRevocationEndsADepositedEpoch(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone, tablet := generateDeviceKey(), generateDeviceKey()
		sender, owner := f.evictSecondMember(phone, tablet)
		f.sendWithDeposit(sender)
		f.sealMember(owner, 2, phone)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		f.awaitEviction(sender)
		f.commitProposals(sender)
		deposit := f.sendWithDeposit(sender)
		f.rejoinGroup(owner, 2)
		f.requireRelease(owner, phone, deposit.Epoch, 0)
		f.requireRelease(owner, tablet, deposit.Epoch, korvelv1.Error_NOT_FOUND)
	})
}

func TestDepositMustMatchTheCurrentRecipients(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(generateDeviceKey(), phone)
		request, deposit := f.buildDeposit(sender)
		incomplete := deposit.CloneVT()
		incomplete.WrappedKeys = incomplete.WrappedKeys[:2]
		f.requireError(sender, incomplete, korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(owner, deposit, korvelv1.Error_NOT_MEMBER)
		f.sealMember(owner, 2, phone)
		f.requireSuccess(sender, deposit)
		f.requireError(sender, request, korvelv1.Error_ESCROW_REQUIRED)
	})
}

func TestDepositIsNeverReleasedAfterARemoval(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone)
		deposit := f.sendWithDeposit(sender)
		f.requireSuccess(sender, &korvelv1.CancelRejoinRequest{User: owner.User})
		f.cluster.ChangeLeader(groupShard)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		owner.IssueCredential(1)
		f.addMembers(sender, owner)
		f.requireRelease(owner, phone, deposit.Epoch, korvelv1.Error_NOT_MEMBER)
	})
}

func (f *fixture) requireNeedsDeposit(sequence uint64, expected bool) {
	f.Helper()
	record := f.requireSuccess(f.members[0], &korvelv1.FetchRequest{AfterSequence: sequence - 1}).GetFetch().Records[0]
	if record.NeedsDeposit != expected {
		f.Fatalf("record %d has needs_deposit %t, expected %t", sequence, record.NeedsDeposit, expected)
	}
}

func TestPendingDepositIsAcceptedAfterTheRejoin(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		phone, reader := generateDeviceKey(), f.members[2]
		sender, owner := f.evictSecondMember(phone)
		f.syncMembers(reader)
		f.foreignMember = sender
		epoch, sequence := sender.Group.Epoch(), f.requireSuccess(sender, sender.BuildMessage("text")).GetSend().Sequence
		f.rejoinGroup(owner, 1)
		f.requireRelease(owner, phone, epoch, korvelv1.Error_ESCROW_REQUIRED)
		f.cluster.ChangeLeader(groupShard)
		time.Sleep(pendingDepositTimeout)
		f.requireRelease(owner, phone, epoch, korvelv1.Error_NOT_FOUND)
		f.requireNeedsDeposit(sequence, true)

		inquiry := &korvelv1.DepositEscrowRequest{Epoch: epoch}
		recipients := f.submitRequest(reader, inquiry).GetError().GetEscrowRecipients()
		secondResponse := make(chan *korvelv1.Response, 1)
		go func() { secondResponse <- f.submitRequest(owner, inquiry) }()
		time.Sleep(depositLeaseDuration / 2)
		messageKeys := grouptest.Must(reader.Group.ExportMessageKeys(epoch))
		f.requireSuccess(reader, grouptest.Must(escrow.EncryptDeposit(f.id[:], epoch, messageKeys, recipients)))
		if refusal := (<-secondResponse).GetError(); refusal != nil {
			f.Errorf("a second member got %v, expected no request for a deposit", refusal)
		}
		f.requireRelease(owner, phone, epoch, 0)
		f.requireNeedsDeposit(sequence, false)
	})
}

func TestSecondRevocationEndsAnEpochWithAPendingDeposit(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone, generateDeviceKey())
		f.foreignMember = sender
		f.requireSendResult(sender, 0)
		f.sealMember(owner, 2, phone)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
	})
}
