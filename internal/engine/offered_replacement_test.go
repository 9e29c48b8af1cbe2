package engine_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestOnlyAnEndorsedReplacementIsReportedAsARefresh(t *testing.T) {
	for name, editUpload := range map[string]func(*korvelv1.Replacement){
		"endorsed":       nil,
		"no endorsement": func(replacement *korvelv1.Replacement) { replacement.Endorsements = nil },
		"other signer": func(replacement *korvelv1.Replacement) {
			keyPackage := grouptest.Must(mls.ParseKeyPackage(replacement.KeyPackage))
			forged := grouptest.Must(pendingchange.EndorseReplacement(keyPackage, []mls.KeyPair{ciphersuite.Default().GenerateSigningKey()}))
			for _, endorsement := range replacement.Endorsements {
				endorsement.Signature = forged.Endorsements[0].Signature
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplacementTest(t)
			r.proxy.observeRequest.Store(new(func(request *korvelv1.Request) {
				if replacement := request.GetUploadKeyPackages().GetReplacement(); replacement != nil && editUpload != nil {
					editUpload(replacement)
				}
			}))
			members := []*fixture.Device{r.phone, r.committer, r.observer}
			for _, d := range members {
				r.takeEvents(d)
			}
			r.replaceLeaves(r.laptop, 1)
			resync := []engine.MemberChange{{User: r.phone.User(), Kind: engine.MemberResynced}}
			for _, d := range members {
				events := r.takeEvents(d)
				if editUpload == nil && len(events) > 0 ||
					editUpload != nil && (len(events) != 1 || !slices.Equal(events[0].Changes, resync)) {
					t.Fatalf("the events are %+v, expected none with an endorsement and otherwise one resync", events)
				}
			}
			r.verifyConvergence(r.phone)
		})
	}
}

func TestReplacedSiblingReadsItsBacklogAndDownloadsNoTree(t *testing.T) {
	r := newReplacementTest(t)
	// The Add fills this blank, so the user's leaf moves.
	r.requireSuccess(r.observer.RemoveMembers(r.ctx, r.group, r.committer.User()))
	r.committer = r.enrolUser()
	r.requireSuccess(r.observer.AddMembers(r.ctx, r.group, r.enrolUser(withoutInvitedCommits).User(), r.committer.User()))
	first := grouptest.Must(r.observer.ListMembers(r.group))[0]
	r.requireSuccess(r.observer.RemoveMembers(r.ctx, r.group, first))
	r.requireNoError(errors.Join(r.committer.SyncGroup(r.ctx, r.group), r.phone.SyncGroup(r.ctx, r.group)))
	r.phone.Disconnect()
	var expected []string
	for range 8 {
		expected = append(expected, r.sendNumberedMessages(r.observer, r.group, 2)...)
		r.requireSuccess(r.committer.UpdateLeaf(r.ctx, r.group))
	}
	var downloadCount atomic.Int64
	r.proxy.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetGetTree() != nil || request.GetGetJoin() != nil || request.GetGetGroupInfo() != nil {
			downloadCount.Add(1)
		}
	}))
	r.phone.Connect()
	r.replaceLeaves(r.laptop, 1)
	r.requireTexts(r.phone, r.group, expected...)
	if members := grouptest.Must(r.phone.ListMembers(r.group)); members[0] != r.phone.User() || downloadCount.Load() > 0 {
		t.Fatalf("the members are %v after %d downloads of a tree, expected the user first and none", members, downloadCount.Load())
	}
	r.verifyConvergence(r.phone)
}

