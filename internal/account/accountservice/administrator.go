package accountservice

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/signin"
	"korvel.example/korvel/internal/traffic"
)

const (
	deactivationLookupTimeout = time.Second
	// unavailableShardDelay is how long a DeactivationChecker skips a shard that has not answered.
	unavailableShardDelay = 5 * time.Second
)

// DeactivationChecker finds out whether an administrator's own account is deactivated.
type DeactivationChecker struct {
	Router shard.Router
	// failureTimes maps a shard.ID to the time of its latest failed lookup.
	failureTimes sync.Map
}

// CheckIdentity asks every account shard. isComplete is false if one has not answered. Unless needsAllShards is set,
// it does not wait for an unavailable one, so that the help desk can work on the others.
func (c *DeactivationChecker) CheckIdentity(
	ctx context.Context, identity *signin.Identity, needsAllShards bool,
) (isDeactivated, isComplete bool) {
	signIn := buildVerifiedSignIn(identity)
	request := &servicepb.LookupRequest{SubjectDigests: account.ListSubjectDigests(signIn)}
	if account.CheckUser(identity.User) == nil { // An account that is not bound yet has only its name.
		request.Name = identity.User
	}
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	if !needsAllShards { // A caller who cancels must not make a shard count as unavailable.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), deactivationLookupTimeout)
		defer cancel()
	}
	var lookups sync.WaitGroup
	var isFound, hasFailed atomic.Bool
	for _, id := range c.Router.Layout().ListShards(shard.KindAccount) {
		failureTime, hasFailedBefore := c.failureTimes.Load(id)
		if !needsAllShards && hasFailedBefore && time.Since(failureTime.(time.Time)) < unavailableShardDelay {
			hasFailed.Store(true)
			continue
		}
		lookups.Go(func() {
			response, err := lookUp.Call(ctx, c.Router, id, request)
			if err != nil {
				hasFailed.Store(true)
			}
			if err != nil && !needsAllShards {
				c.failureTimes.Store(id, time.Now())
			}
			if slices.ContainsFunc(response.GetEntries(), func(entry *servicepb.DirectoryEntry) bool {
				return entry.IsDeactivated && account.IsOwner(entry, signIn, false)
			}) {
				isFound.Store(true)
			}
		})
	}
	lookups.Wait()
	return isFound.Load(), !hasFailed.Load()
}
