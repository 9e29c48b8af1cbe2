package groupservice

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// testEdit is a commit of one Add and one Remove, with its pending change.
type testEdit struct {
	author, joiner, removed *grouptest.Member
	proposals               []*mls.Proposal
	request                 *korvelv1.CommitRequest
}

func (f *fixture) buildEdit(author, removed *grouptest.Member) *testEdit {
	e := &testEdit{author: author, joiner: f.authority.NewMember("guest-of-" + author.User), removed: removed}
	e.proposals = []*mls.Proposal{e.joiner.BuildAdd(), removed.BuildRemove()}
	e.request = author.BuildCommit(nil, e.proposals...)
	e.request.RoundTripMs, e.request.PendingChange = 2000, e.signEdit(author, author.User)
	return e
}

func (e *testEdit) signEdit(signer *grouptest.Member, author string) *korvelv1.PendingChange {
	edit := &korvelv1.MembershipEdit{
		Nonce: make([]byte, pendingchange.NonceBytes), GroupId: signer.Group.Context().GroupID, BaseEpoch: signer.Group.Epoch(),
		KeyPackageRefs: [][]byte{e.proposals[0].KeyPackage.Ref()}, RemovedUsers: []string{e.removed.User},
	}
	content := &korvelv1.ChangeContent{Author: author, Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	return grouptest.Must(pendingchange.Sign(signer.Group, content))
}

// offerEdits has the authors of edits lose an epoch together with the first member, who gets the turn.
func (f *fixture) offerEdits(edits ...*testEdit) {
	f.Helper()
	carrier, winner := f.members[0], f.members[len(f.members)-1]
	firstLoss, secondLoss := winner.BuildCommit(nil), carrier.BuildCommit(nil)
	f.commitProposals(carrier)
	f.requireConflict(winner, firstLoss)
	secondLoss.RoundTripMs = 2000
	secondLoss.AfterSequence = carrier.Cursor
	turn := f.startRequest(carrier, secondLoss)
	for _, edit := range edits {
		f.startRequest(edit.author, edit.request)
	}
	f.commitProposals(winner)
	conflict := (<-turn).GetCommit().GetConflict()
	f.requireOffer(conflict, edits...)
	carrier.ProcessRecords(conflict.Records)
}

func (f *fixture) requireOffer(conflict *korvelv1.Conflict, edits ...*testEdit) {
	f.Helper()
	if !slices.EqualFunc(conflict.GetChanges(), edits, func(offered *korvelv1.OfferedChange, edit *testEdit) bool {
		return bytes.Equal(offered.Change.Content, edit.request.PendingChange.Content) &&
			bytes.Equal(offered.KeyPackages[0], edit.proposals[0].KeyPackage.Marshal())
	}) || conflict.GetReservedMs() == 0 {
		f.Fatalf("a turn of %d ms has %d changes, expected %d", conflict.GetReservedMs(), len(conflict.GetChanges()), len(edits))
	}
}

func (f *fixture) buildCarrier(edits ...*testEdit) *korvelv1.CommitRequest {
	var changes []*korvelv1.PendingChange
	var proposals []*mls.Proposal
	for _, edit := range edits {
		changes, proposals = append(changes, edit.request.PendingChange), append(proposals, edit.proposals...)
	}
	request := f.members[0].BuildCarryingCommit(pendingchange.EncodeCarried(changes), proposals...)
	request.RoundTripMs = 2000
	return request
}

func TestCarriedEditsAreChargedAndLoggedForTheirAuthors(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		time.Sleep(time.Second)
		start, edits := time.Now(), []*testEdit{f.buildEdit(f.members[1], f.members[3]), f.buildEdit(f.members[2], f.members[4])}
		f.offerEdits(edits...)
		var mutex sync.Mutex
		var charges []string
		f.accounts.onCharge = func(request *servicepb.ChargeRequest) *korvelv1.Error {
			mutex.Lock()
			defer mutex.Unlock()
			charges = append(charges, fmt.Sprintf("%s %s %d", request.User, request.DeviceKey, request.MembershipCount))
			return nil
		}
		f.requireSuccess(f.members[0], f.buildCarrier(edits...))
		slices.Sort(charges)
		if !slices.Equal(charges, []string{"user1 user1 1", "user2 user2 1"}) {
			f.Fatalf("the charges are %q, expected one membership of each author's device", charges)
		}
		f.requireChanges(f.buildChangeQuery(start))
		for _, edit := range edits {
			user := edit.author.User
			query := &servicepb.ChangeQuery{User: user, DeviceKey: []byte(user), SinceUnixMs: start.UnixMilli()}
			f.requireChanges(query, " ADDED "+edit.joiner.User+" UNDOABLE", " REMOVED "+edit.removed.User+" NEEDS_ADD")
			if !f.hasLedgerEntry(user, edit.removed.User) {
				f.Errorf("the ledger does not name %s as the author of a removal", user)
			}
			f.requireUndo(query, 1, edit.joiner.User)
		}
		f.requireNoIntents()
	})
}

