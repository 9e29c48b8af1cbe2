package ledger

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// Source holds copies of ledgers.
type Source interface {
	// String names the source for the operator.
	String() string
	// ReadLedger returns an empty Head for a shard of which the source has no copy.
	ReadLedger(context.Context, *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error)
}

// Copy is one shard's ledger in a Source.
type Copy struct {
	Source
	Head *ledgerpb.Head
}

// newHeadRequest returns the request for a Head and no entries.
func newHeadRequest(id shard.ID) *ledgerpb.ReadRequest {
	return &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: math.MaxUint64}
}

// FindCopies asks every source for the ledger of the shard id. It skips those that fail or have none.
func FindCopies(ctx context.Context, id shard.ID, sources []Source) []Copy {
	copies := make([]Copy, len(sources))
	var reads sync.WaitGroup
	for index, source := range sources {
		reads.Go(func() {
			response, _ := source.ReadLedger(ctx, newHeadRequest(id))
			copies[index] = Copy{source, response.GetHead()}
		})
	}
	reads.Wait()
	return slices.DeleteFunc(copies, func(c Copy) bool { return c.Head.GetPosition() == 0 })
}

// FindDeployment returns the deployment ID of the first of nodes that answers.
func FindDeployment(ctx context.Context, nodes []Source) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(nodes))
	for _, node := range nodes {
		go func() {
			response, _ := node.ReadLedger(ctx, newHeadRequest(0))
			answers <- response.GetDeploymentId()
		}()
	}
	for range nodes {
		if deploymentID := <-answers; deploymentID != "" {
			return deploymentID, nil
		}
	}
	return "", fmt.Errorf("%w: no data node is reachable", shard.ErrNotApplied)
}
