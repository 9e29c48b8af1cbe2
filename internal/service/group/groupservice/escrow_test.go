package groupservice

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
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
		f.requireSuccess(sender, sender.BuildMessage("needs no second deposit"))
		otherDeposit := f.sendWithDeposit(f.members[2])
		f.requireRelease(owner, phone, deposit.Epoch, korvelv1.Error_NOT_MEMBER)

		time.Sleep(2 * testRetention) // The epoch still accepts messages.
		f.rejoinGroup(owner, 1)
		f.requireRelease(owner, phone, deposit.Epoch, 0)
		f.requireRelease(owner, generateDeviceKey(), deposit.Epoch, korvelv1.Error_NOT_FOUND)
		time.Sleep(2 * testRetention)
		for _, keys := range [][]byte{deposit.MessageKeys, otherDeposit.MessageKeys} {
			if slices.ContainsFunc(f.listRows(), func(row []byte) bool { return bytes.Contains(row, keys) }) {
				f.Fatal("a deposit outlived its messages")
			}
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
		sender, owner := f.evictSecondMember(phone)
		request, deposit := f.buildDeposit(sender)
		incomplete := deposit.CloneVT()
		incomplete.WrappedKeys = incomplete.WrappedKeys[:2]
		f.requireError(sender, incomplete, korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(owner, deposit, korvelv1.Error_NOT_MEMBER)
		f.sealMember(owner, 1, phone, generateDeviceKey())
		f.requireSuccess(sender, deposit)
		f.requireError(sender, request, korvelv1.Error_ESCROW_REQUIRED)
	})
}

func TestRemovingARecipientEndsAnEpochWhoseDepositIsInFlight(t *testing.T) {
	for name, isRevoked := range map[string]bool{"device revoked": true, "user removed": false} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				phone := generateDeviceKey()
				sender, owner := f.evictSecondMember(generateDeviceKey(), phone)
				request, deposit := f.buildDeposit(sender)
				if isRevoked {
					f.sealMember(owner, 2, phone)
				} else {
					f.requireSuccess(sender, &korvelv1.CancelRejoinRequest{User: owner.User})
				}
				f.requireSuccess(sender, deposit)
				f.requireError(sender, request, korvelv1.Error_GROUP_SEALED)
			})
		})
	}
}

func TestCommitCannotCancelAnEvictionThatTheServiceKeeps(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, owner := f.evictSecondMember(generateDeviceKey())
		buildCancellation := func(user string, proposals ...*mls.Proposal) *korvelv1.CommitRequest {
			return sender.BuildCarryingCommit(escrow.EncodeCancellation([]string{owner.User, user}), proposals...)
		}
		owner.IssueCredential(1)
		f.requireError(sender, buildCancellation(sender.User), korvelv1.Error_ALREADY_EXISTS)
		f.requireError(sender, buildCancellation("unknown"), korvelv1.Error_ALREADY_EXISTS)
		f.requireError(sender, buildCancellation(owner.User, owner.BuildAdd()), korvelv1.Error_ALREADY_EXISTS)
		f.requireMembership(owner, korvelv1.Membership_EVICTED, 0)
		earlierMessage := sender.BuildMessage("text")
		f.requireSuccess(sender, buildCancellation(owner.User))
		f.requireMembership(owner, korvelv1.Membership_REMOVED, 0)
		f.requireError(owner, owner.BuildExternalCommit(f.getGroupInfo(sender)), korvelv1.Error_NOT_MEMBER)
		f.requireError(sender, earlierMessage, korvelv1.Error_WRONG_EPOCH)
		f.requireSendResult(sender, 0)
		f.requireSuccess(sender, buildCancellation(owner.User))
	})
}

