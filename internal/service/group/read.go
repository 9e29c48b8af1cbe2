package group

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	defaultFetchBytes = 1 << 20
	maxFetchBytes     = 4 << 20
	// These bound the time of one page of a history that is spread over many files.
	maxSegmentReads        = 64
	maxSegmentReadDuration = 500 * time.Millisecond
	// The replay limit keeps padded records from delaying a refresh (P3).
	baseReplayBytes      = 32 << 10
	replayBytesPerMember = 256
)

// AnswerFetch returns the response to a member who has every record, and otherwise nil.
func (p Position) AnswerFetch(request *korvelv1.FetchRequest) *korvelv1.FetchResponse {
	if p.memberSequence == 0 || request.AfterSequence != p.Head {
		return nil
	}
	return &korvelv1.FetchResponse{HeadSequence: p.Head, Epoch: p.Epoch, FirstSequence: p.Head + 1}
}

// FetchRecords returns the consecutive records that user may read after the request's cursor.
// position saves up to three reads. It is zero, or from between the start of the request and the view.
func (v *View) FetchRecords(
	id ID, user string, request *korvelv1.FetchRequest, position Position,
) (*korvelv1.FetchResponse, error) {
	spans, isRemoved := []*grouppb.Span{{FirstSequence: position.memberSequence}}, false
	var member *grouppb.Member
	if position.memberSequence == 0 || request.AfterSequence < position.memberSequence-1 {
		member = v.GetMember(id, user)
		if member == nil {
			return nil, NewNotMemberError(id, user)
		}
		isRemoved = member.State == korvelv1.Membership_REMOVED || member.IsReinstated
		if spans = member.Spans; position.Head < member.Sequence {
			position = v.GetPosition(id)
		}
	}
	cursor := max(request.AfterSequence, v.findRetainedSequence(id, request.AfterSequence+1, position.firstSequence)-1)
	response := &korvelv1.FetchResponse{HeadSequence: position.Head, Epoch: position.Epoch}
	if latest := spans[len(spans)-1]; latest.LastSequence != 0 {
		response.HeadSequence, response.Epoch = latest.LastSequence, min(latest.LastEpoch+1, position.Epoch)
		response.IsRemoved, response.EvictionEndSequence = isRemoved, latest.EvictionEndSequence
	}
	limit := fetchLimit{maxBytes: int(min(cmp.Or(request.MaxBytes, defaultFetchBytes), maxFetchBytes)), minCount: 1}
	if request.UseReplayLimit {
		limit = fetchLimit{maxBytes: baseReplayBytes + replayBytesPerMember*position.memberCount}
	}
	if request.OnlyIfComplete {
		limit.minCount = 0
	}
	if member != nil {
		spans = v.findReadableSpans(id, user, member, cursor)
	}
	response.FirstSequence = max(cursor+1, spans[0].FirstSequence)
	for _, span := range spans {
		if last := cmp.Or(span.LastSequence, position.Head); cursor < last && span.IsUndone {
			response.FirstSequence, response.FollowsRemoval = last+1, false
			continue
		} else if cursor < last {
			v.appendRecords(response, id, max(cursor+1, span.FirstSequence), last, limit)
			break
		}
		response.FollowsRemoval = span.LastSequence == request.AfterSequence && span != spans[len(spans)-1]
	}
	if request.UseReplayLimit && korvelv1.GetErrorCode(v.err) == korvelv1.Error_UNAVAILABLE {
		// A missing segment counts as a backlog above the limit, so a refresh resyncs instead of waiting (P3).
		v.err, response.Records, response.FirstSequence = nil, nil, max(request.AfterSequence+1, spans[0].FirstSequence)
	}
	for _, record := range response.Records {
		if request.OmitCommitBodies && record.Kind == korvelv1.Record_COMMIT {
			record.Body, record.Proposals, record.Welcome = nil, nil, nil
		} else if request.AllowAbridged && len(record.Body) >= korvelv1.MinAbridgedFetchBytes && record.User != user {
			// The author's devices verify the ciphertexts.
			abridgeRecord(record, v.getAbridgementPlan(id, record), user)
		}
	}
	if count := len(response.Records); request.OnlyIfComplete && count > 0 && response.Records[count-1].Sequence < response.HeadSequence {
		response.Records = nil
	} else if end := request.EndSequence; end != 0 {
		response.Records = slices.DeleteFunc(response.Records, func(record *korvelv1.Record) bool { return record.Sequence >= end })
	}
	return response, nil
}

type fetchLimit struct{ maxBytes, minCount int }

