package accountservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// maxGroupsPerSeal bounds the time for which one entry occupies a group shard's apply loop.
	maxGroupsPerSeal = 1024
	// sealProgressDelay is how long the confirmations of some shards wait for the others before they are recorded.
	sealProgressDelay = 100 * time.Millisecond
)

// sealer has the group shards enforce one account's revocation count (P8).
type sealer struct {
	*service
	user string
}

// sealAccount returns when every shard has confirmed, that is durable and the account has recorded both, or ctx ends.
// With includesSealed it also calls the shards that have confirmed before, which tells them of a new device.
func (s sealer) sealAccount(ctx context.Context, includesSealed bool) error {
	var state *accountpb.Account
	var requests, formerRequests map[shard.ID]*servicepb.SealRequest
	var memberShards map[shard.ID]bool
	err := s.replica.ViewSnapshot(func(reader shard.Reader) error {
		formerRequests = account.BuildFormerSealRequests(reader, s.user, s.router.Layout())
		state, requests = account.GetAccount(reader, s.user), account.BuildSealRequests(reader, s.user, s.router.Layout())
		if account.AwaitsDurability(state) {
			memberShards = account.ListMemberShards(reader, s.user, s.router.Layout())
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations := make(chan shard.ID, len(requests))
	for id, request := range requests {
		if !includesSealed && account.IsShardSealed(state, state.RevocationCount, id) {
			delete(requests, id)
			continue
		}
		go func() {
			if s.retryUntilSuccess(ctx, "seal groups", func() error { return s.sendSeal(ctx, id, request) }) {
				confirmations <- id
			}
		}()
	}
	for recordTime := (<-chan time.Time)(nil); len(requests) > 0 && err == nil; {
		select {
		case id := <-confirmations:
			delete(requests, id)
			if recordTime == nil {
				recordTime = time.After(sealProgressDelay)
			}
		case <-recordTime:
			recordTime, err = nil, s.recordProgress(ctx, state.RevocationCount, requests, false)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	durability := make(chan error, 1)
	if err == nil && account.AwaitsDurability(state) {
		go func() { durability <- s.confirmDurability(ctx, state.RevocationCount, memberShards) }()
	} else {
		close(durability)
	}
	if err == nil {
		err = s.recordProgress(ctx, state.RevocationCount, nil, len(formerRequests) == 0)
	}
	if err == nil && includesSealed {
		body := &accountpb.Command_ConfirmAnnouncement{ConfirmAnnouncement: state.HeadSequence}
		_, err = s.proposeCommand(ctx, &accountpb.Command{Caller: &servicepb.Caller{User: s.user}, Body: body})
	}
	if err == nil && len(formerRequests) > 0 && state.RevocationCount > 0 {
		err = s.notifyFormerGroups(ctx, state.RevocationCount, formerRequests)
	}
	if err != nil {
		return err
	}
	return <-durability
}

// notifyFormerGroups follows the seals, so that it delays only the status done. Until then, each new leader repeats it.
func (s sealer) notifyFormerGroups(ctx context.Context, revocationCount uint64, requests map[shard.ID]*servicepb.SealRequest) error {
	var calls sync.WaitGroup
	for id, request := range requests {
		calls.Go(func() {
			s.retryUntilSuccess(ctx, "notify former groups", func() error { return s.sendSeal(ctx, id, request) })
		})
	}
	calls.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.recordProgress(ctx, revocationCount, nil, true)
}

func (s *service) sendSeal(ctx context.Context, id shard.ID, request *servicepb.SealRequest) error {
	for groupIDs := range slices.Chunk(request.GroupIds, maxGroupsPerSeal) {
		part := &servicepb.SealRequest{
			User: request.User, RevocationCount: request.RevocationCount, DeviceKeys: request.DeviceKeys, GroupIds: groupIDs,
			EscrowKey: request.EscrowKey,
		}
		if _, err := servicepb.Seal.Call(ctx, s.router, id, part); err != nil {
			return err
		}
	}
	return nil
}

func (s sealer) recordProgress(
	ctx context.Context, revocationCount uint64, unconfirmed map[shard.ID]*servicepb.SealRequest, areFormerGroupsNotified bool,
) error {
	progress := &accountpb.SealProgress{RevocationCount: revocationCount}
	for id, request := range unconfirmed {
		unsealed := &accountpb.SealProgress_Shard{Id: uint32(id), GroupCount: uint32(len(request.GroupIds))}
		progress.UnsealedShards = append(progress.UnsealedShards, unsealed)
	}
	command := &accountpb.Command{Caller: &servicepb.Caller{User: s.user}, Body: &accountpb.Command_RecordSeal{RecordSeal: progress}}
	if areFormerGroupsNotified {
		command.NotifiedCount = revocationCount
	}
	_, err := s.proposeCommand(ctx, command)
	return err
}

// retryUntilSuccess returns false if ctx ends first.
func (s *service) retryUntilSuccess(ctx context.Context, step string, attempt func() error) bool {
	for backoff := retryInterval / 4; ; backoff = min(2*backoff, 5*retryInterval) {
		err := attempt()
		s.logFailure(ctx, step, err)
		if err == nil || !shard.SleepContext(ctx, backoff) {
			return err == nil
		}
	}
}

// sealRun is the running sealer of one account.
type sealRun struct {
	cancel         context.CancelFunc
	includesSealed bool
}

// startSealer replaces the account's running sealer, whose work the new one includes. It is apart from the
// revocationWorker, which may be waiting for an unavailable shard.
func (r *reconciler) startSealer(ctx context.Context, user string, includesSealed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	if previous := r.sealRuns[user]; previous != nil {
		previous.cancel()
		includesSealed = includesSealed || previous.includesSealed
	}
	ctx, cancel := context.WithCancel(ctx)
	run := &sealRun{cancel, includesSealed}
	r.sealRuns[user] = run
	r.goroutines.Go(func() {
		defer cancel()
		r.retryUntilSuccess(ctx, "record seal", func() error { return sealer{r.service, user}.sealAccount(ctx, includesSealed) })
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.sealRuns[user] == run {
			delete(r.sealRuns, user)
		}
	})
}
