package ledger

import (
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

const comparisonTimeout = time.Second

// checkLegacyCopies reports whether a shard that has yet to use the archive may serve. It makes the comparison that each
// leader of release 0.3.0 made, and fences a shard that fails it.
func (g *guard) checkLegacyCopies(ctx context.Context, state *ledgerpb.State) bool {
	g.awaitedStep.Store(new("waiting for a majority of the ledger directories"))
	cause, isDecided := g.detectRollback(ctx, state)
	if cause != "" {
		g.fenceShard(ctx, cause)
	}
	return cause == "" && isDecided
}

// detectRollback compares state with the voters' copies. It needs the answers of a majority, and of all
// voters to conclude that none has a copy. An empty copy may have been the one that was ahead, so without a
// majority of copies it waits for the other voters until comparisonTimeout.
func (g *guard) detectRollback(ctx context.Context, state *ledgerpb.State) (_ shard.RollbackCause, isDecided bool) {
	voters, answers := g.replica.ListVoterNodes(), make(chan headAnswer)
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Control), nodeCallTimeout)
	defer cancel()
	for _, voter := range voters {
		go g.pollHead(ctx, voter, answers)
	}
	answerCount, copyCount, pendingCount, timeout := 0, 0, len(voters), time.After(comparisonTimeout)
	hasMajority := func() bool { return copyCount > 0 && 2*answerCount > len(voters) }
	for answerCount < len(voters) && (pendingCount > 0 || !hasMajority()) {
		var head *ledgerpb.Head
		select {
		case answer := <-answers:
			if head = answer.head; !answer.isRetry {
				pendingCount--
			}
		case <-timeout:
			pendingCount = 0
		case <-ctx.Done():
			return "", false
		}
		if head == nil {
			continue
		}
		relation, err := g.compareCopy(head)
		if err != nil {
			return "", false
		} else if relation == copyIsAhead {
			return shard.CauseBehindLedger, true
		}
		answerCount++
		// The replicas of release 0.2.0 could disagree on their entries.
		isOwn := relation == copyIsPrefix || head.OriginUnixMs == 0
		if isOwn && head.Position > 0 && isSameIncarnation(head.Position, state.Position) || !state.IsReplicated {
			copyCount++
		}
		if 2*copyCount > len(voters) {
			return "", true
		}
	}
	if copyCount == 0 && answerCount == len(voters) {
		return shard.CauseMissingLedger, true
	}
	return "", hasMajority()
}

type headAnswer struct {
	head    *ledgerpb.Head // nil after a failure
	isRetry bool
}

// pollHead sends the result of each attempt to answers, until one succeeds or ctx ends.
func (g *guard) pollHead(ctx context.Context, node shard.NodeID, answers chan<- headAnswer) {
	for isRetry := false; ; isRetry = true {
		response, _ := NodeSource{g.router, node}.ReadLedger(ctx, newHeadRequest(g.replica.ShardID()))
		select {
		case answers <- headAnswer{response.GetHead(), isRetry}:
		case <-ctx.Done():
		}
		if response.GetHead() != nil || !shard.SleepContext(ctx, retryDelay) {
			return
		}
	}
}

func (g *guard) compareCopy(head *ledgerpb.Head) (relation copyRelation, err error) {
	err = g.replica.View(func(reader shard.Reader) error {
		relation = classifyCopy(reader, head)
		return nil
	})
	return relation, err
}