func TestJoinerReadsNoCommitBeforeACurrentEviction(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, owner := f.evictSecondMember(generateDeviceKey())
		joiner := f.authority.NewMember("joiner")
		f.addMembers(sender, joiner)
		epoch := sender.Group.Epoch()
		firstEpochs := f.requireSuccess(joiner, &korvelv1.GetEvictionsRequest{Epoch: epoch}).GetEvictions().FirstEpochs
		request := &korvelv1.GetCommitHistoryRequest{FirstEpoch: firstEpochs[owner.User] - 1, EndEpoch: epoch, DepositEpoch: epoch}
		if commits := f.requireSuccess(joiner, request).GetCommitHistory().Commits; len(commits) != 2 {
			f.Fatalf("the history has %d commits, expected the eviction and the addition", len(commits))
		}
		f.requireError(owner, request, korvelv1.Error_NOT_MEMBER)
		earlier := request.CloneVT()
		earlier.FirstEpoch--
		f.requireError(joiner, earlier, korvelv1.Error_NOT_MEMBER)
		f.rejoinGroup(owner, 1)
		f.requireError(joiner, request, korvelv1.Error_NOT_MEMBER)

		// An offline sibling reads the evicted period even after a later removal.
		f.syncMembers(sender)
		const ownerIndex = 2 // The joiner has the evicted leaf's index.
		f.commitProposals(sender, mls.NewRemoveProposal(ownerIndex))
		f.requireError(owner, &korvelv1.GetEvictionsRequest{Epoch: epoch}, korvelv1.Error_NOT_MEMBER)
		f.requireSuccess(owner, request)
	})
}

func TestEvidenceOfAnEvictionOutlivesRetentionUntilTheRejoin(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		const updateCount = 40 // The tree gets new checkpoints.
		commitUpdates := func() {
			for range updateCount {
				f.commitProposals(f.members[0])
			}
			time.Sleep(2 * testRetention)
		}
		commitUpdates()
		sender, owner := f.evictSecondMember(generateDeviceKey())
		commitUpdates()
		joiner := f.authority.NewMember("joiner")
		f.addMembers(sender, joiner)
		epoch := joiner.Group.Epoch()
		firstEpoch := f.requireSuccess(joiner, &korvelv1.GetEvictionsRequest{Epoch: epoch}).GetEvictions().FirstEpochs[owner.User]
		request := &korvelv1.GetCommitHistoryRequest{
			FirstEpoch: firstEpoch - 1, EndEpoch: epoch, DepositEpoch: epoch, IncludeTree: true,
		}
		history := f.requireSuccess(joiner, request).GetCommitHistory()
		config := &mls.Config{}
		info := grouptest.Must(mls.ParseGroupInfo(history.Tree.GroupInfo))
		public := grouptest.Must(mls.NewPublicGroup(config, info, grouptest.Must(mls.ParseTree(config, &info.Context, history.Tree.Tree))))
		evictions := escrow.Evictions{}
		for _, commit := range history.Commits {
			var proposals []*mls.Message
			for _, proposal := range commit.Proposals {
				proposals = append(proposals, grouptest.Must(mls.ParseMessage(proposal)))
			}
			next, summary, err := public.ProcessCommit(grouptest.Must(mls.ParseMessage(commit.Body)), proposals)
			public = grouptest.Must(next, err)
			evictions.ApplyCommit(public.Context(), summary, public.Epoch())
		}
		if !bytes.Equal(public.Context().Marshal(), joiner.Group.Context().Marshal()) || evictions[owner.User] == nil {
			f.Fatalf("the history leads to epoch %d with evictions %v, expected %d and %s",
				public.Epoch(), evictions, epoch, owner.User)
		}

		f.rejoinGroup(owner, 1)
		commitUpdates()
		isEvidence := func(row []byte) bool {
			return bytes.Contains(row, history.Commits[0].Body) || bytes.Contains(row, history.Tree.GroupInfo)
		}
		if slices.ContainsFunc(f.listRows(), isEvidence) {
			f.Fatal("the evidence outlived the eviction and the retention period")
		}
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

		query := &korvelv1.DepositEscrowRequest{Epoch: epoch}
		recipients := f.submitRequest(reader, query).GetError().GetEscrowRecipients()
		secondResponse := make(chan *korvelv1.Response, 1)
		go func() { secondResponse <- f.submitRequest(owner, query) }()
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

func TestEvictedUserCannotChangeTheRecipientsWithoutBound(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		const linkCount = 100
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone)
		for count := range uint64(linkCount) {
			f.sealMember(owner, count+2, phone, generateDeviceKey())
		}
		f.commitProposals(sender)
		request, deposit := f.buildDeposit(sender)
		f.sealMember(owner, linkCount+2, phone, generateDeviceKey())
		f.requireSuccess(sender, deposit)
		f.sealMember(owner, linkCount+3, phone, generateDeviceKey())
		f.requireSuccess(sender, request)
		f.sealMember(owner, linkCount+4)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
	})
}