// appendRecords reads the records in [first, last], of which retention may have deleted a prefix.
func (v *View) appendRecords(response *korvelv1.FetchResponse, id ID, first, last uint64, limit fetchLimit) {
	remainingBytes, firstRetained := limit.maxBytes, last+1
	v.scanRecords(id, first, last, func(sequence uint64, encoded []byte) bool {
		firstRetained = min(firstRetained, sequence)
		if sequence != firstRetained+uint64(len(response.Records)) {
			return false // A RESTORE record starts a reply of its own.
		}
		isOptional := len(response.Records) >= limit.minCount
		isPageSlow := limit.minCount > 0 && v.isPageSlow()
		if isOptional && (len(encoded) > remainingBytes || isPageSlow) {
			return false
		}
		stored := v.readRecord(id, bytes.Clone(encoded))
		if v.err != nil {
			return false
		}
		stored.needsDeposit = stored.needsDeposit && v.hasPendingDeposit(id, stored.epoch)
		record := stored.fillRecord(&korvelv1.Record{}, sequence)
		if remainingBytes -= record.SizeVT(); isOptional && remainingBytes < 0 {
			return false
		}
		response.Records = append(response.Records, record)
		return true
	})
	if v.lostNumber != 0 && len(response.Records) > 0 { // The gap starts with the next page.
		v.err, v.lostNumber = nil, 0
	}
	if firstRetained > first {
		response.FirstSequence = firstRetained
	}
}

// CheckEpochAccess refuses an epoch whose tree and GroupInfo user may not read.
func (v *View) CheckEpochAccess(id ID, user string, epoch uint64) error {
	member := v.GetMember(id, user)
	if member == nil {
		return NewNotMemberError(id, user)
	}
	if epoch < member.Joins[0].Epoch {
		member = v.findMemberVersion(id, user, member, v.getEpochRow(id, epoch).GetSequence())
	}
	precedesJoin := slices.ContainsFunc(member.Joins, func(join *grouppb.Join) bool {
		return join.Kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT && epoch == join.Epoch-1 && !isUndoneAt(member, join.Sequence)
	})
	if !precedesJoin && !slices.ContainsFunc(member.Spans, func(span *grouppb.Span) bool {
		return !span.IsUndone && span.FirstEpoch <= epoch && (span.LastSequence == 0 || epoch <= span.LastEpoch)
	}) {
		return korvelv1.Errorf(korvelv1.Error_NOT_MEMBER, "user %q is not a member of group %x in epoch %d", user, id, epoch)
	}
	if current := v.GetGroup(id).GetEpoch(); epoch > current {
		return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "epoch %d is ahead of the group's epoch %d", epoch, current)
	}
	return nil
}

// GetJoin returns the join of user that GetJoinRequest.min_sequence selects, without its tree.
func (v *View) GetJoin(id ID, user string, minSequence uint64) (*korvelv1.GetJoinResponse, error) {
	group, member := v.GetGroup(id), v.GetMember(id, user)
	if group == nil || member == nil {
		return nil, NewNotMemberError(id, user)
	}
	latest := member.Joins[len(member.Joins)-1]
	if latest.Sequence < v.findRetainedSequence(id, latest.Sequence, group.FirstSequence) {
		return nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "the join at record %d is no longer retained", latest.Sequence)
	}
	isLatestUndone := !isReadableAt(member, latest.Sequence)
	if minSequence > 0 {
		minSequence = v.findRetainedSequence(id, minSequence, group.FirstSequence)
		member = v.findMemberVersion(id, user, member, minSequence)
	}
	join := latest
	for _, earlier := range slices.Backward(member.Joins) {
		if minSequence > 0 && earlier.Sequence >= minSequence && isReadableAt(member, earlier.Sequence) {
			join = earlier
		}
	}
	if join == latest && isLatestUndone {
		return nil, NewNotMemberError(id, user)
	}
	response := &korvelv1.GetJoinResponse{
		Kind: join.Kind, Sequence: join.Sequence, TreeEpoch: join.Epoch, LatestSequence: latest.Sequence,
	}
	response.EvictionSequence = join.EvictionSequence
	for _, span := range member.Spans {
		if span.FirstSequence < join.Sequence {
			response.PreviousMemberSequence = min(cmp.Or(span.EvictionEndSequence, span.LastSequence, join.Sequence), join.Sequence-1)
		}
	}
	row := v.getEpochRow(id, join.Epoch)
	response.UnixMs, response.UnconfirmedEpoch = row.GetUnixMs(), getUnconfirmedEpoch(join, row)
	if join.Kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT {
		encoded, _ := v.getRetainedRow(id, recordTable.buildNumberKey(id, join.Sequence), bySequence, join.Sequence)
		response.Message, response.TreeEpoch = v.readRecord(id, encoded).body, join.Epoch-1
		row = v.getEpochRow(id, response.TreeEpoch)
	}
	groupInfo := row.GetGroupInfo()
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return nil, fmt.Errorf("%w: GroupInfo of epoch %d: %w", ErrUnreadable, response.TreeEpoch, err)
	}
	if response.TreeHash = info.Context.TreeHash; join.Kind == korvelv1.GetJoinResponse_WELCOME {
		response.Message, err = v.readWelcome(id, join)
		response.ExternalPub, _ = info.ExternalPublicKey() // Admission has validated the key.
		response.ConfirmationTag = info.ConfirmationTag
	} else {
		response.GroupInfo = groupInfo
	}
	return response, err
}

// isReadableAt is false in an undone membership, and between memberships, where a repair can replace an expelled leaf.
func isReadableAt(member *grouppb.Member, sequence uint64) bool {
	return !isUndoneAt(member, sequence) && slices.ContainsFunc(member.Spans, func(span *grouppb.Span) bool {
		return span.FirstSequence <= sequence && (span.LastSequence == 0 || sequence <= span.LastSequence)
	})
}
