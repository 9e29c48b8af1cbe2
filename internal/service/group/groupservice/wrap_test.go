package groupservice

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sealedGroup has a filled tree. The leaf of owner is stale, and its user's phone and tablet survive.
type sealedGroup struct {
	*fixture
	sender, owner         *grouptest.Member
	laptop, phone, tablet ed25519.PrivateKey
}

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func generatePrivateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func runWithSealedGroup(t *testing.T, test func(*sealedGroup)) {
	runWithGroup(t, 8, func(f *fixture) {
		f.clientVersion = korvelv1.ClientVersion4
		g := &sealedGroup{f, f.members[0], f.members[1], generatePrivateKey(), generatePrivateKey(), generatePrivateKey()}
		for _, member := range f.members[2:7] {
			f.commitProposals(member)
		}
		f.commitProposals(g.sender)
		f.syncMembers(f.members...)
		for _, member := range f.members {
			f.reportLeafAs(member, getPublicKey(g.phone))
			f.reportLeafAs(member, getPublicKey(g.tablet))
		}
		f.sealMember(g.owner, 1, getPublicKey(g.phone), getPublicKey(g.tablet))
		test(g)
	})
}

// reportLeafAs has the device with deviceKey report that it holds the keys of the leaf of member.
func (f *fixture) reportLeafAs(member *grouptest.Member, deviceKey []byte) {
	caller := &servicepb.Caller{User: member.User, DeviceKey: deviceKey, ClientVersion: f.clientVersion, ActiveRevocationCount: 1}
	report := &korvelv1.ReportVerifiedEpochsRequest{SynchronizedEpoch: member.Group.Epoch()}
	request := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, report)}
	grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, request))
}

func buildWrappableMessage(sender *grouptest.Member) *korvelv1.SendRequest {
	request := sender.BuildMessage("text")
	request.CanRepair, request.CanWrap = true, true
	return request
}

func (g *sealedGroup) sendWrapped(request *korvelv1.SendRequest) (sequence uint64) {
	g.Helper()
	return g.requireSuccess(g.sender, request).GetSend().Sequence
}

// canRead reports whether the tree keys of member, or deviceKey, open the record at sequence to the message of request.
func (g *sealedGroup) canRead(member *grouptest.Member, deviceKey ed25519.PrivateKey, sequence uint64, request *korvelv1.SendRequest) bool {
	g.Helper()
	record := g.fetchRecords(g.sender, sequence-1).Records[0]
	wrapped := wrap.Parse(record.Body)
	if wrapped == nil {
		return true
	}
	table := wrapped.Table
	if wrapped.TableSequence != 0 {
		table = wrap.Parse(g.fetchRecords(g.sender, wrapped.TableSequence-1).Records[0].Body).Table
	}
	var nodeKeys []mls.NodeSecret
	if member != nil {
		nodeKeys = member.Group.ListNodeKeys()
	}
	key, err := wrap.OpenTable(table, g.id[:], record.Epoch, nodeKeys, deviceKey)
	return err == nil && bytes.Equal(grouptest.Must(wrapped.Decrypt(key)), request.Message)
}

func TestWrappedMessageExcludesOnlyTheRevokedDevice(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		g.requireSendResult(g.sender, korvelv1.Error_GROUP_SEALED)
		g.requireError(g.owner, buildWrappableMessage(g.owner), korvelv1.Error_GROUP_SEALED)
		for index := range 2 {
			request := buildWrappableMessage(g.sender)
			sequence := g.sendWrapped(request)
			for _, member := range g.members {
				if canRead := g.canRead(member, g.laptop, sequence, request); canRead != (member != g.owner) {
					g.Fatalf("the tree keys of %s open message %d: %t", member.User, index, canRead)
				}
			}
			if !g.canRead(nil, g.phone, sequence, request) {
				g.Fatal("the surviving device cannot open the message")
			}
			if wrapped := wrap.Parse(g.fetchRecords(g.sender, sequence-1).Records[0].Body); (len(wrapped.Table) > 0) != (index == 0) {
				g.Fatalf("message %d has a table of %d bytes, expected only the first to have one", index, len(wrapped.Table))
			}
			for _, row := range g.listRows() {
				if bytes.Contains(row, request.Message) {
					g.Fatal("the shard stores the message without its wrap")
				}
			}
		}
	})
}

