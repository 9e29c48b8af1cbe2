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
	maxDeactivationsPerCall = 256
	deactivationCopyTimeout = 4 * time.Second
	// deactivationCopyInterval bounds the time for which a rolled-back shard lacks the deactivations of the others.
	deactivationCopyInterval = 10 * time.Minute
	// minDeactivationScanInterval lets many deactivations share one scan of the accounts.
	minDeactivationScanInterval = 10 * time.Second
)

// SaveDeactivations is the method behind copyDeactivation.
var SaveDeactivations = servicepb.NewStub[servicepb.LookupResponse, servicepb.Empty](servicepb.FirstServiceMethod + 4)

// copyDeactivation returns once every account shard has stored the deactivation of user. It ends after
// deactivationCopyTimeout, so that the administrator gets the cause.
func (s *service) copyDeactivation(ctx context.Context, user string) error {
	ctx, cancel := context.WithTimeout(ctx, deactivationCopyTimeout)
	defer cancel()
	response, err := s.lookUpAccounts(ctx, &servicepb.LookupRequest{User: user})
	if err != nil {
		return err
	}
	return sendDeactivations(ctx, s.router, s.replica.ShardID(), response.Entries)
}

func sendDeactivations(ctx context.Context, router shard.Router, source shard.ID, entries []*servicepb.DirectoryEntry) error {
	var calls errgroup.Group
	for _, id := range router.Layout().ListShards(shard.KindAccount) {
		if id == source {
			continue
		}
		calls.Go(func() error {
			for batch := range slices.Chunk(entries, maxDeactivationsPerCall) {
				_, err := SaveDeactivations.Call(ctx, router, id, &servicepb.LookupResponse{Entries: batch})
				if err != nil {
					return newShardError(id, err)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// runDeactivationCopies covers the deactivations of earlier releases, and those whose copyDeactivation has failed.
func (s *service) runDeactivationCopies(ctx context.Context, deactivated notifier) {
	for ctx.Err() == nil {
		entries, err := readThrough(s.replica.ViewSnapshot, func(reader shard.Reader) ([]*servicepb.DirectoryEntry, error) {
			return account.ListDeactivatedAccounts(reader), nil
		})
		s.logFailure(ctx, "list deactivations", err)
		s.retryUntilSuccess(ctx, "copy deactivations", func() error {
			return sendDeactivations(ctx, s.router, s.replica.ShardID(), entries)
		})
		shard.SleepContext(ctx, minDeactivationScanInterval)
		deactivated.waitWithTimeout(ctx, deactivationCopyInterval)
	}
}

func (s *service) saveDeactivations(ctx context.Context, request *servicepb.LookupResponse) (*servicepb.Empty, error) {
	err := s.replica.View(func(reader shard.Reader) error {
		request.Entries = slices.DeleteFunc(request.Entries, func(entry *servicepb.DirectoryEntry) bool {
			return account.HasDeactivation(reader, entry)
		})
		return nil
	})
	if err == nil && len(request.Entries) > 0 {
		_, err = s.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_SaveDeactivations{SaveDeactivations: request}})
	}
	return &servicepb.Empty{}, err
}