func (f *fixture) hasLedgerEntry(users ...string) (found bool) {
	_ = f.cluster.Replica(groupShard).View(func(reader shard.Reader) error {
		reader.Scan([]byte{0xf0}, []byte{0xf1}, func(_, value []byte) bool {
			found = !slices.ContainsFunc(users, func(user string) bool { return !strings.Contains(string(value), user) })
			return !found
		})
		return nil
	})
	return found
}

func TestRefusedEditFailsNoOtherChange(t *testing.T) {
	refuseCharge := func(code korvelv1.Error_Code, delay time.Duration) func(*fixture, *testEdit) {
		return func(f *fixture, edit *testEdit) {
			f.accounts.onCharge = func(request *servicepb.ChargeRequest) *korvelv1.Error {
				if request.User != edit.author.User {
					return nil
				}
				time.Sleep(delay)
				if code == korvelv1.Error_UNSPECIFIED {
					return nil
				}
				return &korvelv1.Error{Code: code}
			}
		}
	}
	for name, invalidate := range map[string]func(*fixture, *testEdit){
		"revoked author":       refuseCharge(korvelv1.Error_DEVICE_REVOKED, 0),
		"exhausted quota":      refuseCharge(korvelv1.Error_QUOTA_EXCEEDED, 0),
		"silent account shard": refuseCharge(korvelv1.Error_UNSPECIFIED, 3*time.Second),
		"void KeyPackage":      func(f *fixture, edit *testEdit) { f.accounts.revocationCounts[edit.joiner.User] = 1 },
		"stale author":         func(f *fixture, edit *testEdit) { f.sealMember(edit.author, 1) },
		"forged signature": func(f *fixture, edit *testEdit) {
			edit.request.PendingChange = edit.signEdit(f.members[0], edit.author.User)
		},
		"partly committed": func(_ *fixture, edit *testEdit) { edit.proposals = edit.proposals[:1] },
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 6, func(f *fixture) {
				refused, valid := f.buildEdit(f.members[1], f.members[3]), f.buildEdit(f.members[2], f.members[4])
				f.offerEdits(refused, valid)
				invalidate(f, refused)
				f.requireOffer(f.requireConflict(f.members[0], f.buildCarrier(refused, valid)), valid)
				f.requireSuccess(f.members[0], f.buildCarrier(valid))
				f.requireMembership(valid.joiner, korvelv1.Membership_MEMBER, 0)
				f.requireMembership(refused.removed, korvelv1.Membership_MEMBER, 0)
				time.Sleep(3 * time.Second)
				f.requireNoIntents()
			})
		})
	}
}

// A committer could otherwise blame the author for a second removal, or for one whose call has failed.
func TestEditThatIsNotPendingIsNotCarried(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		carrier, edit := f.members[0], f.buildEdit(f.members[1], f.members[3])
		unsent := f.buildEdit(f.members[2], f.members[4])
		f.offerEdits(edit)
		f.requireConflict(carrier, f.buildCarrier(edit, unsent))
		f.requireSuccess(carrier, f.buildCarrier(edit))
		f.syncMembers(carrier)
		edit.joiner.AcceptWelcome(f.requireSuccess(edit.joiner, &korvelv1.GetJoinRequest{}).GetJoin())
		f.commitProposals(carrier, edit.joiner.BuildRemove())
		f.addMembers(carrier, edit.removed)
		edit.proposals[1] = edit.removed.BuildRemove()
		f.requireConflict(carrier, f.buildCarrier(edit))
	})
}

func TestMalformedPendingChangeIsRefused(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		author := f.members[0]
		edit, other := f.buildEdit(author, f.members[1]), f.buildEdit(author, f.members[1])
		for _, test := range []struct {
			change   *korvelv1.PendingChange
			expected korvelv1.Error_Code
		}{
			{&korvelv1.PendingChange{Content: []byte{0xff}}, korvelv1.Error_INVALID_ARGUMENT},
			{&korvelv1.PendingChange{}, korvelv1.Error_INVALID_ARGUMENT},
			{other.request.PendingChange, korvelv1.Error_INVALID_ARGUMENT},
			{edit.signEdit(author, f.members[2].User), korvelv1.Error_PERMISSION_DENIED},
		} {
			edit.request.PendingChange = test.change
			f.requireError(author, edit.request, test.expected)
		}
	})
}

func TestPendingChangeCannotAddAReplacement(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		author := f.members[0]
		keyPackage := grouptest.Must(mls.ParseKeyPackage(f.authority.NewMember("outsider").BuildReplacement().KeyPackage))
		edit := &testEdit{removed: f.members[1], proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage), f.members[1].BuildRemove()}}
		request := author.BuildCommit(nil, edit.proposals...)
		request.PendingChange = edit.signEdit(author, author.User)
		f.requireError(author, request, korvelv1.Error_INVALID_ARGUMENT)
	})
}
