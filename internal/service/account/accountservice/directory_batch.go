package accountservice

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// lookupsPerCall bounds the work of one LookUpMany.
const lookupsPerCall = 2048

// LookUpMany is LookUpAccounts for many requests.
var LookUpMany = servicepb.NewStub[accountpb.Lookups, accountpb.LookupResults](servicepb.FirstServiceMethod + 43).
	WithClass(traffic.Revocation)

func (s *service) lookUpMany(ctx context.Context, lookups *accountpb.Lookups) (*accountpb.LookupResults, error) {
	if err := s.completeIndex(ctx); err != nil {
		return nil, err
	}
	return newSnapshotHandler(s, account.LookUpMany)(ctx, lookups)
}

// Resolution is the account that a name means, with its devices, or else an error.
type Resolution struct {
	Entry *servicepb.DirectoryEntry
	Err   error
}

// ResolveUsers is ResolveUser for the user of each row, or ResolveInAnyOrganization if organization is empty. Each call has
// many names, and an unavailable shard fails only the names that need it.
func ResolveUsers(ctx context.Context, router shard.Router, organization string, rows []*korvelv1.ListRow) map[string]Resolution {
	d := &batchDirectory{router: router, results: map[lookupKey]*lookupResult{}, shardErrors: map[shard.ID]error{}}
	resolutions := map[string]Resolution{}
	for _, row := range rows {
		resolutions[row.User] = Resolution{}
	}
	for names := slices.Collect(maps.Keys(resolutions)); len(names) > 0; d.fetchMissing(ctx) {
		names = slices.DeleteFunc(names, func(name string) bool {
			entry, err := d.resolveName(organization, name)
			resolutions[name] = Resolution{entry, err}
			return !errors.Is(err, errNotFetched)
		})
	}
	return resolutions
}

var errNotFetched = errors.New("the lookup is not fetched yet")

// batchDirectory is a directory that answers from the results of fetchMissing, and records the other lookups for it.
type batchDirectory struct {
	router shard.Router
	// results has nil for a lookup that the next fetchMissing makes.
	results map[lookupKey]*lookupResult
	// mutex guards the fields of the results and shardErrors during fetchMissing. A shard that has failed is not called again.
	mutex       sync.Mutex
	shardErrors map[shard.ID]error
}

type lookupResult struct {
	entries []*servicepb.DirectoryEntry
	err     error
}

func (d *batchDirectory) lookUpEntries(key lookupKey) ([]*servicepb.DirectoryEntry, error) {
	if result := d.results[key]; result != nil {
		return result.entries, result.err
	}
	d.results[key] = nil
	return nil, errNotFetched
}

func (d *batchDirectory) resolveName(organization, name string) (_ *servicepb.DirectoryEntry, err error) {
	if err := account.CheckUser(name); err != nil {
		return nil, err
	}
	var user string
	if organization == "" {
		user, err = resolveInAnyOrganization(d.lookUpEntries, name)
	} else {
		user, err = resolveUser(d.lookUpEntries, organization, name, false)
	}
	if err != nil {
		return nil, err
	}
	entries, err := d.lookUpEntries(lookupKey{user: user})
	if err != nil {
		return nil, err
	} else if len(entries) == 0 || organization != "" && entries[0].Organization != organization {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no account", name)
	}
	return entries[0], nil
}

func (d *batchDirectory) fetchMissing(ctx context.Context) {
	layout, keysByShard := d.router.Layout(), map[shard.ID][]lookupKey{}
	allShards := layout.ListShards(shard.KindAccount)
	for _, key := range slices.Collect(maps.Keys(d.results)) {
		if d.results[key] != nil {
			continue
		}
		d.results[key] = &lookupResult{}
		ids := allShards
		if key.user != "" {
			ids = []shard.ID{servicepb.LocateAccount(layout, key.user)}
		}
		for _, id := range ids {
			keysByShard[id] = append(keysByShard[id], key)
		}
	}
	var shards sync.WaitGroup
	for id, keys := range keysByShard {
		shards.Go(func() {
			for part := range slices.Chunk(keys, lookupsPerCall) {
				d.fetchPart(ctx, id, part)
			}
		})
	}
	shards.Wait()
}

func (d *batchDirectory) fetchPart(ctx context.Context, id shard.ID, keys []lookupKey) {
	d.mutex.Lock()
	err := d.shardErrors[id]
	d.mutex.Unlock()
	var results *accountpb.LookupResults
	if err == nil {
		lookups := &accountpb.Lookups{}
		for _, key := range keys {
			lookups.Requests = append(lookups.Requests, key.buildRequest())
		}
		ctx, cancel := context.WithTimeout(ctx, listCallTimeout)
		defer cancel()
		if results, err = LookUpMany.Call(ctx, d.router, id, lookups); err != nil {
			err = newShardError(id, err)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.shardErrors[id] = err
	for index, key := range keys {
		if result := d.results[key]; err != nil {
			result.err = err
		} else {
			result.entries = append(result.entries, results.Responses[index].Entries...)
		}
	}
}
