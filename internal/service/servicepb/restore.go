package servicepb

import (
	"context"

	"korvel.example/korvel/internal/cluster/shard"
)

// The methods that a fenced shard serves.
const (
	MethodControlLedger = FirstServiceMethod - 1 - iota
	MethodRestore
	MethodCheckHistory
)

// The node methods of a ledger directory.
const (
	NodeMethodReadLedger shard.Method = 401
)

// MaxRestoreRows is the number of rows after which a RestoreStep returns a cursor.
const MaxRestoreRows = 4096

// Restore is served by both kinds of shard.
var Restore = NewStub[RestoreStep, RestoreResult](MethodRestore)

// CallNode is Call for a node method.
func (s Stub[In, Out, InPointer, OutPointer]) CallNode(
	ctx context.Context, router shard.Router, node shard.NodeID, input *In,
) (*Out, error) {
	payload, err := InPointer(input).MarshalVT()
	if err == nil {
		payload, err = router.CallNode(ctx, node, s.Method, payload)
	}
	if err != nil {
		return nil, err
	}
	output := new(Out)
	return output, OutPointer(output).UnmarshalVT(payload)
}