func TestReplacementCannotBeClaimedAndItsSeedIsDeletedAfterTheLastJoin(t *testing.T) {
	tier.SkipIfShort(t)
	r := newReplacementTest(t, func(config *engine.Config) { config.KeyPackageCount = -1 })
	// The proxy hides that the group is unattended. Otherwise the tablet could refresh it, and none would be pending.
	tablet := r.linkDevice(r.phone, r.proxy.configureDevice, withoutTakeover)
	r.committer.Disconnect()
	r.offerReplacement(r.laptop)
	if claimed, err := r.observer.ClaimKeyPackage(r.ctx, r.phone.User()); err == nil &&
		virtualclient.IsReplacement(grouptest.Must(mls.ParseKeyPackage(claimed.Data))) {
		t.Fatal("a claim returned the Replacement")
	}
	r.requireNoError(tablet.SyncAccount(r.ctx))
	if r.phone.DropUsedReplacements() || tablet.DropUsedReplacements() {
		t.Fatal("a device has no seed while the group is pending")
	}
	tablet.Disconnect()
	r.committer.Connect()
	r.requireReplacedCount(r.phone, r.laptop, 1)
	expected := r.sendNumberedMessages(r.committer, r.group, 2)

	// The tablet learns that the revocation is done before it has read the group.
	p, mayRead := r.startProxy(), &atomic.Bool{}
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		if !mayRead.Load() {
			frame.GroupUpdates = nil
		}
	})
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetFetch() != nil && !mayRead.Load() {
			response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "injected")}
		}
	})
	r.requireNoError(tablet.Close())
	tablet = r.startDevice(openDevice, tablet.User(), withStore(tablet.Config.Store), p.configureDevice, withoutTakeover)
	r.requireNoError(tablet.SyncAccount(r.ctx))
	if tablet.DropUsedReplacements() {
		t.Fatal("the tablet deleted the seed before it read the commit")
	}
	mayRead.Store(true)
	for _, d := range []*fixture.Device{r.phone, tablet} {
		r.requireTexts(d, r.group, expected...)
		r.requireNoError(d.SyncAccount(r.ctx))
		isDropped := d.DropUsedReplacements()
		r.requireNoError(d.Close())
		stored := grouptest.Must(engine.ReadKeyring(d.Config.Store))
		if isStored := slices.ContainsFunc(stored.Epochs(), (*virtualclient.Epoch).HasReplacement); !isDropped || isStored {
			t.Fatalf("the seed is deleted from memory: %t, and from the store: %t, expected both", isDropped, !isStored)
		}
	}
}

func TestSharedLeafKeyIsUpdatedSoonButNotAtOnce(t *testing.T) {
	r := newReplacementTest(t, func(config *engine.Config) { config.SelfUpdateInterval = 0 })
	r.requireSuccess(r.phone.UpdateLeaf(r.ctx, r.group))
	start := time.Now()
	r.replaceLeaves(r.laptop, 1)
	r.requireNoError(r.phone.SyncGroup(r.ctx, r.group))
	if delay := r.phone.GetUpdateTime(r.group).Sub(start); delay < 30*time.Second || delay > 10*time.Minute {
		t.Fatalf("the update is due %v after the report, expected minutes", delay)
	}
}

// commitReplacement submits the commit of the uploaded Replacement that createCommit returns for the state of c.
func (r *replacementTest) commitReplacement(
	c *compromisedDevice, createCommit func(*mls.Group, mls.CommitOptions) *mls.CommitResult,
) {
	state := c.Groups[r.group].Group
	resolved := grouptest.Must(pendingchange.ResolveReplacement(state.Public(), r.uploaded.Load()))
	result := createCommit(state, mls.CommitOptions{
		Proposals:         []*mls.Proposal{mls.NewRemoveProposal(resolved.Removed), mls.NewAddProposal(resolved.KeyPackage)},
		AuthenticatedData: pendingchange.EncodeCarried([]*korvelv1.PendingChange{resolved.Change}),
	})
	request := &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
	}
	r.waitUntil("the group's leader has the offer", func() bool {
		response, err := c.session.Call(r.ctx, &korvelv1.Request{GroupId: r.group[:], Body: &korvelv1.Request_Commit{Commit: request}})
		r.requireNoError(err)
		return response.GetCommit().GetSequence() != 0
	})
}

func TestMalformedCommitOfAReplacementCostsNoMessage(t *testing.T) {
	for _, offline := range []string{"sibling", "member"} {
		t.Run(offline, func(t *testing.T) {
			r := newReplacementTest(t)
			r.requireNoError(r.committer.SyncGroup(r.ctx, r.group))
			malicious := r.stealDevice(r.committer, r.group)
			r.offerReplacement(r.laptop)
			r.waitUntil("the user has a new KeyPackage", func() bool { return getError(r.observer.ClaimKeyPackage(r.ctx, r.phone.User())) == nil })
			sender, receiver := r.observer, r.phone
			if offline == "member" {
				sender, receiver = receiver, sender
			}
			receiver.Disconnect()
			r.commitReplacement(malicious, func(state *mls.Group, options mls.CommitOptions) *mls.CommitResult {
				return malicious.createUnusableCommit(malicious.Config, state, options)
			})
			r.receiveEvent(sender, engine.EventMalformedCommit)
			r.requireOfflineDelivery(r.group, sender, receiver)
		})
	}
}

