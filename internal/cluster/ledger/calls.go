package ledger

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

const nodeCallTimeout = 10 * time.Second

var (
	// Control applies a command to a shard, fenced or not, and returns the status after it.
	Control = servicepb.NewStub[ledgerpb.Command, ledgerpb.Status](servicepb.MethodControlLedger)

	checkHistory = servicepb.NewStub[ledgerpb.CheckRequest, ledgerpb.Status](servicepb.MethodCheckHistory)
	readFromNode = servicepb.NewStub[ledgerpb.ReadRequest, ledgerpb.ReadResponse](servicepb.NodeMethodReadLedger)
)

// NodeSource is the LegacyStore of a running node.
type NodeSource struct {
	Router shard.Router
	NodeID shard.NodeID
}

// String implements Source.
func (s NodeSource) String() string { return fmt.Sprintf("Node %d", s.NodeID) }

// ReadLedger implements Source.
func (s NodeSource) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	return readFromNode.CallNode(ctx, s.Router, s.NodeID, request)
}
