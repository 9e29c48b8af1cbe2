package groupservice

import (
	"bytes"
	"cmp"
	"context"

	"github.com/klauspost/compress/snappy"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/treepatch"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// headsPerRead bounds the time for which a HeadsRequest delays Apply. Each part also waits for Apply, which is long
// on a saturated node.
const headsPerRead = 1024

// minPatchedBytesPerMember spares a well-filled tree, whose pruned form is small, the loading of a base tree.
const minPatchedBytesPerMember = 32

// serveRead confirms leadership first, so that a deposed leader never reports an old head.
func (c *call) serveRead(request *korvelv1.Request) (*korvelv1.Response, error) {
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	switch body := request.Body.(type) {
	case *korvelv1.Request_Fetch:
		response, err := c.fetchReplay(body.Fetch)
		return &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: response}}, err
	case *korvelv1.Request_GetJoin:
		reply := &korvelv1.Response_Join{}
		return &korvelv1.Response{Body: reply}, c.runRead(func() (err error) { reply.Join, err = c.getJoin(body.GetJoin); return err })
	case *korvelv1.Request_GetTree:
		reply := &korvelv1.Response_Tree{}
		return &korvelv1.Response{Body: reply}, c.runRead(func() (err error) { reply.Tree, err = c.getTree(body.GetTree); return err })
	case *korvelv1.Request_GetGroupInfo:
		response, err := c.getGroupInfo(body.GetGroupInfo)
		if err == nil && body.GetGroupInfo.CompressTree && !response.IsTreePatch {
			response.Tree = snappy.Encode(nil, response.Tree)
		}
		return &korvelv1.Response{Body: &korvelv1.Response_GroupInfo{GroupInfo: response}}, err
	case *korvelv1.Request_AwaitUnseal:
		response, err := c.awaitUnseal(body.AwaitUnseal)
		return &korvelv1.Response{Body: &korvelv1.Response_Unseal{Unseal: response}}, err
	case *korvelv1.Request_GetEscrow:
		response, err := c.getEscrow(body.GetEscrow)
		return &korvelv1.Response{Body: &korvelv1.Response_Escrow{Escrow: response}}, err
	case *korvelv1.Request_GetEvictions:
		response, err := c.getEvictions(body.GetEvictions)
		return &korvelv1.Response{Body: &korvelv1.Response_Evictions{Evictions: response}}, err
	case *korvelv1.Request_GetCommitHistory:
		response, err := c.getCommitHistory(body.GetCommitHistory)
		return &korvelv1.Response{Body: &korvelv1.Response_CommitHistory{CommitHistory: response}}, err
	case *korvelv1.Request_GetVoucher:
		response, err := c.getVoucher(body.GetVoucher)
		return &korvelv1.Response{Body: &korvelv1.Response_Voucher{Voucher: response}}, err
	case *korvelv1.Request_GetRecovery:
		response, err := c.getRecovery(body.GetRecovery)
		return &korvelv1.Response{Body: &korvelv1.Response_Recovery{Recovery: response}}, err
	case *korvelv1.Request_LeaseRepair:
		response, err := c.leaseRepair(body.LeaseRepair)
		return &korvelv1.Response{Body: &korvelv1.Response_RepairLease{RepairLease: response}}, err
	}
	return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "%T is not a group request", request.Body)
}

// serveFetch is serveRead without a goroutine. After the loss of a node, tens of thousands of fetches wait at once.
func (c *call) serveFetch(request *korvelv1.FetchRequest, reply replyFunc) {
	answerFetch := func(err error) {
		var response *korvelv1.FetchResponse
		if err == nil {
			response, err = c.fetchRecords(request, segmentReader{c.replica, c.fetchWorkers})
			c.logUnreadable(err)
		}
		if korvelv1.GetErrorCode(err) != korvelv1.Error_UNSPECIFIED {
			reply.sendResponse(servicepb.NewErrorResponse(err), nil)
			return
		}
		reply.sendResponse(&korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: response}}, err)
	}
	c.replica.ReadBarrierAsync(func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		c.fetchWorkers.submitTask(c.organizationHash, c.deadline, answerFetch)
	})
}

