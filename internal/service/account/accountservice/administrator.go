package accountservice

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	deactivationLookupTimeout = time.Second
	// failedShardLookupTimeout replaces it for unavailableShardDelay after a shard has not answered.
	failedShardLookupTimeout = 200 * time.Millisecond
	unavailableShardDelay    = 5 * time.Second
)

// verifyAdministrator takes the administrator and the organization of a gateway's request from the token.
func (c deviceCall) verifyAdministrator(input *servicepb.DeviceRequest) error {
	if c.caller.GetJobId() != "" {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "only a job's own requests may set job_id")
	} else if !c.isFromGateway || c.caller.GetAdministrator() == "" {
		return nil
	}
	return c.adoptAdministrator(c.ctx, c.caller, func() (*signin.Identity, error) {
		return c.config.AuthenticateAdministrator(c.ctx, c.router, input)
	})
}

// adoptAdministrator writes the result of authenticate to caller, unless that administrator is deactivated.
func (s *service) adoptAdministrator(ctx context.Context, caller *servicepb.Caller, authenticate func() (*signin.Identity, error)) error {
	identity, err := authenticate()
	if err != nil {
		return err
	}
	response, err := s.lookUpAccounts(ctx, buildDeactivationLookup(identity))
	if err != nil {
		return err
	} else if listsDeactivation(response, identity) {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the account of administrator %q is deactivated", identity.User)
	}
	caller.Administrator, caller.Organization, caller.DeviceKey = identity.User, identity.Organization, nil
	return nil
}

func buildDeactivationLookup(identity *signin.Identity) *servicepb.LookupRequest {
	request := &servicepb.LookupRequest{
		SubjectDigests: account.ListSubjectDigests(buildVerifiedSignIn(identity)), IncludesDeactivations: true,
	}
	if account.CheckUser(identity.User) == nil { // An account that is not bound yet has only its name.
		request.Name = identity.User
	}
	return request
}

func listsDeactivation(response *servicepb.LookupResponse, identity *signin.Identity) bool {
	return slices.ContainsFunc(response.Entries, func(entry *servicepb.DirectoryEntry) bool {
		return entry.IsDeactivated && account.IsOwner(entry, buildVerifiedSignIn(identity), false)
	})
}

// DeactivationChecker finds out whether an administrator's own account is deactivated.
type DeactivationChecker struct {
	Router shard.Router
	// failureTimes maps a shard.ID to the time of its latest failed lookup.
	failureTimes sync.Map
}

// CheckIdentity asks every account shard. Each has all confirmed deactivations, so isComplete needs only one answer,
// and an unavailable shard delays the call only briefly. With needsAllShards, it waits for every answer.
func (c *DeactivationChecker) CheckIdentity(
	ctx context.Context, identity *signin.Identity, needsAllShards bool,
) (isDeactivated, isComplete bool) {
	isDeactivated, answerCount := c.queryShards(ctx, identity, needsAllShards, func() {})
	if needsAllShards {
		return isDeactivated, answerCount == c.Router.Layout().AccountShardCount
	}
	return isDeactivated, answerCount > 0
}

// WaitForAnyShard follows a CheckIdentity that got no answer in time. It waits for the first one.
func (c *DeactivationChecker) WaitForAnyShard(ctx context.Context, identity *signin.Identity) (isDeactivated, isComplete bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isDeactivated, answerCount := c.queryShards(ctx, identity, true, cancel)
	return isDeactivated, answerCount > 0
}

func (c *DeactivationChecker) queryShards(
	ctx context.Context, identity *signin.Identity, isRequired bool, onAnswer func(),
) (isDeactivated bool, answerCount int) {
	request := buildDeactivationLookup(identity)
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	var lookups sync.WaitGroup
	var isFound atomic.Bool
	var count atomic.Int32
	for _, id := range c.Router.Layout().ListShards(shard.KindAccount) {
		lookups.Go(func() {
			response, err := c.lookUpInShard(ctx, id, request, isRequired)
			if err != nil {
				return
			}
			if listsDeactivation(response, identity) {
				isFound.Store(true)
			}
			count.Add(1)
			onAnswer()
		})
	}
	lookups.Wait()
	return isFound.Load(), int(count.Load())
}

func (c *DeactivationChecker) lookUpInShard(
	ctx context.Context, id shard.ID, request *servicepb.LookupRequest, isRequired bool,
) (*servicepb.LookupResponse, error) {
	if isRequired {
		return lookUp.Call(ctx, c.Router, id, request)
	}
	timeout := deactivationLookupTimeout
	if failureTime, found := c.failureTimes.Load(id); found && time.Since(failureTime.(time.Time)) < unavailableShardDelay {
		timeout = failedShardLookupTimeout
	}
	// A caller who cancels must not make a shard count as unavailable.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	response, err := lookUp.Call(ctx, c.Router, id, request)
	if err != nil && timeout == deactivationLookupTimeout {
		c.failureTimes.Store(id, time.Now())
	}
	return response, err
}
