package pendingchange_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// fixture is a group of "author" and "target", in which "author" also commits.
type fixture struct {
	state, otherState *mls.Group
	add, remove       *mls.Proposal
	readd             *mls.Proposal
}

func newConfig() *mls.Config {
	return &mls.Config{Identity: func(c mls.Credential) []byte {
		return []byte(pendingchange.ReadUser(&mls.LeafNode{Credential: c}))
	}}
}

func newFixture() *fixture {
	authority := grouptest.NewAuthority()
	author, target, impostor := authority.NewMember("author"), authority.NewMember("target"), authority.NewMember("author")
	options := mls.CreateOptions{Suite: ciphersuite.Default(), GroupID: []byte{1}, Leaf: author.Leaf}
	author.Group = grouptest.Must(mls.CreateGroup(newConfig(), options))
	impostor.BuildCreation(group.ID{1})
	return &fixture{
		state:      grouptest.Must(author.Group.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{target.BuildAdd()}})).Group,
		otherState: impostor.Group, add: authority.NewMember("joiner").BuildAdd(), remove: mls.NewRemoveProposal(1),
		readd: target.BuildAdd(),
	}
}

func (f *fixture) signEdit(signer *mls.Group, modify func(*korvelv1.MembershipEdit)) *korvelv1.PendingChange {
	edit := &korvelv1.MembershipEdit{
		Nonce: make([]byte, pendingchange.NonceBytes), GroupId: f.state.Context().GroupID,
		KeyPackageRefs: [][]byte{f.add.KeyPackage.Ref()}, RemovedUsers: []string{"target"},
	}
	modify(edit)
	content := &korvelv1.ChangeContent{Author: "author", Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	return grouptest.Must(pendingchange.Sign(signer, content))
}

func (f *fixture) verifyCommit(proposals []*mls.Proposal, changes ...*korvelv1.PendingChange) []pendingchange.Carried {
	options := mls.CommitOptions{Proposals: proposals, AuthenticatedData: pendingchange.EncodeCarried(changes)}
	return grouptest.Must(pendingchange.VerifyCarried(f.state.Public(), 0, grouptest.Must(f.state.Commit(options)).Summary))
}

func TestEditAccountsForItsProposalsOnce(t *testing.T) {
	f := newFixture()
	signed := f.signEdit(f.state, func(*korvelv1.MembershipEdit) {})
	results := f.verifyCommit([]*mls.Proposal{f.add, f.remove}, signed, signed, signed)
	if len(results) != 2 || results[0].Err != nil || !slices.Equal(results[0].Users, []string{"target", "joiner"}) ||
		!errors.Is(results[1].Err, pendingchange.ErrInvalid) {
		t.Fatalf("results %v, expected one valid change, one invalid copy, and no more than there are proposals", results)
	}
}

func TestInvalidEditNamesNoAuthor(t *testing.T) {
	f := newFixture()
	proposals, unchanged := []*mls.Proposal{f.add, f.remove}, func(*korvelv1.MembershipEdit) {}
	requireInvalid := func(name string, proposals []*mls.Proposal, signed *korvelv1.PendingChange) {
		if results := f.verifyCommit(proposals, signed); !errors.Is(results[0].Err, pendingchange.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, results[0].Err)
		}
	}
	for name, modify := range map[string]func(*korvelv1.MembershipEdit){
		"other group":       func(edit *korvelv1.MembershipEdit) { edit.GroupId = make([]byte, 16) },
		"other incarnation": func(edit *korvelv1.MembershipEdit) { edit.Incarnation = 1 },
		"future epoch":      func(edit *korvelv1.MembershipEdit) { edit.BaseEpoch = 2 },
		"other KeyPackage":  func(edit *korvelv1.MembershipEdit) { edit.KeyPackageRefs[0] = f.readd.KeyPackage.Ref() },
		"short nonce":       func(edit *korvelv1.MembershipEdit) { edit.Nonce = nil },
		"no user":           func(edit *korvelv1.MembershipEdit) { edit.KeyPackageRefs, edit.RemovedUsers = nil, nil },
	} {
		requireInvalid(name, proposals, f.signEdit(f.state, modify))
	}
	requireInvalid("other key", proposals, f.signEdit(f.otherState, unchanged))
	requireInvalid("partly committed", proposals[:1], f.signEdit(f.state, unchanged))
	requireInvalid("removed user added again", append(proposals, f.readd), f.signEdit(f.state, unchanged))
	requireInvalid("unknown kind", proposals, grouptest.Must(pendingchange.Sign(f.state, &korvelv1.ChangeContent{Author: "author"})))
	requireInvalid("malformed", proposals, &korvelv1.PendingChange{Content: []byte{0xff}})

	signed := f.signEdit(f.state, unchanged)
	for f.state.Epoch() < pendingchange.MaxEditAge {
		if err := grouptest.Must(pendingchange.Parse(signed)).VerifyEdit(f.state.Public(), 0); err != nil {
			t.Fatal(err)
		}
		f.state = grouptest.Must(f.state.Commit(mls.CommitOptions{})).Group
	}
	requireInvalid("expired", proposals, signed)
}

func TestHistoryNeverMissesAChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var history pendingchange.History
	lastChange, lastUnknown, unchangedCount := map[string]int{}, -1, 0
	for epoch := range 5000 {
		users := make([]string, random.IntN(1+1<<random.IntN(12))*random.IntN(20)/19)
		for index := range users {
			users[index] = fmt.Sprint(random.IntN(3000))
			lastChange[users[index]] = epoch + 1
		}
		if random.IntN(500) == 0 {
			lastUnknown = epoch
		} else {
			history = history.WithCommit(uint64(epoch), users)
		}
		user, baseEpoch := fmt.Sprint(random.IntN(3000)), max(0, epoch+1-random.IntN(1<<random.IntN(10)))
		isExpected := lastChange[user] <= baseEpoch && lastUnknown < baseEpoch
		isUnchanged := history.IsUnchanged([]string{user}, uint64(baseEpoch), uint64(epoch+1))
		if isUnchanged && !isExpected || isExpected && !isUnchanged && baseEpoch >= epoch && len(users) <= 1024 {
			t.Fatalf("IsUnchanged of user %s from epoch %d to %d is %t", user, baseEpoch, epoch+1, isUnchanged)
		} else if isUnchanged && baseEpoch < epoch {
			unchangedCount++
		}
	}
	if unchangedCount < 1000 {
		t.Errorf("%d older edits were accepted, expected at least 1000", unchangedCount)
	}
}

// buildOffer returns an edit of author, with the signature of state.
func buildOffer(state *mls.Group, author string, add *mls.Proposal, removedUsers ...string) *korvelv1.OfferedChange {
	offered, edit := &korvelv1.OfferedChange{}, &korvelv1.MembershipEdit{
		Nonce: make([]byte, pendingchange.NonceBytes), GroupId: state.Context().GroupID, BaseEpoch: state.Epoch(),
		RemovedUsers: removedUsers,
	}
	if add != nil {
		offered.KeyPackages, edit.KeyPackageRefs = [][]byte{add.KeyPackage.Marshal()}, [][]byte{add.KeyPackage.Ref()}
	}
	content := &korvelv1.ChangeContent{Author: author, Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	offered.Change = grouptest.Must(pendingchange.Sign(state, content))
	return offered
}

func TestCommitterCarriesOnlyCurrentEdits(t *testing.T) {
	f := newFixture()
	addition, removal := buildOffer(f.state, "author", f.add), buildOffer(f.state, "author", nil, "target")
	substituted, existing := addition.CloneVT(), buildOffer(f.state, "author", f.readd)
	substituted.KeyPackages[0] = grouptest.NewAuthority().NewMember("spy").BuildAdd().KeyPackage.Marshal()
	f.add.KeyPackage.Signature[0]++
	unsigned := buildOffer(f.state, "author", f.add)
	next := grouptest.Must(f.state.Commit(mls.CommitOptions{})).Group
	buildHistory := func(users ...string) pendingchange.History { return pendingchange.History{}.WithCommit(1, users) }
	for name, test := range map[string]struct {
		offered *korvelv1.OfferedChange
		history pendingchange.History
		users   []string
		isValid bool
	}{
		"Add":                       {addition, buildHistory("other"), []string{"committer"}, true},
		"Remove by the committer":   {removal, buildHistory(), []string{"author"}, true},
		"replayed Add":              {addition, buildHistory("joiner"), []string{"committer"}, false},
		"replayed Remove":           {removal, buildHistory("target"), []string{"committer"}, false},
		"author added again":        {addition, buildHistory("author"), []string{"committer"}, false},
		"unknown history":           {addition, pendingchange.History{}, []string{"committer"}, false},
		"committer's own removal":   {removal, buildHistory(), []string{"target"}, false},
		"second Add of a user":      {addition, buildHistory(), []string{"committer", "joiner"}, false},
		"author is removed first":   {removal, buildHistory(), []string{"committer", "author"}, false},
		"substituted KeyPackage":    {substituted, buildHistory(), []string{"committer"}, false},
		"invalid KeyPackage":        {unsigned, buildHistory(), []string{"committer"}, false},
		"Add of a member":           {existing, buildHistory(), []string{"committer"}, false},
		"Remove of a stranger":      {buildOffer(next, "author", nil, "stranger"), buildHistory(), []string{"committer"}, false},
		"signature of another leaf": {buildOffer(next, "target", nil, "author"), buildHistory(), []string{"committer"}, false},
	} {
		batch := pendingchange.Batch{State: next, History: test.history, Users: test.users}
		if err := batch.AddEdit(test.offered); (err == nil) != test.isValid || (len(batch.Proposals) == 1) != test.isValid {
			t.Errorf("%s: error %v and %d proposals, expected validity %t", name, err, len(batch.Proposals), test.isValid)
		}
	}
}

func TestJoinerNamesOnlyAVerifiedInviter(t *testing.T) {
	f := newFixture()
	for author, expected := range map[string]string{"author": "author", "target": ""} {
		carried := pendingchange.EncodeCarried([]*korvelv1.PendingChange{
			buildOffer(f.state, "author", f.readd).Change, buildOffer(f.state, author, f.add).Change,
		})
		extensions := mls.Extensions{{Type: pendingchange.ExtensionCarriedChanges, Data: carried}}
		if actual := pendingchange.FindInviter(f.state.Public(), 0, extensions, f.add.KeyPackage.Ref()); actual != expected {
			t.Errorf("the inviter is %q, expected %q", actual, expected)
		}
	}
}
