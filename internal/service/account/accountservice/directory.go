package accountservice

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	lookUp = servicepb.LookUpAccounts
	// reassignName records that another user has signed in with name, which user held.
	reassignName = servicepb.NewStub[servicepb.LookupRequest, servicepb.Empty](servicepb.FirstServiceMethod + 19)
)

// newShardError hides the identity of err, which says nothing about the caller's own shard.
func newShardError(id shard.ID, err error) error {
	message := fmt.Sprintf("shard %s is unavailable: %v", id, err)
	return &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE, Message: message}
}

func lookUpInAllShards(
	ctx context.Context, router shard.Router, request *servicepb.LookupRequest,
) ([]*servicepb.DirectoryEntry, error) {
	return collectEntries(router.Layout(), func(id shard.ID) (*servicepb.LookupResponse, error) {
		return lookUp.Call(ctx, router, id, request)
	})
}

// collectEntries calls lookUpInShard concurrently for every account shard.
func collectEntries(
	layout shard.Layout, lookUpInShard func(shard.ID) (*servicepb.LookupResponse, error),
) ([]*servicepb.DirectoryEntry, error) {
	ids := layout.ListShards(shard.KindAccount)
	entries := make([][]*servicepb.DirectoryEntry, len(ids))
	var calls errgroup.Group
	for index, id := range ids {
		calls.Go(func() error {
			response, err := lookUpInShard(id)
			if err != nil {
				return newShardError(id, err)
			}
			entries[index] = response.GetEntries()
			return nil
		})
	}
	err := calls.Wait()
	return slices.Concat(entries...), err
}

// ResolveUserID is ResolveUser for an operator, who has no organization and gives a user's ID or unique name.
func ResolveUserID(ctx context.Context, router shard.Router, id string) (string, error) {
	for _, user := range []string{id, username.TrimNumber(id)} {
		exact, err := lookUp.Call(ctx, router, servicepb.LocateAccount(router.Layout(), user), &servicepb.LookupRequest{User: user})
		if err != nil {
			return "", err
		} else if len(exact.Entries) > 0 {
			return ResolveUser(ctx, router, exact.Entries[0].Organization, id, false)
		}
	}
	return id, nil
}

// ResolveUser returns the user of organization whose ID is name, or else the one whom name means. It returns
// name if there is none. Unless prefersID is set, it refuses an ID that has become the name of another user.
// With prefersID, or while its user signs in under it, an ID needs only the shard of its account.
func ResolveUser(ctx context.Context, router shard.Router, organization, name string, prefersID bool) (string, error) {
	return resolveUser(newDirectory(ctx, router), organization, name, prefersID)
}

// lookupKey has one of its fields set.
type lookupKey struct{ user, name string }

func (k lookupKey) buildRequest() *servicepb.LookupRequest {
	return &servicepb.LookupRequest{User: k.user, Name: k.name}
}

// directory returns the account of a user ID, or the accounts of all shards with a spelling of a name.
type directory func(lookupKey) ([]*servicepb.DirectoryEntry, error)

func newDirectory(ctx context.Context, router shard.Router) directory {
	return func(key lookupKey) ([]*servicepb.DirectoryEntry, error) {
		if key.name != "" {
			return lookUpInAllShards(ctx, router, key.buildRequest())
		}
		response, err := lookUp.Call(ctx, router, servicepb.LocateAccount(router.Layout(), key.user), key.buildRequest())
		return response.GetEntries(), err
	}
}

func resolveUser(lookUpEntries directory, organization, name string, prefersID bool) (string, error) {
	exact, err := lookUpEntries(lookupKey{user: name})
	if err != nil {
		return "", err
	}
	isID := len(exact) > 0 && exact[0].Organization == organization
	if isID && (prefersID || account.HoldsName(exact[0], name) || username.TrimNumber(name) != name) {
		return name, nil
	}
	entries, err := lookUpEntries(lookupKey{name: name})
	if err != nil {
		return "", err
	} else if isID {
		return name, account.CheckNoOtherHolder(entries, exact[0])
	}
	user, err := account.SelectNamedUser(entries, name, []string{organization})
	if korvelv1.GetErrorCode(err) == korvelv1.Error_NOT_FOUND {
		return name, nil
	}
	return user, err
}

// completeIndex returns once the index covers the accounts of earlier releases.
func (s *service) completeIndex(ctx context.Context) error {
	for {
		isIndexed, err := readThrough(s.replica.View, func(reader shard.Reader) (bool, error) {
			return account.GetShardState(reader).IsIndexed, nil
		})
		if err != nil || isIndexed {
			return err
		}
		body := &accountpb.Command_IndexAccounts{IndexAccounts: &accountpb.IndexAccounts{}}
		if _, err := s.proposeCommand(ctx, &accountpb.Command{Body: body}); err != nil {
			return err
		}
	}
}

func (s *service) lookUpAccounts(ctx context.Context, request *servicepb.LookupRequest) (*servicepb.LookupResponse, error) {
	if request.User == "" {
		if err := s.completeIndex(ctx); err != nil {
			return nil, err
		}
	}
	return readLinearizably(ctx, s, func(reader shard.Reader) (*servicepb.LookupResponse, error) {
		return account.LookUpAccounts(reader, request)
	})
}

func (s *service) reassignName(ctx context.Context, request *servicepb.LookupRequest) (*servicepb.Empty, error) {
	body := &accountpb.Command_ReassignName{ReassignName: request.Name}
	_, err := s.proposeCommand(ctx, &accountpb.Command{Caller: &servicepb.Caller{User: request.User}, Body: body})
	return &servicepb.Empty{}, err
}

// readDirectoryEntry reads applied state, which may be stale. It returns nil for an unknown user.
func (s *service) readDirectoryEntry(user string) (*servicepb.DirectoryEntry, error) {
	return readThrough(s.replica.View, func(reader shard.Reader) (*servicepb.DirectoryEntry, error) {
		return account.GetDirectoryEntry(reader, user), nil
	})
}