func TestBadWelcomeOfAReplacementCostsOneResync(t *testing.T) {
	for name, selectWelcome := range map[string]func(logged, fork *mls.CommitResult) *mls.Welcome{
		"fork": func(_, fork *mls.CommitResult) *mls.Welcome { return fork.Welcome },
		"unreadable": func(logged, _ *mls.CommitResult) *mls.Welcome {
			logged.Welcome.EncryptedGroupInfo[0] ^= 1
			return logged.Welcome
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplacementTest(t)
			silent := r.enrolUser(withoutInvitedCommits)
			r.requireSuccess(r.committer.AddMembers(r.ctx, r.group, silent.User()))
			r.requireNoError(errors.Join(r.committer.SyncGroup(r.ctx, r.group), r.phone.SyncGroup(r.ctx, r.group)))
			malicious := r.stealDevice(r.committer, r.group)
			findLeafKey := func() []byte {
				return grouptest.Must(r.copyDevice(silent, r.group).Groups[r.group].Group.OwnLeaf()).EncryptionKey
			}
			leafKey, epoch := findLeafKey(), r.getEpoch(r.phone, r.group)
			r.offerReplacement(r.laptop)
			r.commitReplacement(malicious, func(state *mls.Group, options mls.CommitOptions) *mls.CommitResult {
				logged := grouptest.Must(state.Commit(options))
				logged.Welcome = selectWelcome(logged, grouptest.Must(state.Commit(options)))
				return logged
			})
			r.waitUntil("the phone has resynced", func() bool {
				state, err := r.phone.GetGroup(r.group)
				return err == nil && !state.NeedsResync && state.Epoch >= epoch+2
			})
			r.requireNoError(r.observer.SyncGroup(r.ctx, r.group))
			r.requireSuccess(r.observer.UpdateLeaf(r.ctx, r.group)) // It confirms the resync.
			r.requireDelivery(r.group, r.phone, r.observer, silent)
			r.requireDelivery(r.group, silent, r.phone)
			if !bytes.Equal(findLeafKey(), leafKey) {
				t.Error("a repair has replaced the leaf of another member")
			}
		})
	}
}

// A sibling without the previous epoch joins a Replacement as it joins any other Add.
func TestWelcomeToAnotherEpochWithTheLoggedTreeForksNobody(t *testing.T) {
	h := newHarness(t)
	adder, member, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(adder, member)
	claimed := grouptest.Must(adder.ClaimKeyPackage(h.ctx, joiner.User()))
	c := h.stealDevice(adder, group)
	add := mls.NewAddProposal(grouptest.Must(mls.ParseKeyPackage(claimed.Data)))
	state, options := c.Groups[group].Group, mls.CommitOptions{Proposals: []*mls.Proposal{add}, OmitPath: true}
	logged, fork := grouptest.Must(state.Commit(options)), c.createUnusableCommit(c.Config, state, options)
	member.Disconnect()
	request := &korvelv1.CommitRequest{
		Commit: logged.Message.Marshal(), GroupInfo: logged.GroupInfo.Marshal(),
		Welcome: (&mls.Message{Welcome: fork.Welcome}).Marshal(),
	}
	h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: request}}))
	h.requireNoError(joiner.SyncGroup(h.ctx, group))
	h.requireOfflineDelivery(group, joiner, member)
}

// The count exceeds the joins that a member's row holds.
func TestOfflineSiblingReadsEverythingAcrossManyReplacements(t *testing.T) {
	tier.SkipIfShort(t)
	const theftCount = 9
	r := newReplacementTest(t)
	tablet := r.linkDevice(r.phone)
	r.requireNoError(errors.Join(tablet.Sync(r.ctx), tablet.Close()))
	unjoined, removed, readded := r.createGroup(r.committer, r.phone), r.createGroup(r.committer, r.phone), r.createGroup(r.committer, r.phone)
	groups, messageCount, stolen := []engine.GroupID{r.group, unjoined, readded, removed}, 0, r.laptop
	for index := range theftCount {
		r.replaceLeaves(stolen, uint32(len(groups)))
		for _, group := range groups {
			messageCount += len(r.sendNumberedMessages(r.committer, group, 1))
		}
		if index == 1 {
			r.requireSuccess(r.committer.RemoveMembers(r.ctx, removed, r.phone.User()))
			r.requireSuccess(r.committer.RemoveMembers(r.ctx, readded, r.phone.User()))
			r.requireSuccess(r.committer.AddMembers(r.ctx, readded, r.phone.User()))
			groups = groups[:3]
		}
		stolen = r.linkDevice(r.phone, withoutTakeover)
	}
	tablet = r.reopenDevice(tablet, tablet.Config.Store)
	r.requireNoError(tablet.SyncAccount(r.ctx))
	tablet.DropUsedReplacements()
	for range messageCount {
		event, err := tablet.Receive(r.ctx)
		for err == nil && event.Kind != engine.EventMessage && event.Kind != engine.EventGap {
			event, err = tablet.Receive(r.ctx)
		}
		if err != nil || event.Kind == engine.EventGap {
			t.Fatalf("the tablet got %+v and error %v, expected a message", event, err)
		}
	}
	r.verifyConvergence(r.phone, tablet)
}

