package group

import (
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The limits of the missed records of one group and of one call of AddMissedRecords.
const (
	maxMissedBytesPerGroup = 48 << 10
	maxMissedBytes         = 1 << 20
)

// HasMissedRecords reports whether every subscriber of topic lacks, and may read, records up to head.
func HasMissedRecords(topic servicepb.GroupTopic, head *servicepb.GroupHead) bool {
	return topic.KnownSequence >= max(1, head.LastRemovalSequence) && topic.KnownSequence < head.HeadSequence
}

// AddMissedRecords adds to heads the records that a gateway was not pushed, which saves each of its
// devices a fetch. It skips a group whose records are large or partly expired.
func (v *View) AddMissedRecords(topics []servicepb.GroupTopic, heads []servicepb.GroupHead) {
	byteCount := 0
	for index, topic := range topics {
		if head := &heads[index]; byteCount < maxMissedBytes && HasMissedRecords(topic, head) {
			var missed korvelv1.FetchResponse
			v.appendRecords(&missed, topic.ID, topic.KnownSequence+1, head.HeadSequence, fetchLimit{maxBytes: maxMissedBytesPerGroup})
			if byteCount += missed.SizeVT(); uint64(len(missed.Records)) == head.HeadSequence-topic.KnownSequence {
				head.Records = missed.Records
			}
		}
	}
}
