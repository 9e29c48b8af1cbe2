package accountservice

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	maxItemsPerGroupCall = 256
	maxIntentsPerSweep   = 16384
	sweepInterval        = 10 * time.Second
)

func (s *service) servePrepareJoins(request shard.Request) {
	servicepb.PrepareJoins.Serve(request, func(input *servicepb.PrepareJoinRequest, reply func(*servicepb.PrepareJoinResponse, error)) {
		ctx, command := request.Context, &accountpb.Command{Body: &accountpb.Command_PrepareJoin{PrepareJoin: input}}
		command.DefaultQuota = s.config.DefaultQuota
		s.proposeCommandAsync(ctx, command, func(result *account.Result, err error) {
			if result != nil && len(result.BlockingAttempts) > 0 {
				go func() { reply(s.retryPrepareJoins(ctx, command, result.BlockingAttempts)) }()
			} else {
				reply(buildPrepareResponse(result, err))
			}
		})
	})
}

// retryPrepareJoins first resolves the attempts that hold the KeyPackages. Usually a commit lost its
// epoch and is retried before the group has reported that.
func (s *service) retryPrepareJoins(
	ctx context.Context, command *accountpb.Command, blocking []*servicepb.JoinAttempt,
) (*servicepb.PrepareJoinResponse, error) {
	if err := s.resolveAttempts(ctx, blocking); err != nil {
		return &servicepb.PrepareJoinResponse{Error: servicepb.ConvertError(err)}, nil
	}
	return buildPrepareResponse(s.proposeCommand(ctx, command))
}

func buildPrepareResponse(result *account.Result, err error) (*servicepb.PrepareJoinResponse, error) {
	if result == nil {
		return nil, err
	}
	return &servicepb.PrepareJoinResponse{Error: servicepb.ConvertError(err), Organizations: result.Organizations}, nil
}

func (s *service) serveReports(request shard.Request) {
	servicepb.ReportMemberships.Serve(request, func(reports *servicepb.MembershipReports, reply func(*servicepb.Empty, error)) {
		s.proposeCommandAsync(request.Context, buildReportsCommand(reports), func(_ *account.Result, err error) {
			reply(&servicepb.Empty{}, err)
		})
	})
}

func buildReportsCommand(reports *servicepb.MembershipReports) *accountpb.Command {
	return &accountpb.Command{Body: &accountpb.Command_Reports{Reports: reports}}
}

func partitionByGroupShard[T interface{ GetGroupId() []byte }](layout shard.Layout, items []T) map[shard.ID][]T {
	itemsByShard := map[shard.ID][]T{}
	for _, item := range items {
		id := servicepb.LocateGroup(layout, item.GetGroupId())
		itemsByShard[id] = append(itemsByShard[id], item)
	}
	return itemsByShard
}

// callGroupShards partitions items by group shard and calls the shards concurrently, so that an
// unavailable shard delays no other. It returns the first error.
func callGroupShards[T interface{ GetGroupId() []byte }](layout shard.Layout, items []T, call func(shard.ID, []T) error) error {
	var calls errgroup.Group
	for id, shardItems := range partitionByGroupShard(layout, items) {
		calls.Go(func() error {
			for batch := range slices.Chunk(shardItems, maxItemsPerGroupCall) {
				if err := call(id, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// resolveAttempts has each group report its attempts as applied or fence them, and closes the intents.
func (s *service) resolveAttempts(ctx context.Context, attempts []*servicepb.JoinAttempt) error {
	return callGroupShards(s.router.Layout(), attempts, func(id shard.ID, batch []*servicepb.JoinAttempt) error {
		reports, err := servicepb.ResolveJoins.Call(ctx, s.router, id, &servicepb.ResolveJoinRequest{Attempts: batch})
		if err == nil {
			_, err = s.proposeCommand(ctx, buildReportsCommand(reports))
		}
		return err
	})
}

// runSweeps resolves the intents that two consecutive sweeps find open.
func (s *service) runSweeps(ctx context.Context) {
	var previous map[string]*servicepb.JoinAttempt
	for shard.SleepContext(ctx, sweepInterval) {
		current, err := readThrough(s.replica.ViewSnapshot, func(reader shard.Reader) (map[string]*servicepb.JoinAttempt, error) {
			return account.ListShardIntents(reader, maxIntentsPerSweep), nil
		})
		s.logFailure(ctx, "list intents", err)
		var abandoned []*servicepb.JoinAttempt
		for key, attempt := range current {
			if previous[key] != nil {
				abandoned = append(abandoned, attempt)
			}
		}
		previous = current
		s.logFailure(ctx, "resolve abandoned intents", s.resolveAttempts(ctx, abandoned))
		s.logFailure(ctx, "record authentications", s.recordAuthentications(ctx))
	}
}
