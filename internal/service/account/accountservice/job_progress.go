package accountservice

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// devicesPerRead bounds the work of one call for a job's progress.
	devicesPerRead = 1024
	// listCallTimeout is the time after which a shard counts as unavailable for one part of a list. It exceeds an election.
	listCallTimeout = 4 * time.Second
	// reasonsTimeout is the time after which the remaining pending leaves are only counted. Millions would take too long.
	reasonsTimeout = 3 * time.Second
	// presenceCallTimeout is for a call within one that has listCallTimeout.
	presenceCallTimeout = time.Second
)

// GetBatchProgress takes devices of the shard's own accounts.
var GetBatchProgress = servicepb.NewStub[accountpb.DeviceBatch, accountpb.BatchProgress](servicepb.FirstServiceMethod + 42)

// FetchJobProgress asks the account shards of the job's devices, in the name of caller.
func FetchJobProgress(
	ctx context.Context, router shard.Router, caller *servicepb.Caller, job *accountpb.StoredJob, request *korvelv1.GetRevocationJobRequest,
) *korvelv1.RevocationJobProgress {
	caller = caller.CloneVT()
	caller.Administrator = job.Job.Administrator // An operator's caller has none.
	sum := &progressSum{total: &korvelv1.RevocationJobProgress{}, isOffline: map[string]bool{}}
	var shards sync.WaitGroup
	reasonsDeadline := time.Now().Add(reasonsTimeout)
	for id, devices := range account.PartitionDevices(job, router.Layout()) {
		shards.Go(func() {
			unreadCount := len(devices)
			for _, part := range account.SplitByUser(devices, devicesPerRead) {
				countsReasons := request.CountsReasons && time.Now().Before(reasonsDeadline)
				callContext, cancel := context.WithTimeout(ctx, listCallTimeout)
				progress, err := GetBatchProgress.Call(callContext, router, id, &accountpb.DeviceBatch{
					Caller: caller, Devices: part, CountsReasons: countsReasons, ListsDevices: request.ListsDevices,
				})
				cancel()
				if err != nil {
					break
				} else if leafCount := progress.Progress.GetPendingLeafCount(); request.CountsReasons && !countsReasons && leafCount > 0 {
					addPendingLeaves(progress.Progress, korvelv1.PendingGroup_UNSPECIFIED, leafCount)
				}
				unreadCount -= len(part)
				sum.addBatch(progress)
			}
			sum.addBatch(&accountpb.BatchProgress{Progress: &korvelv1.RevocationJobProgress{UnavailableCount: uint32(unreadCount)}})
		})
	}
	shards.Wait()
	return sum.total
}

type progressSum struct {
	mutex     sync.Mutex
	total     *korvelv1.RevocationJobProgress
	isOffline map[string]bool
}

func (s *progressSum) addBatch(batch *accountpb.BatchProgress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total, part := s.total, batch.Progress
	total.RecordedCount += part.RecordedCount
	total.SealedCount += part.SealedCount
	total.EnforcedCount += part.EnforcedCount
	total.AcknowledgedCount += part.AcknowledgedCount
	total.DoneCount += part.DoneCount
	total.UnknownCount += part.UnknownCount
	total.UnavailableCount += part.UnavailableCount
	total.AwaitingRecoveryCount += part.AwaitingRecoveryCount
	total.RefreshedLeafCount += part.RefreshedLeafCount
	total.EvictedLeafCount += part.EvictedLeafCount
	total.PendingLeafCount += part.PendingLeafCount
	total.OfflineLeafCount += part.OfflineLeafCount
	total.Devices = append(total.Devices, part.Devices...)
	for _, pending := range part.Pending {
		addPendingLeaves(total, pending.Reason, pending.LeafCount)
	}
	for _, groupID := range batch.OfflineGroupIds {
		s.isOffline[string(groupID)] = true
	}
	total.OfflineGroupCount = uint32(len(s.isOffline))
}

// addPendingLeaves keeps the reasons in ascending order.
func addPendingLeaves(progress *korvelv1.RevocationJobProgress, reason korvelv1.PendingGroup_Reason, leafCount uint64) {
	index, found := slices.BinarySearchFunc(progress.Pending, reason,
		func(pending *korvelv1.PendingLeaves, reason korvelv1.PendingGroup_Reason) int {
			return int(pending.Reason - reason)
		})
	if !found {
		progress.Pending = slices.Insert(progress.Pending, index, &korvelv1.PendingLeaves{Reason: reason})
	}
	progress.Pending[index].LeafCount += leafCount
}

func (s *service) readBatchStatus(ctx context.Context, batch *accountpb.DeviceBatch) (*account.BatchStatus, error) {
	return newSnapshotHandler(s, func(reader shard.Reader, batch *accountpb.DeviceBatch) (*account.BatchStatus, error) {
		return account.ReadBatchStatus(reader, batch, s.buildListing), nil
	})(ctx, batch)
}

func (s *service) buildListing(user string) account.Listing {
	return account.Listing{IsOnline: s.config.IsOnline(s.replica.ShardID(), user), Layout: s.router.Layout()}
}

func (s *service) getBatchProgress(ctx context.Context, batch *accountpb.DeviceBatch) (*accountpb.BatchProgress, error) {
	if batch.Caller.GetAdministrator() == "" {
		return nil, errors.New("the batch names no administrator")
	}
	status, err := s.readBatchStatus(ctx, batch)
	if err != nil {
		return nil, err
	}
	isSealed := map[string]bool{}
	for key := range status.LeafCounts {
		if key.IsSealed {
			isSealed[key.GroupID] = true
		}
	}
	reply := &accountpb.BatchProgress{Progress: status.Progress, OfflineGroupIds: s.selectOfflineGroups(ctx, isSealed)}
	isOffline := map[string]bool{}
	for _, groupID := range reply.OfflineGroupIds {
		isOffline[string(groupID)] = true
	}
	for key, leafCount := range status.LeafCounts {
		if key.IsSealed && isOffline[key.GroupID] {
			reply.Progress.OfflineLeafCount += leafCount
		} else if key.IsSealed {
			addPendingLeaves(reply.Progress, key.Reason, leafCount)
		} else {
			addPendingLeaves(reply.Progress, korvelv1.PendingGroup_AWAITING_SEAL, leafCount)
		}
	}
	return reply, nil
}

// selectOfflineGroups omits the groups of a shard that does not answer.
func (s *service) selectOfflineGroups(ctx context.Context, groupIDs map[string]bool) (offlineIDs [][]byte) {
	requests := map[shard.ID][][]byte{}
	for groupID := range groupIDs {
		id := servicepb.LocateGroup(s.router.Layout(), []byte(groupID))
		requests[id] = append(requests[id], []byte(groupID))
	}
	ctx, cancel := context.WithTimeout(ctx, presenceCallTimeout)
	defer cancel()
	replies := make(chan *servicepb.GroupIDs)
	for id, request := range requests {
		go func() {
			reply, _ := servicepb.SelectOfflineGroups.Call(ctx, s.router, id, &servicepb.GroupIDs{GroupIds: request})
			replies <- reply
		}()
	}
	for range requests {
		offlineIDs = append(offlineIDs, (<-replies).GetGroupIds()...)
	}
	return offlineIDs
}
