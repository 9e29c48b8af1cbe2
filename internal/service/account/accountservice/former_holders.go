package accountservice

import (
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
)

// claimNameTimeout covers the election of a leader in another shard.
const claimNameTimeout = time.Minute

// claimName records that the name in signIn, to which the caller has been renamed, has passed to the caller.
func (c deviceCall) claimName(ctx context.Context, signIn *servicepb.VerifiedSignIn) error {
	entries, err := c.lookUpInNeededShards(ctx, &servicepb.LookupRequest{Name: signIn.Binding.Name})
	if err != nil {
		return err
	}
	return c.markFormerHolders(ctx, entries, signIn)
}

// claimNameInBackground outlives the caller's request, and retries while this replica leads. After a failure, both accounts hold the name.
func (c deviceCall) claimNameInBackground(signIn *servicepb.VerifiedSignIn) {
	ctx, cancel := context.WithTimeout(context.Background(), claimNameTimeout)
	defer cancel()
	leaderContext := c.replica.LeaderContext()
	err := c.claimName(ctx, signIn)
	for err != nil && ctx.Err() == nil && leaderContext != nil && shard.SleepContext(leaderContext, retryInterval) {
		err = c.claimName(ctx, signIn)
	}
	if err != nil {
		c.config.Logger.Warn("former holders of a name were not marked", "user", c.caller.User, "error", err)
	}
}

// markFormerHolders takes the name in signIn from the other accounts among entries.
func (c deviceCall) markFormerHolders(
	ctx context.Context, entries []*servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn,
) error {
	name := signIn.Binding.Name
	for _, entry := range entries {
		if entry.User != c.caller.User && entry.Organization == signIn.Organization && account.HoldsName(entry, name) {
			id := servicepb.LocateAccount(c.router.Layout(), entry.User)
			if _, err := reassignName.Call(ctx, c.router, id, &servicepb.LookupRequest{User: entry.User, Name: name}); err != nil {
				return newShardError(id, err)
			}
		}
	}
	return nil
}
