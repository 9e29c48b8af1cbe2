package groupservice

import (
	"context"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/iolock"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxCachedRepairs bounds the memory of a clientVersionCache to about 50 bytes for each member of that many groups.
const maxCachedRepairs = 128

func (c *call) getRecovery(request *korvelv1.GetRecoveryRequest) (response *korvelv1.GetRecoveryResponse, err error) {
	err = c.runRead(func() error {
		return c.readSnapshot(func(view *group.View) (err error) {
			response, err = view.GetRecovery(c.id, c.caller.User, request)
			return err
		})
	})
	return response, err
}

// verifyKeyCoverage reads nothing for a commit without recovery entries.
func (c *call) verifyKeyCoverage(commit *grouppb.Commit) error {
	if commit.KeyTable == nil {
		return nil
	}
	return c.readSnapshot(func(view *group.View) error { view.VerifyKeyCoverage(c.id, commit); return nil })
}

type repairKey struct {
	id     group.ID
	origin group.RepairOrigin
}

// clientVersions holds what the accounts have answered during one repair. The answers need not be repeated: a device
// that is linked later has no state from before the repaired commits.
type clientVersions struct {
	// mutex makes concurrent requests share the calls.
	mutex      iolock.Mutex
	isOutdated map[string]bool
}

type clientVersionCache = lru.Cache[repairKey, *clientVersions]

func newClientVersionCache() *clientVersionCache {
	cache, _ := lru.New[repairKey, *clientVersions](maxCachedRepairs) // The size is positive.
	return cache
}

// findOutdatedUsers returns those of plan.RecoverableUsers who have a device that cannot use recovery entries.
func (c *call) findOutdatedUsers(plan *group.RepairPlan) ([]string, error) {
	if len(plan.RecoverableUsers) == 0 {
		return nil, nil
	}
	versions := &clientVersions{isOutdated: map[string]bool{}}
	if cached, found, _ := c.clientVersions.PeekOrAdd(repairKey{c.id, plan.Origin}, versions); found {
		versions = cached
	}
	versions.mutex.Lock()
	defer versions.mutex.Unlock()
	batches := map[shard.ID][]string{}
	for _, user := range plan.RecoverableUsers {
		if _, isKnown := versions.isOutdated[user]; !isKnown {
			destination := servicepb.LocateAccount(c.router.Layout(), user)
			batches[destination] = append(batches[destination], user)
		}
	}
	if err := c.queryClientVersions(c.ctx, batches, false, versions.isOutdated); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(plan.RecoverableUsers), func(user string) bool { return !versions.isOutdated[user] }), nil
}

// queryClientVersions adds to isOutdated the users of each account shard that answers.
func (c *call) queryClientVersions(
	ctx context.Context, batches map[shard.ID][]string, includesLinking bool, isOutdated map[string]bool,
) error {
	var calls errgroup.Group
	var mutex sync.Mutex
	for destination, users := range batches {
		calls.Go(func() error {
			query := &servicepb.ClientVersionQuery{Users: users, MinVersion: korvelv1.ClientVersion4, IncludesLinking: includesLinking}
			result, err := servicepb.FindOutdatedUsers.Call(ctx, c.router, destination, query)
			if err != nil {
				return newAccountUnavailableError(destination, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, user := range users {
				isOutdated[user] = false
			}
			for _, user := range result.Users {
				isOutdated[user] = true
			}
			return nil
		})
	}
	return calls.Wait()
}
