package servicepb

import (
	"fmt"
	"math"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// UnlimitedSequence is the GroupHead.ReadableSequence of a current member.
const UnlimitedSequence uint64 = math.MaxUint64

// GroupTopic asks for the head of a group.
type GroupTopic struct {
	ID [korvelv1.GroupIDBytes]byte
	// User, unless it is empty, is the user whose read access is requested.
	User string
	// KnownSequence is the record after which User asks to read, or zero.
	KnownSequence uint64
}

// GroupHead answers a GroupTopic.
type GroupHead struct {
	// HeadSequence is zero for an unknown group.
	HeadSequence uint64
	// FirstSequence, unless it is zero, is a record from which a member may read. It is the start of the
	// membership if that decides whether the member may read after GroupTopic.KnownSequence.
	FirstSequence uint64
	// ReadableSequence is the last sequence that GroupTopic.User may read: UnlimitedSequence for a
	// member, that of the removal for a former member, and otherwise zero.
	ReadableSequence uint64
}

// NewGroupHeadsRequest returns the request for topics.
func NewGroupHeadsRequest(topics []GroupTopic) *HeadsRequest {
	r := &HeadsRequest{
		GroupIds:       make([]byte, 0, len(topics)*korvelv1.GroupIDBytes),
		KnownSequences: make([]uint64, len(topics)), UserNumbers: make([]uint32, len(topics)),
	}
	for index, topic := range topics {
		r.GroupIds, r.KnownSequences[index] = append(r.GroupIds, topic.ID[:]...), topic.KnownSequence
		if topic.User == "" {
			continue
		}
		if len(r.Users) == 0 || r.Users[len(r.Users)-1] != topic.User {
			r.Users = append(r.Users, topic.User)
		}
		r.UserNumbers[index] = uint32(len(r.Users))
	}
	return r
}

// ListGroupTopics reverses NewGroupHeadsRequest.
func (r *HeadsRequest) ListGroupTopics() ([]GroupTopic, error) {
	count := len(r.KnownSequences)
	if len(r.GroupIds) != count*korvelv1.GroupIDBytes || len(r.UserNumbers) != count {
		return nil, fmt.Errorf("HeadsRequest has %d known_sequences, %d user_numbers and %d bytes of group_ids",
			count, len(r.UserNumbers), len(r.GroupIds))
	}
	topics := make([]GroupTopic, count)
	for index, userNumber := range r.UserNumbers {
		topic := &topics[index]
		copy(topic.ID[:], r.GroupIds[index*korvelv1.GroupIDBytes:])
		if topic.KnownSequence = r.KnownSequences[index]; userNumber > uint32(len(r.Users)) {
			return nil, fmt.Errorf("HeadsRequest has user number %d and %d users", userNumber, len(r.Users))
		} else if userNumber > 0 {
			topic.User = r.Users[userNumber-1]
		}
	}
	return topics, nil
}

// NewGroupHeadsResponse returns the response that holds heads.
func NewGroupHeadsResponse(heads []GroupHead) *HeadsResponse {
	r := &HeadsResponse{
		HeadSequences: make([]uint64, len(heads)), ReadableSequences: make([]int64, len(heads)),
		FirstSequences: make([]uint64, len(heads)),
	}
	for index, head := range heads {
		r.HeadSequences[index], r.ReadableSequences[index] = head.HeadSequence, int64(head.ReadableSequence)
		r.FirstSequences[index] = head.FirstSequence
	}
	return r
}

// ListGroupHeads reverses NewGroupHeadsResponse, for a request of count topics.
func (r *HeadsResponse) ListGroupHeads(count int) ([]GroupHead, error) {
	lengths := [...]int{len(r.HeadSequences), len(r.FirstSequences), len(r.ReadableSequences)}
	if lengths != [...]int{count, count, count} {
		return nil, fmt.Errorf("HeadsResponse has columns of lengths %v, expected %d", lengths, count)
	}
	heads := make([]GroupHead, count)
	for index := range heads {
		heads[index] = GroupHead{r.HeadSequences[index], r.FirstSequences[index], uint64(r.ReadableSequences[index])}
	}
	return heads, nil
}