func TestSealThatOvertakesAWrapIsExcluded(t *testing.T) {
	for _, isSameUser := range []bool{true, false} {
		runWithSealedGroup(t, func(g *sealedGroup) {
			revokedMember := g.members[2]
			g.onMessageProposal.Store(new(func() {
				if isSameUser {
					revokedMember = g.owner
					g.sealMember(g.owner, 2, getPublicKey(g.phone))
				} else {
					g.sealMember(revokedMember, 1, []byte(revokedMember.User))
				}
			}))
			request := buildWrappableMessage(g.sender)
			sequence := g.sendWrapped(request)
			if g.canRead(nil, g.tablet, sequence, request) == isSameUser || g.canRead(revokedMember, g.laptop, sequence, request) {
				g.Fatalf("with isSameUser %t, the wrap is not for the devices that survive the second seal", isSameUser)
			}
		})
	}
}

func TestRetryOfAWrappedMessageGetsItsSequence(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		request := buildWrappableMessage(g.sender)
		sequence := g.sendWrapped(request)
		g.requireSequence(g.submitRequest(g.sender, request), sequence)
		g.cluster.ChangeLeader(groupShard)
		g.requireSequence(g.submitRequest(g.sender, request), sequence)
		duplicate := buildWrappableMessage(g.sender)
		request.GenerationId, duplicate.GenerationId = []byte{1}, []byte{1}
		request.Message = buildWrappableMessage(g.sender).Message
		sequence = g.sendWrapped(request)
		g.requireError(g.sender, duplicate, korvelv1.Error_DUPLICATE_GENERATION)
		g.refreshMember(g.owner, 1)
		g.requireSequence(g.submitRequest(g.sender, request), sequence)
	})
}

func TestClientCannotSubmitAWrappedMessage(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		request := buildWrappableMessage(g.sender)
		request.Message = g.fetchRecords(g.sender, g.sendWrapped(request)-1).Records[0].Body
		g.requireError(g.sender, request, korvelv1.Error_INVALID_ARGUMENT)
	})
}

func TestRefusalForAnOlderSDKIsFinal(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		g.accounts.outdatedUsers = []string{g.members[5].User}
		request, epoch := buildWrappableMessage(g.sender), g.sender.Group.Epoch()
		if reply := g.requireSuccess(g.sender, &korvelv1.AwaitUnsealRequest{WrapEpoch: epoch}).GetUnseal(); !reply.Sealed {
			g.Fatal("await_unseal permits a message that one member could not read")
		}
		g.requireError(g.sender, request, korvelv1.Error_GROUP_SEALED)
		g.accounts.outdatedUsers = nil
		g.cluster.ChangeLeader(groupShard)
		time.Sleep(wrapRetryDelay)
		g.requireError(g.sender, request, korvelv1.Error_GROUP_SEALED)
		g.commitProposals(g.sender)
		g.sendWrapped(buildWrappableMessage(g.sender))

		g.accounts.outdatedUsers = []string{g.members[5].User}
		time.Sleep(korvelv1.ClientVersionLifetime)
		g.requireError(g.sender, buildWrappableMessage(g.sender), korvelv1.Error_GROUP_SEALED)
	})
}

func TestNoMessagePassesASealThatNeedsARepair(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		committer := g.members[6]
		g.onMessageProposal.Store(new(func() { g.sealMember(committer, 1, getPublicKey(g.phone)) }))
		g.requireError(g.sender, buildWrappableMessage(g.sender), korvelv1.Error_REPAIR_REQUIRED)
		request := &korvelv1.AwaitUnsealRequest{WrapEpoch: g.sender.Group.Epoch()}
		if reply := g.requireSuccess(g.sender, request).GetUnseal(); !reply.Sealed {
			g.Fatalf("await_unseal returned %v while the revoked committer has its leaf", reply)
		}
		g.refreshMember(committer, 1)
		if reply := g.requireSuccess(g.sender, request).GetUnseal(); reply.Sealed || !reply.RepairRequired {
			g.Fatalf("await_unseal returned %v, expected repair_required", reply)
		}
	})
}

func TestUserWhoIsBeingRemovedGetsNoEntry(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		g.evictMember(g.owner, false)
		request := buildWrappableMessage(g.sender)
		if g.canRead(g.owner, g.phone, g.sendWrapped(request), request) {
			g.Fatal("a device of the deactivated user opens the message")
		}
		leaver := g.members[7]
		g.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		g.sealMember(leaver, 1, getPublicKey(g.phone))
		g.requireError(g.sender, buildWrappableMessage(g.sender), korvelv1.Error_GROUP_SEALED)
	})
}

