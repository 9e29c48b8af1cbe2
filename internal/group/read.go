package group

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	defaultFetchBytes = 1 << 20
	maxFetchBytes     = 4 << 20
	// The replay limit keeps padded records from delaying a refresh (P3).
	baseReplayBytes      = 32 << 10
	replayBytesPerMember = 256
)

// FetchPlan is a fetch whose records have not been read yet. Planning is short and can use the
// cached head, and reading the records then needs only a snapshot.
type FetchPlan struct {
	Response           *korvelv1.FetchResponse
	id                 ID
	first, last        uint64
	maxBytes, minCount int
}

// PlanFetch selects the consecutive records that user may read after the request's cursor.
func (v *View) PlanFetch(id ID, user string, request *korvelv1.FetchRequest) (*FetchPlan, error) {
	group, member := v.readGroup(id), v.GetMember(id, user)
	if group == nil || member == nil {
		return nil, NewNotMemberError(id, user)
	}
	response := &korvelv1.FetchResponse{
		HeadSequence: group.head, Epoch: group.Epoch, FirstSequence: max(group.FirstSequence, member.Spans[0].FirstSequence),
	}
	if latest := member.Spans[len(member.Spans)-1]; latest.LastSequence != 0 {
		response.HeadSequence, response.Epoch = latest.LastSequence, min(latest.LastEpoch+1, group.Epoch)
	}
	cursor := max(request.AfterSequence, group.FirstSequence-1)
	plan := &FetchPlan{Response: response, id: id, maxBytes: int(min(cmp.Or(request.MaxBytes, defaultFetchBytes), maxFetchBytes)), minCount: 1}
	if request.UseReplayLimit {
		plan.maxBytes, plan.minCount = baseReplayBytes+replayBytesPerMember*int(group.MemberCount), 0
	}
	for _, span := range member.Spans {
		if last := cmp.Or(span.LastSequence, group.head); cursor < last {
			plan.first, plan.last = max(cursor+1, span.FirstSequence), last
			break
		}
	}
	return plan, nil
}

// HasRecords reports whether the plan needs ReadRecords.
func (p *FetchPlan) HasRecords() bool { return p.last != 0 }

// ReadRecords completes Response from a later view. Records never change, and retention deletes
// only a prefix of them.
func (p *FetchPlan) ReadRecords(v *View) error {
	response, remainingBytes, firstRetained := p.Response, p.maxBytes, p.last+1
	v.scanRecords(p.id, p.first, p.last, func(sequence uint64, encoded []byte) bool {
		firstRetained = min(firstRetained, sequence)
		if remainingBytes -= len(encoded); remainingBytes < 0 && len(response.Records) >= p.minCount {
			return false
		}
		record := v.parseRecord(bytes.Clone(encoded))
		response.Records = append(response.Records, record.fillRecord(&korvelv1.Record{}, sequence))
		return true
	})
	if firstRetained > p.first {
		response.FirstSequence = firstRetained
	}
	return nil
}

// GetHead returns the head of the group that topic names and how far each of its users may read.
func (v *View) GetHead(topic *servicepb.Topic) *servicepb.GroupHead {
	head := &servicepb.GroupHead{ReadableSequences: make([]uint64, len(topic.Users))}
	id, err := ParseID(topic.Key)
	group := v.readGroup(id)
	if err != nil || group == nil {
		return head
	}
	head.HeadSequence, head.LastRemovalSequence = group.head, group.LastRemovalSequence
	for index, user := range topic.Users {
		if group.hasSender([]byte(user)) {
			head.ReadableSequences[index] = servicepb.UnlimitedSequence
		} else if member := v.GetMember(id, user); member != nil {
			head.ReadableSequences[index] = cmp.Or(member.Spans[len(member.Spans)-1].LastSequence, servicepb.UnlimitedSequence)
		}
	}
	return head
}

// CheckEpochAccess refuses an epoch whose tree and GroupInfo user may not read.
func (v *View) CheckEpochAccess(id ID, user string, epoch uint64) error {
	member := v.GetMember(id, user)
	if member == nil {
		return NewNotMemberError(id, user)
	}
	precedesJoin := slices.ContainsFunc(member.Joins, func(join *grouppb.Join) bool {
		return join.Kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT && epoch == join.Epoch-1
	})
	if !precedesJoin && !slices.ContainsFunc(member.Spans, func(span *grouppb.Span) bool {
		return span.FirstEpoch <= epoch && (span.LastSequence == 0 || epoch <= span.LastEpoch)
	}) {
		return korvelv1.Errorf(korvelv1.Error_NOT_MEMBER, "user %q is not a member of group %x in epoch %d", user, id, epoch)
	}
	if current, _ := v.GetPosition(id); epoch > current {
		return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "epoch %d is ahead of the group's epoch %d", epoch, current)
	}
	return nil
}

// GetJoin returns the join of user that GetJoinRequest.min_sequence selects, without its tree.
func (v *View) GetJoin(id ID, user string, minSequence uint64) (*korvelv1.GetJoinResponse, error) {
	group, member := v.readGroup(id), v.GetMember(id, user)
	if group == nil || member == nil {
		return nil, NewNotMemberError(id, user)
	}
	latest := member.Joins[len(member.Joins)-1]
	if latest.Sequence < group.FirstSequence {
		return nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "the join at record %d is no longer retained", latest.Sequence)
	}
	join := latest
	for _, earlier := range slices.Backward(member.Joins) {
		if minSequence > 0 && earlier.Sequence >= max(minSequence, group.FirstSequence) {
			join = earlier
		}
	}
	response := &korvelv1.GetJoinResponse{Kind: join.Kind, Sequence: join.Sequence, TreeEpoch: join.Epoch, LatestSequence: latest.Sequence}
	for _, span := range member.Spans {
		if span.FirstSequence < join.Sequence {
			response.PreviousMemberSequence = min(cmp.Or(span.LastSequence, group.head), join.Sequence-1)
		}
	}
	if join.Kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT {
		encoded, _ := v.reader.Get(recordTable.buildNumberKey(id, join.Sequence))
		response.Message, response.TreeEpoch = v.parseRecord(encoded).body, join.Epoch-1
	}
	groupInfo := v.getEpochRow(id, response.TreeEpoch).GetGroupInfo()
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return nil, fmt.Errorf("%w: GroupInfo of epoch %d: %w", ErrUnreadable, response.TreeEpoch, err)
	}
	if response.TreeHash = info.Context.TreeHash; join.Kind == korvelv1.GetJoinResponse_WELCOME {
		response.Message, err = v.readWelcome(id, join)
		response.ExternalPub, _ = info.ExternalPublicKey() // Admission has validated the key.
	} else {
		response.GroupInfo = groupInfo
	}
	return response, err
}

// readWelcome returns the Welcome of join, without the other recipients' secrets.
func (v *View) readWelcome(id ID, join *grouppb.Join) ([]byte, error) {
	encoded, _ := v.reader.Get(welcomeTable.buildNumberKey(id, join.Epoch))
	if message, err := mls.ParseMessage(encoded); err == nil && message.Welcome != nil {
		if welcome, found := message.Welcome.SelectRecipient(join.KeyPackageRef); found {
			return (&mls.Message{Welcome: welcome}).Marshal(), nil
		}
	}
	return nil, fmt.Errorf("%w: Welcome of epoch %d", ErrUnreadable, join.Epoch)
}