// runRead runs a read of a tree or a replay. If the caller's leaf is stale, it is part of a refresh.
func (c *call) runRead(read func() error) error {
	workers := c.ordinaryWorkers
	if c.isAwaited {
		workers = c.awaitedWorkers
	} else if c.caller.RevocationCount > 0 {
		if err := c.readSnapshot(func(view *group.View) error {
			if member, err := view.GetEntitledMember(c.id, c.caller.User); err == nil && member.RevocationCount < c.caller.RevocationCount {
				workers = c.refreshWorkers
			}
			return nil
		}); err != nil {
			return err
		}
	}
	c.workers.Store(workers)
	defer c.workers.Store(nil)
	return c.runOnWorker(workers, read)
}

func (c *call) fetchRecords(request *korvelv1.FetchRequest, segments shard.SegmentReader) (response *korvelv1.FetchResponse, err error) {
	var position group.Position
	if err := c.useCache(func() { position = c.FindPosition(c.id, c.caller.User) }); err != nil {
		return nil, err
	}
	if response = position.AnswerFetch(request); response != nil {
		return response, nil
	}
	return c.fetchFromStore(request, segments, position)
}

// fetchFromStore takes the zero position for a group that is not cached.
func (c *call) fetchFromStore(
	request *korvelv1.FetchRequest, segments shard.SegmentReader, position group.Position,
) (response *korvelv1.FetchResponse, err error) {
	err = c.readWithSegments(segments, func(view *group.View) (err error) {
		response, err = view.FetchRecords(c.id, c.caller.User, request, position)
		return err
	})
	return response, err
}

// fetchReplay serves a fetch with the replay limit, for which a commit waits, outside fetchWorkers. It does not use
// the cache, which would wait for Apply.
func (c *call) fetchReplay(request *korvelv1.FetchRequest) (response *korvelv1.FetchResponse, err error) {
	err = c.runRead(func() (err error) {
		response, err = c.fetchFromStore(request, c.getOptionalSegments(), group.Position{})
		return err
	})
	return response, err
}

// buildHeadRequest returns a request whose response has no records.
func buildHeadRequest(afterSequence uint64) *korvelv1.FetchRequest {
	return &korvelv1.FetchRequest{AfterSequence: afterSequence, MaxBytes: 1, OnlyIfComplete: true}
}

func (c *call) getJoin(request *korvelv1.GetJoinRequest) (*korvelv1.GetJoinResponse, error) {
	var response *korvelv1.GetJoinResponse
	err := c.readSnapshot(func(view *group.View) (err error) {
		response, err = view.GetJoin(c.id, c.caller.User, request.MinSequence)
		return err
	})
	if err == nil && !request.OmitTree {
		response.Tree, err = c.marshalTree(response.TreeEpoch)
	}
	return response, err
}

func (c *call) getTree(request *korvelv1.GetTreeRequest) (*korvelv1.GetTreeResponse, error) {
	response := &korvelv1.GetTreeResponse{}
	err := c.readSnapshot(func(view *group.View) error {
		if err := view.CheckEpochAccess(c.id, c.caller.User, request.Epoch); err != nil {
			return err
		}
		row, err := view.GetEpochRow(c.id, request.Epoch)
		response.GroupInfo = row.GetGroupInfo()
		return err
	})
	if err == nil {
		response.Tree, err = c.marshalTree(request.Epoch)
	}
	return response, err
}

func (c *call) marshalTree(number uint64) ([]byte, error) {
	epoch, err := c.loadEpoch(number)
	if err != nil {
		return nil, err
	}
	return epoch.Public.Tree().Marshal()
}

func (c *call) getGroupInfo(request *korvelv1.GetGroupInfoRequest) (*korvelv1.GetGroupInfoResponse, error) {
	response := &korvelv1.GetGroupInfoResponse{Pruned: request.Pruned}
	if request.Reserve {
		turn, err := c.acquireResyncLease()
		if err != nil {
			return nil, err
		}
		response.ReservedMs = roundUpMilliseconds(turn.CommitLease)
	}
	return response, c.runRead(func() error {
		number, err := c.readCurrentGroupInfo(response)
		if err != nil {
			return err
		}
		if !request.Pruned {
			response.Tree, err = c.marshalTree(number)
			return err
		}
		epoch, err := c.loadEpoch(number)
		if err == nil {
			response.Tree, err = epoch.MarshalPrunedTree(c.caller.User, response.GroupInfo)
		}
		if err != nil || len(response.Tree) < minPatchedBytesPerMember*epoch.Public.Tree().MemberCount() {
			return err
		}
		if dictionary := c.findDictionary(request); dictionary != nil {
			response.IsTreePatch = true
			response.Tree, err = treepatch.Encode(response.Tree, dictionary)
		}
		return err
	})
}

