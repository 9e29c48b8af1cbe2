package fanout

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldAbridgement     = wirefield.FindNumber(&korvelv1.Record{}, "abridgement")
	fieldBody            = wirefield.FindNumber(&korvelv1.Record{}, "body")
	fieldWelcome         = wirefield.FindNumber(&korvelv1.Record{}, "welcome")
	fieldLeafCiphertexts = wirefield.FindNumber(&korvelv1.Abridgement{}, "leaf_ciphertexts")
)

// abridgedCommit is a commit split into the part that every member needs, and the path secrets that are
// encrypted to single leaves. It is immutable. See journal/abridged-commits.md.
type abridgedCommit struct {
	// record is an encoded Record without its Abridgement, and abridgement is that without leaf_ciphertexts.
	record, abridgement []byte
	// leafUsers holds the servicepb.HashUser of the recipient of each of leafCiphertexts.
	leafUsers       []uint32
	leafCiphertexts [][]byte
	// The author recognizes its commit by the bytes, and a removed user cannot verify the confirmation tag.
	author       string
	removedUsers []string
	// welcome is Record.welcome, which only addedUsers need.
	welcome    []byte
	addedUsers []string
}

// abridgeCommit returns nil unless encodedPlan is a servicepb.AbridgementPlan of encodedRecord.
func abridgeCommit(encodedRecord, encodedPlan []byte, removedUsers []string) *abridgedCommit {
	if len(encodedPlan) == 0 {
		return nil
	}
	var plan servicepb.AbridgementPlan
	var record korvelv1.Record
	setBody := func(_ protowire.Number, body []byte) error { record.Body = body; return nil }
	if plan.UnmarshalVT(encodedPlan) != nil || wirefield.DecodeExcept(&record, encodedRecord, setBody, fieldBody) != nil {
		return nil
	}
	commit, leafCiphertexts := plan.SplitCommit(record.Body)
	if commit == nil {
		return nil
	}
	welcome := record.Welcome
	record.Body, record.Welcome = commit.Marshal(), nil
	return &abridgedCommit{
		record:      wirefield.EncodeMessage(&record),
		abridgement: wirefield.EncodeMessage(&korvelv1.Abridgement{ConfirmedTranscriptHash: plan.ConfirmedTranscriptHash}),
		leafUsers:   plan.LeafUsers, leafCiphertexts: leafCiphertexts, author: record.User, removedUsers: removedUsers,
		welcome: welcome, addedUsers: listWelcomedUsers(commit.Public.Commit, welcome),
	}
}

func listWelcomedUsers(commit *mls.Commit, welcome []byte) (users []string) {
	for _, entry := range commit.Proposals {
		if p := entry.Proposal; len(welcome) > 0 && p != nil && p.Type == mls.ProposalAdd {
			if added, err := credential.Parse(p.KeyPackage.Leaf.Credential.Identity); err == nil {
				users = append(users, added.User)
			}
		}
	}
	return users
}

// isUsableBy is false for a nil c.
func (c *abridgedCommit) isUsableBy(s *Subscriber) bool {
	return c != nil && s.AcceptsAbridgedCommits && s.User != c.author && !slices.Contains(c.removedUsers, s.User)
}

// selectUsers returns a copy of c that retains only the ciphertexts for userHashes, which is sorted.
func (c *abridgedCommit) selectUsers(userHashes []uint32) *abridgedCommit {
	selected := *c
	selected.leafUsers, selected.leafCiphertexts = nil, nil
	for index, leafUser := range c.leafUsers {
		if _, found := slices.BinarySearch(userHashes, leafUser); found {
			selected.leafUsers = append(selected.leafUsers, leafUser)
			selected.leafCiphertexts = append(selected.leafCiphertexts, slices.Clone(c.leafCiphertexts[index]))
		}
	}
	return &selected
}

// estimateMemoryBytes is zero for a nil c.
func (c *abridgedCommit) estimateMemoryBytes() (byteCount int) {
	const ciphertextOverheadBytes = 32
	if c == nil {
		return 0
	}
	for _, ciphertext := range c.leafCiphertexts {
		byteCount += len(ciphertext) + ciphertextOverheadBytes
	}
	return byteCount + len(c.record) + len(c.welcome) + updateOverheadBytes
}

// abridgedPush collects the recipients of an abridged commit on one connection.
type abridgedPush struct {
	sessionIDs, leafCiphertexts []byte
	needsWelcome                bool
	// These buffers are reused by encodeUpdate.
	ownFields, encoded []byte
}

var abridgedPushPool = sync.Pool{New: func() any { return &abridgedPush{} }}

func (p *abridgedPush) addRecipient(s *Subscriber, commit *abridgedCommit) {
	p.sessionIDs = appendSessionID(p.sessionIDs, s)
	p.needsWelcome = p.needsWelcome || slices.Contains(commit.addedUsers, s.User)
	for index, leafUser := range commit.leafUsers {
		if leafUser == s.userHash {
			p.leafCiphertexts = wirefield.AppendMessage(p.leafCiphertexts, fieldLeafCiphertexts, commit.leafCiphertexts[index], nil)
		}
	}
}

// encodeUpdate returns the GroupUpdate without session IDs. It is valid until releaseBuffers.
func (p *abridgedPush) encodeUpdate(pushed *update) []byte {
	p.ownFields = wirefield.AppendMessage(p.ownFields[:0], fieldAbridgement, pushed.abridged.abridgement, p.leafCiphertexts)
	if p.needsWelcome {
		p.ownFields = wirefield.AppendMessage(p.ownFields, fieldWelcome, pushed.abridged.welcome, nil)
	}
	p.encoded = appendNotification(p.encoded[:0], pushed.id, pushed.head)
	p.encoded = wirefield.AppendMessage(p.encoded, fieldRecords, pushed.abridged.record, p.ownFields)
	return p.encoded
}

func (p *abridgedPush) releaseBuffers() {
	p.sessionIDs, p.leafCiphertexts, p.needsWelcome = p.sessionIDs[:0], p.leafCiphertexts[:0], false
	abridgedPushPool.Put(p)
}

// listMemberHashes returns the sorted servicepb.HashUser of each member of g.
func (h *Hub) listMemberHashes(g *group) []uint32 {
	members := h.index.listMembers(g)
	hashes := make([]uint32, len(members))
	for index := range members {
		hashes[index] = h.index.getUser(&members[index]).nameHash
	}
	slices.Sort(hashes)
	return hashes
}