func TestStoreOfAnyMomentFollowsTheReplacement(t *testing.T) {
	tier.SkipIfShort(t)
	for _, moment := range []string{"before the report", "after the upload", "after the commit"} {
		t.Run(moment, func(t *testing.T) {
			r := newReplacementTest(t)
			tablet := r.linkDevice(r.phone, withoutTakeover)
			r.requireNoError(r.phone.Sync(r.ctx))
			r.committer.Disconnect()
			backup := r.copyStore(r.phone.Config.Store)
			r.offerReplacement(r.laptop)
			if moment == "after the upload" {
				backup = r.copyStore(r.phone.Config.Store)
			}
			r.committer.Connect()
			r.requireReplacedCount(r.phone, r.laptop, 1)
			if moment == "after the commit" {
				backup = r.copyStore(r.phone.Config.Store)
			}
			expected := r.sendNumberedMessages(r.committer, r.group, 2)
			r.requireTexts(tablet, r.group, expected...)
			r.waitUntil("the tablet has deleted the seed", tablet.DropUsedReplacements)

			phone := r.reopenDevice(r.phone, backup)
			r.requireNoError(phone.Sync(r.ctx))
			r.requireTexts(phone, r.group, expected...)
			r.verifyConvergence(phone, tablet)
		})
	}
}

func TestReplacementOutlivesItsUploader(t *testing.T) {
	r := newReplacementTest(t)
	tablet := r.linkDevice(r.phone, withoutBackgroundCommits)
	r.committer.Disconnect()
	r.offerReplacement(r.laptop)
	r.requireNoError(r.phone.Close())
	r.committer.Connect()
	r.requireReplacedCount(tablet, r.laptop, 1)
	r.verifyConvergence(tablet)
}

func TestDeviceLinkedWhileAReplacementIsPendingReadsEverything(t *testing.T) {
	r := newReplacementTest(t)
	r.committer.Disconnect()
	r.offerReplacement(r.laptop)
	r.committer.Connect() // Its commit races the link.
	tablet := r.linkDevice(r.phone)
	r.requireTexts(tablet, r.group, r.sendNumberedMessages(r.committer, r.group, 2)...)
	r.verifyConvergence(r.phone, tablet)
}

func TestReplacementEndsNoOtherUsersEviction(t *testing.T) {
	tier.SkipIfShort(t)
	r := newReplacementTest(t)
	evictedLaptop := r.enrolUser()
	evictedPhone := r.linkDevice(evictedLaptop)
	r.requireSuccess(r.committer.AddMembers(r.ctx, r.group, evictedPhone.User()))
	r.requireNoError(evictedPhone.SyncGroup(r.ctx, r.group))
	r.evictUser(r.group, r.committer, evictedLaptop, evictedPhone)
	r.replaceLeaves(r.laptop, 1)
	expected := slices.Concat(r.sendNumberedMessages(r.phone, r.group, 1), r.sendNumberedMessages(r.observer, r.group, 1))
	evictedPhone.Connect()
	r.requireDelivery(r.group, evictedPhone, r.phone)
	if texts := slices.DeleteFunc(r.readMessages(evictedPhone, r.group), func(text string) bool { return text == "" }); !slices.Equal(texts, expected) {
		t.Fatalf("the evicted user read %q, expected %q", texts, expected)
	}
}

func TestReplacementCancelsOnlyTheLeaveOfTheRevokedDevice(t *testing.T) {
	for _, leaver := range []string{"laptop", "phone"} {
		t.Run(leaver, func(t *testing.T) {
			r := newReplacementTest(t)
			r.committer.Disconnect()
			r.observer.Disconnect()
			r.requireNoError(map[string]*fixture.Device{"laptop": r.laptop, "phone": r.phone}[leaver].LeaveGroup(r.ctx, r.group))
			r.offerReplacement(r.laptop)
			r.committer.Connect()
			r.requireSuccess(r.phone.WatchRevocation(r.ctx, r.laptop.ID(), nil))
			r.observer.Connect()
			if leaver == "phone" {
				r.receiveEvent(r.phone, engine.EventRemoved)
			}
			r.requireDelivery(r.group, r.committer, r.observer)
		})
	}
}