func TestStarvedMessageHoldsARefreshUntilItIsAccepted(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		second := g.members[7]
		g.sealMember(second, 1, getPublicKey(g.phone))
		wait := &korvelv1.AwaitUnsealRequest{WrapEpoch: g.sender.Group.Epoch() + 1, CommitPauseMs: 5000}
		g.requireSuccess(g.sender, wait)
		g.refreshMember(g.owner, 1)
		g.waitedMs = 2000
		if reply := g.requireSuccess(g.sender, wait).GetUnseal(); reply.Sealed {
			g.Fatalf("await_unseal returned %v after the epoch's end", reply)
		}
		g.syncMembers(g.sender, second)
		second.IssueCredential(1)
		refreshed := g.startRequest(second, second.BuildCommit(nil))
		time.Sleep(time.Second)
		start, sequence := time.Now(), g.sender.Cursor+1
		request := buildWrappableMessage(g.sender)
		request.CommitPauseMs = 5000
		g.requireSequence(g.submitRequest(g.sender, request), sequence)
		g.requireSequence(<-refreshed, sequence+1)
		if elapsed := time.Since(start); elapsed > 100*time.Millisecond {
			g.Fatalf("the refresh waited for %v after the message", elapsed)
		}
	})
}

func TestNoMessageIsWrappedForAnExpelledUserOrBeforeARebuild(t *testing.T) {
	runWithSealedGroup(t, func(g *sealedGroup) {
		g.sendWrapped(buildWrappableMessage(g.sender))
		g.restoreGroup()
		g.syncMembers(g.sender)
		request := buildWrappableMessage(g.sender)
		request.AfterSequence = korvelv1.ComputeIncarnationStart(1)
		g.requireError(g.sender, request, korvelv1.Error_REBUILD_REQUIRED)
	})
	runWithGroup(t, 3, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		f.sealMember(accomplice, 1, generateDeviceKey())
		f.requireUndo(query, 1)
		f.syncMembers(f.members[0])
		f.requireError(f.members[0], buildWrappableMessage(f.members[0]), korvelv1.Error_GROUP_SEALED)
	})
}

func TestNoMessagePassesALeafThatASurvivorMayLack(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner, phoneKey := f.members[0], f.members[1], generateDeviceKey()
		tabletKey := generateDeviceKey()
		f.reportLeafAs(owner, tabletKey)
		f.sealMember(owner, 1, phoneKey, tabletKey)
		f.requireError(sender, buildWrappableMessage(sender), korvelv1.Error_GROUP_SEALED)
		f.reportLeafAs(owner, phoneKey)
		f.commitProposals(sender)
		f.requireSuccess(sender, buildWrappableMessage(sender))
	})
	runWithGroup(t, 8, func(f *fixture) {
		sender, phoneKey := f.members[0], generateDeviceKey()
		for _, member := range f.members {
			f.reportLeafAs(member, phoneKey)
		}
		f.startUpdates(f.members[1:], 100*time.Millisecond, time.Millisecond)()
		records := f.fetchRecords(sender, sender.Cursor).Records
		sharedCommit := records[slices.IndexFunc(records, func(record *korvelv1.Record) bool { return len(record.Proposals) > 0 })]
		proposer := f.members[grouptest.Must(mls.ParseMessage(sharedCommit.Proposals[0])).Public.Sender.Index]
		f.sealMember(proposer, 1, phoneKey)
		f.syncMembers(sender)
		f.requireError(sender, buildWrappableMessage(sender), korvelv1.Error_GROUP_SEALED)
	})
}

func TestReplacementThatEveryDeviceHasReportedNeedsNoNewLeaf(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner, invitee := f.members[0], f.members[1], f.members[2]
		deviceKeys := [][]byte{generateDeviceKey(), generateDeviceKey()}
		f.clientVersion = korvelv1.ClientVersion4
		f.gateway.connectMembers(invitee)
		f.sealMember(owner, 1, deviceKeys...)
		f.startReplacement(owner)
		f.requireSuccess(invitee, f.buildInvitedCommit(f.requireInvitation(invitee)))
		f.syncMembers(f.members...)
		f.sealMember(invitee, 1, generateDeviceKey())
		for index := range 3 {
			reply := f.requireSuccess(sender, &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}).GetRepairLease()
			if isListed := slices.Contains(reply.UnjoinedUsers, owner.User); isListed != (index < 2) {
				f.Fatalf("after %d of 2 reports, unjoined_users is %q", index, reply.UnjoinedUsers)
			}
			f.reportLeafAs(owner, deviceKeys[index%2])
		}
	})
}