// findDictionary returns nil if the base tree of request is unavailable for any reason. The resync then
// continues with the whole pruned tree.
func (c *call) findDictionary(request *korvelv1.GetGroupInfoRequest) (dictionary []byte) {
	checkAccess := func(view *group.View) error {
		_, err := view.GetEpochRow(c.id, request.BaseEpoch) // If the state has this row, it has the tree too.
		return cmp.Or(err, view.CheckEpochAccess(c.id, c.caller.User, request.BaseEpoch))
	}
	if len(request.BaseTreeHash) == 0 || c.readWithSegments(c.getOptionalSegments(), checkAccess) != nil {
		return nil
	}
	if base, err := c.loadEpoch(request.BaseEpoch); err == nil && bytes.Equal(base.Public.Tree().Hash(), request.BaseTreeHash) {
		dictionary, _ = treepatch.BuildDictionary(base.Public.Tree(), c.caller.User)
	}
	return dictionary
}

func (c *call) readCurrentGroupInfo(response *korvelv1.GetGroupInfoResponse) (epoch uint64, err error) {
	err = c.readSnapshot(func(view *group.View) error {
		if _, err := view.GetEntitledMember(c.id, c.caller.User); err != nil {
			return err
		}
		position := view.GetPosition(c.id)
		epoch, response.HeadSequence = position.Epoch, position.Head
		row, err := view.GetEpochRow(c.id, epoch)
		response.GroupInfo = row.GetGroupInfo()
		return err
	})
	return epoch, err
}

func (c *call) acquireResyncLease() (scheduler.Turn, error) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	var member *grouppb.Member
	var memberCount int
	err := c.readSnapshot(func(view *group.View) (err error) {
		row := view.GetGroup(c.id)
		coordinator.ObserveEpoch(row.GetEpoch())
		memberCount = int(row.GetMemberCount())
		member, err = view.GetEntitledMember(c.id, c.caller.User)
		return err
	})
	if err != nil || member.State != korvelv1.Membership_MEMBER || member.RevocationCount >= c.caller.RevocationCount {
		return scheduler.Turn{}, err
	}
	arrival := scheduler.Arrival{User: c.caller.User, IsRefresh: true, RevocationCount: c.caller.RevocationCount, IsExternal: true}
	return c.awaitRefreshTurn(coordinator, arrival, memberCount), nil
}

func (s *service) getHeads(ctx context.Context, request *servicepb.HeadsRequest) (*servicepb.HeadsResponse, error) {
	topics, err := request.ListGroupTopics()
	if err != nil {
		return nil, err
	}
	// A gateway that loads its index would read the same groups as the scan, at several times the cost.
	if len(topics) > headsPerRead {
		waitForScan(ctx, s.cacheScanEnd.Load())
	}
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	heads := make([]servicepb.GroupHead, len(topics))
	for start := 0; start < len(topics); start += headsPerRead {
		if err := s.queryHeads(group.NewHeadQuery(topics[start:min(start+headsPerRead, len(topics))], heads[start:])); err != nil {
			return nil, err
		}
	}
	return servicepb.NewGroupHeadsResponse(heads), nil
}

// queryHeads reads misses on a worker. After a restart all gateways ask for the same groups at once,
// so it consults the cache again after the wait.
func (s *service) queryHeads(query *group.HeadQuery) error {
	startQuery := func() { s.StartHeadQuery(query) }
	if err := s.useCache(startQuery); err != nil || !query.HasMisses() {
		return err
	}
	return s.headWorkers.runTask(func() error {
		if err := s.useCache(startQuery); err != nil {
			return err
		}
		if err := s.readSnapshot(query.ReadMisses); err != nil {
			return err
		}
		return s.useCache(func() { s.FinishHeadQuery(query) })
	})
}
