package accountservice

import (
	"context"
	"slices"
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
	// jobProgressDelay replaces it in a job, whose queues for the shards differ in length by seconds.
	jobProgressDelay = 5 * time.Second
)

// sealAccount has the group shards enforce the revocation count (P8). It returns when every shard has confirmed, that
// is durable and the account has recorded both, or ctx ends. With includesSealed it also calls the shards that have
// confirmed before, which tells them of a new device.
func (t revocationTask) sealAccount(ctx context.Context, includesSealed bool) error {
	var state *accountpb.Account
	var requests, formerRequests map[shard.ID]*servicepb.SealRequest
	var memberShards map[shard.ID]bool
	err := t.viewMemberships(ctx, func(reader shard.Reader) {
		formerRequests = account.BuildFormerSealRequests(reader, t.user, t.router.Layout())
		state, requests = account.GetAccount(reader, t.user), account.BuildSealRequests(reader, t.user, t.router.Layout())
		if account.AwaitsDurability(state) {
			memberShards = account.ListMemberShards(reader, t.user, t.router.Layout())
		}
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
		t.startSeal(ctx, id, request, confirmations)
	}
	progressDelay := sealProgressDelay
	if t.jobs != nil {
		progressDelay = jobProgressDelay
	}
	for recordTime := (<-chan time.Time)(nil); len(requests) > 0 && err == nil; {
		select {
		case id := <-confirmations:
			delete(requests, id)
			if recordTime == nil {
				recordTime = time.After(progressDelay)
			}
		case <-recordTime:
			recordTime, err = nil, t.recordProgress(ctx, state.RevocationCount, requests, false)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	durability := make(chan error, 1)
	if err == nil && account.AwaitsDurability(state) {
		go func() { durability <- t.confirmDurability(ctx, state, memberShards) }()
	} else {
		close(durability)
	}
	if err == nil {
		err = t.recordProgress(ctx, state.RevocationCount, nil, len(formerRequests) == 0)
	}
	if err == nil && includesSealed {
		body := &accountpb.Command_ConfirmAnnouncement{ConfirmAnnouncement: state.HeadSequence}
		err = t.proposeStep(ctx, &accountpb.Command{Body: body})
	}
	if err == nil && len(formerRequests) > 0 && state.RevocationCount > 0 {
		err = t.notifyFormerGroups(ctx, state.RevocationCount, formerRequests)
	}
	if err != nil {
		return err
	}
	return <-durability
}

// notifyFormerGroups follows the seals, so that it delays only the status done. Until then, each new leader repeats it.
func (t revocationTask) notifyFormerGroups(ctx context.Context, revocationCount uint64, requests map[shard.ID]*servicepb.SealRequest) error {
	confirmations := make(chan shard.ID, len(requests))
	for id, request := range requests {
		t.startSeal(ctx, id, request, confirmations)
	}
	for range requests {
		select {
		case <-confirmations:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return t.recordProgress(ctx, revocationCount, nil, true)
}

// startSeal repeats request until the shard id confirms it, or ctx ends. confirmations must have room for id.
func (t revocationTask) startSeal(ctx context.Context, id shard.ID, request *servicepb.SealRequest, confirmations chan<- shard.ID) {
	if t.jobs != nil {
		parts := splitSeal(request)
		for index, part := range parts {
			t.jobs.batches[id].addRequest(ctx, &servicepb.RevocationBatch{Seals: []*servicepb.SealRequest{part}}, func(bool) {
				if index == len(parts)-1 { // The queue keeps their order.
					confirmations <- id
				}
			})
		}
		return
	}
	go func() {
		if t.retryUntilSuccess(ctx, "seal groups", func() error { return t.sendSeal(ctx, id, request) }) {
			confirmations <- id
		}
	}()
}

// splitSeal returns no parts for a nil request.
func splitSeal(request *servicepb.SealRequest) (parts []*servicepb.SealRequest) {
	for groupIDs := range slices.Chunk(request.GetGroupIds(), maxGroupsPerSeal) {
		parts = append(parts, &servicepb.SealRequest{
			User: request.User, RevocationCount: request.RevocationCount, DeviceKeys: request.DeviceKeys, GroupIds: groupIDs,
			EscrowKey: request.EscrowKey,
		})
	}
	return parts
}

func (s *service) sendSeal(ctx context.Context, id shard.ID, request *servicepb.SealRequest) error {
	for _, part := range splitSeal(request) {
		if _, err := servicepb.Seal.Call(ctx, s.router, id, part); err != nil {
			return err
		}
	}
	return nil
}

func (t revocationTask) recordProgress(
	ctx context.Context, revocationCount uint64, unconfirmed map[shard.ID]*servicepb.SealRequest, areFormerGroupsNotified bool,
) error {
	progress := &accountpb.SealProgress{RevocationCount: revocationCount}
	for id, request := range unconfirmed {
		unsealed := &accountpb.SealProgress_Shard{Id: uint32(id), GroupCount: uint32(len(request.GroupIds))}
		progress.UnsealedShards = append(progress.UnsealedShards, unsealed)
	}
	command := &accountpb.Command{Body: &accountpb.Command_RecordSeal{RecordSeal: progress}}
	if areFormerGroupsNotified {
		command.NotifiedCount = revocationCount
	}
	return t.proposeStep(ctx, command)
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
func (r *reconciler) startSealer(ctx context.Context, user string, state *accountpb.Account, includesSealed bool) {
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
	run, task := &sealRun{cancel, includesSealed}, r.newTask(user, state)
	r.sealRuns[user] = run
	r.goroutines.Go(func() {
		defer cancel()
		r.retryUntilSuccess(ctx, "record seal", func() error { return task.sealAccount(ctx, includesSealed) })
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.sealRuns[user] == run {
			delete(r.sealRuns, user)
		}
	})
}
