package ledger

import (
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

type identifiedReplica struct{ listingReplica }

func (identifiedReplica) ShardID() shard.ID { return shard.NewID(shard.KindAccount, 0) }

func TestReceiptCoversTheArchiveAndAMajorityOfDifferentPositions(t *testing.T) {
	r := newReplicator(t.Context(), &guard{replica: identifiedReplica{}, Guards: NewGuards(nil)})
	for id := range shard.NodeID(3) {
		voter := shard.Member{NodeID: id + 1}
		r.members.Voters, r.senders[voter] = append(r.members.Voters, voter), &sender{replicator: r}
	}
	for index, position := range []uint64{3, 4} {
		s := r.senders[r.members.Voters[index]]
		s.head = &ledgerpb.Head{OriginUnixMs: 1, Position: position}
		s.renewReceipt(s.head)
	}
	for _, test := range []struct{ archived, expected uint64 }{{0, 0}, {2, 2}, {5, 3}} {
		r.recordArchivedHead(&ledgerpb.Head{OriginUnixMs: 1, Position: test.archived})
		if actual := r.receipt.Load().GetPosition(); actual != test.expected {
			t.Errorf("with %d archived, the receipt has position %d, expected %d", test.archived, actual, test.expected)
		}
	}
}
