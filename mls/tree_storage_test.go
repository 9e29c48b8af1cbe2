package mls

import (
	"bytes"
	"errors"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

type countingReader struct {
	data      []byte
	byteCount int
	err       error
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	r.byteCount += len(buffer)
	return bytes.NewReader(r.data).ReadAt(buffer, offset)
}

func openStoredGroup(member *Group) (*Group, *countingReader) {
	reader := &countingReader{data: requireValue(member.Tree().MarshalSnapshot())}
	tree := requireValue(OpenTree(member.config, reader, int64(len(reader.data))))
	return requireValue(LoadGroup(member.config, member.MarshalState(), tree)), reader
}

func TestCommitReadsAndWritesSmallPartOfLargeTree(t *testing.T) {
	t.Parallel()
	const memberCount = 1024
	group := newLargeGroup(t, newTestConfig(), memberCount, true)
	committer, committerReader := openStoredGroup(group.first)
	receiver, receiverReader := openStoredGroup(group.last)
	result := requireValue(committer.Commit(CommitOptions{}))
	_, _, err := receiver.ProcessCommit(result.Message, ProcessOptions{})
	requireNoError(t, err)
	for name, size := range map[string]struct{ actual, limit int }{
		"committer reads": {committerReader.byteCount, 16 << 10},
		"receiver reads":  {receiverReader.byteCount, 24<<10 + 32*memberCount},
		"delta":           {len(requireValue(result.Group.Tree().MarshalDelta(committer.Tree()))), 2 << 10},
		"state":           {len(result.Group.MarshalState()), 2 << 10},
		"pruned tree":     {len(requireValue(result.Group.Tree().MarshalPruned(700, 0))), 5 << 10},
	} {
		t.Logf("%s: %d bytes; snapshot: %d bytes", name, size.actual, len(committerReader.data))
		if size.actual > size.limit {
			t.Errorf("%s: %d bytes exceed %d", name, size.actual, size.limit)
		}
	}
}

func TestSnapshotReadFailureIsRetryable(t *testing.T) {
	g := newDefaultTestGroup(t, 20)
	member, reader := openStoredGroup(g.members[19])
	result := requireValue(g.members[0].Commit(CommitOptions{}))
	reader.err = errors.New("disk failure")
	_, _, err := member.ProcessCommit(result.Message, ProcessOptions{})
	requireError(t, err, ErrStorage)
	_, err = member.Commit(CommitOptions{})
	requireError(t, err, reader.err)
	reader.err = nil
	_, _, err = member.ProcessCommit(result.Message, ProcessOptions{})
	requireNoError(t, err)
}

func TestPendingTreeOutlivesReplacedSnapshot(t *testing.T) {
	g := newDefaultTestGroup(t, 40)
	member, reader := openStoredGroup(g.members[0])
	pending := requireValue(member.Commit(CommitOptions{})).Group.Tree()
	requireValue(member.Tree().MarshalSnapshot())
	reader.err = errors.New("snapshot deleted")
	if index, _, err := pending.FindLeaf([]byte("user 40")); index != 39 || err != nil {
		t.Fatalf("FindLeaf returned %d, %v", index, err)
	}
}

func TestPrunedTreeRefusesMessagesUntilComplete(t *testing.T) {
	g := newDefaultTestGroup(t, 8)
	g.commit(7, CommitOptions{})
	pruned := requireValue(g.members[0].WithTree(g.fetchPrunedGroup(0).Tree()))
	_, _, err := pruned.Encrypt(nil, nil, EncryptOptions{})
	requireError(t, err, ErrPrunedTree)
	requireError(t, receiveMessage(pruned, g.encryptMessage(1, "text").Marshal()), ErrPrunedTree)
	requireError(t, receiveMessage(pruned, requireValue(g.members[1].Commit(CommitOptions{})).Message.Marshal()), ErrPrunedTree)
	_, err = pruned.Tree().Marshal()
	requireError(t, err, ErrPrunedTree)
}

func TestStoredFormatsRejectWrongTreeAndVersion(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	oldTree := g.follower
	g.commit(0, CommitOptions{})
	_, err := g.follower.ApplyDelta(requireValue(g.follower.MarshalDelta(oldTree)))
	requireError(t, err, ErrInvalidTree)
	_, err = LoadGroup(nil, g.members[0].MarshalState(), oldTree)
	requireError(t, err, ErrInvalidTree)
	_, err = ParsePrunedTree(nil, g.server.Context(), requireValue(oldTree.MarshalPruned(0, 0)))
	requireError(t, err, ErrInvalidTree)
	_, err = LoadPublicGroup(nil, g.members[0].MarshalState(), g.follower)
	requireError(t, err, ErrUnsupported)
}

func TestCacheHoldsOnlyTreesWithoutReader(t *testing.T) {
	config := newTestConfig()
	config.Cache = NewCache(4096)
	g := newTestGroup(t, ciphersuite.Default(), config, 20)
	stored, _ := openStoredGroup(g.members[0])
	for member, isShared := range map[*Group]bool{g.members[0]: true, stored: false} {
		next := requireValue(member.Commit(CommitOptions{Proposals: []*Proposal{NewAddProposal(g.newInvitee().keyPackage)}})).Group
		if isCached := config.Cache.FindTree(next.Context()) != nil; isCached != isShared {
			t.Errorf("tree is cached: %t, expected %t", isCached, isShared)
		}
	}
}
