package engine_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// joinAgain gives the user of member a new leaf in one of three ways, which index selects.
func (h *harness) joinAgain(group engine.GroupID, committer, member *fixture.Device, index int) {
	switch index % 3 {
	case 0:
		h.requireSuccess(committer.ReplaceMembers(h.ctx, group, member.User()))
	case 1:
		h.requireSuccess(committer.RemoveMembers(h.ctx, group, member.User()))
		h.requireSuccess(committer.AddMembers(h.ctx, group, member.User()))
	default:
		h.requireNoError(member.ResyncGroup(h.ctx, group))
	}
}

// missJoins returns a device that was offline for joinCount joins, and the message after each.
func (h *harness) missJoins(joinCount int, options ...option) (returned *fixture.Device, sequences []uint64) {
	sender, sibling := h.enrolUser(), h.enrolUser()
	returned = h.linkDevice(sibling, options...)
	returned.Disconnect()
	group := h.createGroup(sender, sibling)
	for index := range joinCount {
		if index > 0 {
			h.joinAgain(group, sender, sibling, index)
		}
		h.requireNoError(sender.SyncGroup(h.ctx, group))
		position, err := sender.Send(h.ctx, group, nil)
		h.requireNoError(err)
		sequences = append(sequences, position.Sequence)
	}
	returned.Connect()
	return returned, sequences
}

func TestMessagesBetweenMissedJoinsAreDelivered(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	returned, sequences := h.missJoins(40)
	for _, expected := range sequences {
		if event := h.receiveEvent(returned, engine.EventMessage); event.Sequence != expected {
			t.Fatalf("message has sequence %d, expected %d", event.Sequence, expected)
		}
	}
}

func TestMessagesBetweenUnusableJoinsAreAGap(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	proxy.setResponseEditor(func(response *korvelv1.Response) {
		if join := response.GetJoin(); join.GetKind() == korvelv1.GetJoinResponse_WELCOME {
			join.Message = nil
		}
	})
	returned, sequences := h.missJoins(2, proxy.configureDevice)
	h.requireGap(returned, sequences)
}

// requireGap requires that the next gap of d covers sequences, which are sorted.
func (h *harness) requireGap(d *fixture.Device, sequences []uint64) {
	h.Helper()
	if gap := h.receiveEvent(d, engine.EventGap); gap.Sequence > sequences[0] || gap.LastSequence < sequences[len(sequences)-1] {
		h.Fatalf("gap is %+v, expected it to cover the sequences %v", gap, sequences)
	}
}

func TestLinkingResyncsOnlyTheGroupWhoseTreeIsUnusable(t *testing.T) {
	h := newHarness(t)
	laptop, member, proxy := h.enrolUser(), h.enrolUser(), h.startProxy()
	groups := []engine.GroupID{h.createGroup(member, laptop), h.createGroup(member, laptop)}
	var corruption sync.Once
	proxy.setResponseEditor(func(response *korvelv1.Response) {
		if tree := response.GetTree(); tree != nil {
			corruption.Do(func() { tree.Tree = nil })
		}
	})
	phone, resyncedCount := h.linkDevice(laptop, proxy.configureDevice), uint64(0)
	for _, group := range groups {
		h.requireNoError(phone.SyncGroup(h.ctx, group))
		h.requireDelivery(group, member, laptop, phone)
		state, err := phone.GetGroup(group)
		h.requireNoError(err)
		resyncedCount += min(state.Epoch-1, 1)
	}
	if resyncedCount != 1 {
		t.Fatalf("%d groups were resynced, expected 1", resyncedCount)
	}
}

// The resync removes the only leaf of the tree's right half, which truncates the tree, and then
// extends it again.
func TestResyncThatTruncatesTheTreeRestoresNoLeaf(t *testing.T) {
	h := newHarness(t)
	creator, second, removed, last := h.enrolUser(), h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(creator, second, removed, last)
	h.requireSuccess(creator.RemoveMembers(h.ctx, group, removed.User()))
	h.requireNoError(last.ResyncGroup(h.ctx, group))
	h.requireDelivery(group, last, creator, second)
	expected := []string{creator.User(), second.User(), last.User()}
	for _, member := range []*fixture.Device{creator, h.reopenDevice(second, second.Config.Store), last} {
		if users, err := member.ListMembers(group); err != nil || !slices.Equal(users, expected) {
			t.Errorf("members are %v, %v, expected %v", users, err, expected)
		}
	}
}

// raiseCredentialEpoch gives the leaf of member a higher credential epoch than its pool of KeyPackages.
func (h *harness) raiseCredentialEpoch(group engine.GroupID, member *fixture.Device) {
	h.requireNoError(h.linkDevice(member).Close())
	h.requireSuccess(member.UpdateLeaf(h.ctx, group))
}

