package accountservice

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	maxKeysPerCall = 1024
	// shardLookupTimeout is the time after which a lookup checks whether it needs the shard that has not answered.
	shardLookupTimeout = 500 * time.Millisecond
	// publicationTimeout is the time after which a revocation proceeds without recording a new subject or name.
	publicationTimeout = 2 * time.Second
)

var (
	saveDirectoryKeys = servicepb.NewStub[servicepb.DirectoryKeys, servicepb.Empty](servicepb.FirstServiceMethod + 80)
	selectMissingKeys = servicepb.NewStub[servicepb.DirectoryKeys, servicepb.DirectoryKeys](servicepb.FirstServiceMethod + 81)
)

func (s *service) groupKeysByShard(keys [][]byte) map[shard.ID][][]byte {
	layout, keysByShard := s.router.Layout(), map[shard.ID][][]byte{}
	for _, key := range keys {
		id := servicepb.LocateAccount(layout, string(key))
		keysByShard[id] = append(keysByShard[id], key)
	}
	return keysByShard
}

// lookUpInNeededShards is lookUpInAllShards without the slow or unavailable shards that have no matching account.
func (s *service) lookUpInNeededShards(ctx context.Context, request *servicepb.LookupRequest) ([]*servicepb.DirectoryEntry, error) {
	return collectEntries(s.router.Layout(), func(id shard.ID) (*servicepb.LookupResponse, error) {
		firstContext, cancel := context.WithTimeout(ctx, shardLookupTimeout)
		defer cancel()
		response, err := lookUp.Call(firstContext, s.router, id, request)
		if err == nil || s.areKeysAbsent(ctx, id, account.ListRequestKeys(request)) {
			return response, nil
		}
		return lookUp.Call(ctx, s.router, id, request)
	})
}

// areKeysAbsent reports whether other shards confirm that no account of source has one of keys.
func (s *service) areKeysAbsent(ctx context.Context, source shard.ID, keys [][]byte) bool {
	keysByShard := s.groupKeysByShard(keys)
	if keysByShard[source] != nil {
		return false
	}
	for id, keys := range keysByShard {
		missing, err := selectMissingKeys.Call(ctx, s.router, id, &servicepb.DirectoryKeys{SourceIndex: uint32(source.Index()), Keys: keys})
		if err != nil || !missing.IsComplete || len(missing.Keys) < len(keys) {
			return false
		}
	}
	return true
}

// publishBinding precedes a command that may give the account of entry, which may be nil, the subject and the name of
// signIn. Otherwise an enrolment could skip this shard, and create a second account of that subject or holder of that name.
func (s *service) publishBinding(ctx context.Context, entry *servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn) error {
	var keys [][]byte
	if entry == nil || !account.HoldsName(entry, signIn.Binding.Name) {
		keys = account.ListRequestKeys(&servicepb.LookupRequest{Name: signIn.Binding.Name})
	}
	if !bytes.Equal(entry.GetBinding().GetSubjectDigest(), signIn.Binding.SubjectDigest) {
		keys = append(keys, signIn.Binding.SubjectDigest)
	}
	return s.publishKeys(ctx, keys)
}

// publishKeys returns once the other shards have recorded that an account of this shard may have keys.
func (s *service) publishKeys(ctx context.Context, keys [][]byte) error {
	source := s.replica.ShardID()
	var calls errgroup.Group
	for id, keys := range s.groupKeysByShard(keys) {
		if id == source {
			continue
		}
		calls.Go(func() error {
			_, err := saveDirectoryKeys.Call(ctx, s.router, id, &servicepb.DirectoryKeys{SourceIndex: uint32(source.Index()), Keys: keys})
			if err != nil {
				return newShardError(id, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// runKeyCopies publishes the keys of all accounts at the start of a leadership and after each restore. That covers
// the accounts of earlier releases, the new bindings that the previous leader has not published, and rolled-back receivers.
func (s *service) runKeyCopies(ctx context.Context, restored notifier) {
	for ctx.Err() == nil {
		s.copyShardKeys(ctx)
		select {
		case <-restored:
		case <-ctx.Done():
		}
	}
}

func (s *service) copyShardKeys(ctx context.Context) {
	source := s.replica.ShardID()
	var keysByShard map[shard.ID][][]byte
	var incarnation uint64
	isRead := s.retryUntilSuccess(ctx, "list directory keys", func() error {
		if err := s.completeIndex(ctx); err != nil {
			return err
		}
		return s.replica.ViewSnapshot(func(reader shard.Reader) error {
			keysByShard, incarnation = s.groupKeysByShard(account.ListShardKeys(reader)), account.GetShardState(reader).Incarnation
			return nil
		})
	})
	var copies sync.WaitGroup
	for _, id := range s.router.Layout().ListShards(shard.KindAccount) {
		if isRead && id != source {
			copies.Go(func() { s.sendKeys(ctx, id, keysByShard[id], incarnation) })
		}
	}
	copies.Wait()
	if ctx.Err() == nil {
		s.config.Logger.Info("directory keys copied", "shard", source.String())
	}
}

// sendKeys returns once the shard id has keys and the mark of a complete copy, or ctx has ended.
func (s *service) sendKeys(ctx context.Context, id shard.ID, keys [][]byte, incarnation uint64) {
	for isComplete := false; !isComplete; {
		batch := keys[:min(len(keys), maxKeysPerCall)]
		request := &servicepb.DirectoryKeys{
			SourceIndex: uint32(s.replica.ShardID().Index()), Keys: batch, IsComplete: len(batch) == len(keys), Incarnation: incarnation,
		}
		_, err := saveDirectoryKeys.Call(ctx, s.router, id, request)
		if err == nil {
			keys, isComplete = keys[len(batch):], request.IsComplete
		} else if !shard.SleepContext(ctx, time.Second) { // The status reports an unavailable shard, so nothing is logged.
			return
		}
	}
}

func (s *service) saveDirectoryKeys(ctx context.Context, request *servicepb.DirectoryKeys) (*servicepb.Empty, error) {
	missing, err := newSnapshotHandler(s, account.SelectMissingKeys)(ctx, request)
	if err == nil && (len(missing.Keys) > 0 || request.IsComplete && !missing.IsComplete) {
		request.Keys = missing.Keys
		_, err = s.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_SaveDirectoryKeys{SaveDirectoryKeys: request}})
	}
	return &servicepb.Empty{}, err
}