func TestReplaceMembersInOneCommit(t *testing.T) {
	h := newHarness(t)
	committer, members := h.enrolUser(), []*fixture.Device{h.enrolUser(), h.enrolUser()}
	group := h.createGroup(committer, members...)
	h.raiseCredentialEpoch(group, members[0])
	h.requireDelivery(group, committer, members...)
	// The second commit replaces a leaf of the last-resort package with the same package.
	for range 2 {
		for _, member := range members {
			member.Disconnect()
		}
		position, err := committer.ReplaceMembers(h.ctx, group, members[0].User(), members[1].User())
		h.requireNoError(err)
		for _, member := range members {
			member.Connect()
			if event, err := h.receiveOtherEvent(member); err != nil || event.Kind != engine.EventJoined || event.Sequence != position.Sequence {
				t.Fatalf("event is %+v with error %v, expected only a join at sequence %d", event, err, position.Sequence)
			}
		}
		h.requireDelivery(group, committer, members...)
	}
}

func TestRemoveAndAddCannotLowerTheCredentialEpoch(t *testing.T) {
	h := newHarness(t)
	committer, member := h.enrolUser(), h.enrolUser()
	group := h.createGroup(committer, member)
	claimed, err := committer.ClaimKeyPackage(h.ctx, member.User())
	h.requireNoError(err)
	h.raiseCredentialEpoch(group, member)
	_, err = committer.Commit(h.ctx, group, engine.Change{Add: []*engine.KeyPackage{claimed}, Remove: []string{member.User()}})
	if !errors.Is(err, engine.ErrKeyPackageRejected) {
		t.Fatalf("Commit returned %v, expected ErrKeyPackageRejected", err)
	}

	secrets, err := committer.ExportSecrets()
	h.requireNoError(err)
	state := secrets.Groups[group].Group
	unvalidated, err := mls.ImportGroup(&mls.Config{Identity: secrets.Config.Identity}, state.Context(),
		state.Tree(), state.ExportSecrets())
	h.requireNoError(err)
	keyPackage, err := mls.ParseKeyPackage(claimed.Data)
	h.requireNoError(err)
	result, err := unvalidated.Commit(mls.CommitOptions{
		Proposals: []*mls.Proposal{mls.NewRemoveProposal(1), mls.NewAddProposal(keyPackage)},
	})
	h.requireNoError(err)
	if _, _, err := state.ProcessCommit(result.Message, mls.ProcessOptions{}); !errors.Is(err, mls.ErrCredential) {
		t.Errorf("a member's ProcessCommit returned %v, expected ErrCredential", err)
	}
	request := &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
	}
	_, err = h.OpenSession(secrets.User, secrets.DeviceKey).Call(h.ctx,
		&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: request}})
	if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
		t.Errorf("the service returned %v, expected INVALID_ARGUMENT", err)
	}
}

func TestConcurrentUpdatesEachReplaceTheirLeaf(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	members := make([]*fixture.Device, 12)
	for index := range members {
		members[index] = h.enrolUser(func(config *engine.Config) {
			config.Client = h.Dial(transport.Config{DialContext: link.New(100*time.Millisecond, 50).DialContext})
		})
	}
	sibling := h.linkDevice(members[0])
	group := h.createGroup(members[0], members[1:]...)
	getLeafKey := func(d *fixture.Device) ([]byte, error) {
		secrets, err := d.ExportSecrets()
		if err != nil {
			return nil, err
		}
		leaf, err := secrets.Groups[group].Group.OwnLeaf()
		return leaf.EncryptionKey, err
	}
	h.requireNoError(fixture.RunParallel(h.ctx, len(members), func(ctx context.Context, index int) error {
		oldKey, oldErr := getLeafKey(members[index])
		position, err := members[index].UpdateLeaf(ctx, group)
		newKey, newErr := getLeafKey(members[index])
		if position.Sequence == 0 || bytes.Equal(oldKey, newKey) {
			t.Errorf("member %d: position is %+v, and the leaf key changed from %x to %x", index, position, oldKey, newKey)
		}
		return errors.Join(oldErr, err, newErr)
	}))
	h.requireNoError(sibling.SyncGroup(h.ctx, group))
	h.requireDelivery(group, sibling, members...)
}

// A busy sender on a slow link starts calls faster than one request for each could refuse them.
func TestSendsOfRemovedUserShareTheirRequests(t *testing.T) {
	const sendCount = 100
	h := newHarness(t)
	p := h.startProxy()
	phone, colleague := h.enrolUser(p.configureDevice), h.enrolUser()
	group := h.createGroup(colleague, phone)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) { frame.GroupUpdates, frame.AccountUpdates = nil, nil })
	h.requireSuccess(colleague.RemoveMembers(h.ctx, group, phone.User()))
	var joinCount atomic.Int64
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetGetJoin() != nil {
			joinCount.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
	}))
	for _, state := range []string{"unknown", "known"} {
		joinCount.Store(0)
		var sends sync.WaitGroup
		for range sendCount {
			sends.Go(func() {
				if _, err := phone.Send(h.ctx, group, []byte("late")); !errors.Is(err, engine.ErrNotMember) {
					t.Errorf("with the removal %s, Send returned %v, expected ErrNotMember", state, err)
				}
			})
		}
		sends.Wait()
		if count := joinCount.Load(); count > sendCount/2 {
			t.Errorf("with the removal %s, %d sends asked for %d joins, expected them to share most", state, sendCount, count)
		}
	}
}
