package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/affinity"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type groupID = fanout.GroupID

// unenrolledUser is the only user whose devices are not active.
const unenrolledUser = "unenrolled"

// recordsPerCommit is the ratio of workloads/peak.toml.
const recordsPerCommit = 21

var testLayout = shard.Layout{AccountShardCount: 2, GroupShardCount: 8}

// backend is a model of the account and group services, behind the real Publisher.
type backend struct {
	*shardtest.Cluster
	publisher push.Publisher
	leaseTerm time.Duration
	// omitsHistory saves the memory of records and events. A new leader then has no earlier event.
	omitsHistory bool
	// interceptReply, if set, decides when a computed reply is sent.
	interceptReply atomic.Pointer[func(request shard.Request, send func())]
	// refusals has the errors of device requests, by their number from 1.
	refusals map[int]*korvelv1.Error
	// reportCount counts the calls of servicepb.MethodReportMessages.
	reportCount atomic.Int32

	mutex           sync.Mutex
	groups          map[groupID]*modelGroup
	events          map[shard.ID][]*servicepb.GroupEvent
	revoked         []*servicepb.RevokedDevice
	groupsOfUser    map[string][]byte
	confirmedCursor uint64
	recordCount     int
	served          []*servicepb.DeviceRequest
}

type modelGroup struct {
	head    uint64
	records []*korvelv1.Record
	// spans holds each user's latest membership.
	spans map[string]modelSpan
}

type modelSpan struct{ first, last uint64 }

func newBackend(t testing.TB) *backend {
	b := &backend{
		groups: map[groupID]*modelGroup{}, events: map[shard.ID][]*servicepb.GroupEvent{},
		groupsOfUser: map[string][]byte{}, leaseTerm: time.Hour,
	}
	wrapped := b.publisher.WrapFactory(WrapGroupFactory(func(replica shard.Replica, _ shard.Router) shard.Service {
		return modelService{backend: b, id: replica.ShardID()}
	}))
	factory := func(replica shard.Replica, router shard.Router) shard.Service {
		service := wrapped(replica, router)
		b.publisher.PublishGroupEvents(replica.ShardID(), b.events[replica.ShardID()]) // as a follower has done
		return service
	}
	b.Cluster = shardtest.NewCluster(t, testLayout, map[shard.Kind]shard.ServiceFactory{
		shard.KindAccount: affinity.WrapAccountFactory(factory), shard.KindGroup: factory,
	})
	return b
}

const gatewayNode shard.NodeID = 2

func (b *backend) startGateway(t testing.TB, config Config) *Gateway {
	return b.startGatewayOnNode(t, gatewayNode, config)
}

func (b *backend) startGatewayOnNode(t testing.TB, node shard.NodeID, config Config) *Gateway {
	config.Router, config.BuildHello = b.Router(node), func() *korvelv1.Hello { return &korvelv1.Hello{} }
	g := Start(config)
	t.Cleanup(g.Close)
	return g
}

// changeLeader replaces the leader of the shard id by a follower, which may have just restarted.
func (b *backend) changeLeader(id shard.ID, hasRestarted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if hasRestarted {
		b.events[id] = nil
	}
	b.ChangeLeader(id)
}

// appendRecord appends a record that also adds and removes users, and returns its sequence.
func (b *backend) appendRecord(id groupID, body []byte, added, removed []string) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.publishEvent(b.applyRecord(id, body, added, removed))
}

// appendRefresh appends a commit by user that changes no membership.
func (b *backend) appendRefresh(id groupID, user string) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	event := b.applyRecord(id, nil, nil, nil)
	event.Records[0].Kind, event.Records[0].User = korvelv1.Record_COMMIT, user
	event.IsDeferrable, event.RefreshedUsers = true, []string{user}
	return b.publishEvent(event)
}

func (b *backend) applyRecord(id groupID, body []byte, added, removed []string) *servicepb.GroupEvent {
	group := b.groups[id]
	if group == nil {
		group = &modelGroup{spans: map[string]modelSpan{}}
		b.groups[id] = group
	}
	group.head++
	for _, user := range removed {
		group.spans[user] = modelSpan{group.spans[user].first, group.head}
	}
	for _, user := range added {
		group.spans[user] = modelSpan{group.head, servicepb.UnlimitedSequence}
		b.groupsOfUser[user] = append(b.groupsOfUser[user], id[:]...)
	}
	record := &korvelv1.Record{Sequence: group.head, Kind: korvelv1.Record_MESSAGE, Body: body}
	if b.recordCount++; b.recordCount%recordsPerCommit == 0 {
		record.Kind = korvelv1.Record_COMMIT
	}
	if !b.omitsHistory {
		group.records = append(group.records, record)
	}
	return &servicepb.GroupEvent{GroupId: id[:], Records: []*korvelv1.Record{record}, AddedUsers: added, RemovedUsers: removed}
}

func (b *backend) publishEvent(event *servicepb.GroupEvent) uint64 {
	id := servicepb.LocateGroup(testLayout, event.GroupId)
	if !b.omitsHistory {
		b.events[id] = append(b.events[id], event)
	}
	b.publisher.PublishGroupEvents(id, []*servicepb.GroupEvent{event})
	return event.Records[0].Sequence
}

func (b *backend) revokeDevice(user string, key []byte) {
	b.mutex.Lock()
	b.revoked = append(b.revoked, &servicepb.RevokedDevice{User: user, DeviceKey: key, RevocationCount: uint64(len(b.revoked) + 1)})
	b.mutex.Unlock()
	servicepb.RequestLeaseRenewal(b.Router(shardtest.DataNode), gatewayNode, servicepb.LocateAccount(testLayout, user))
}

func (b *backend) getConfirmedCursor() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.confirmedCursor
}

func (b *backend) listServed() []*servicepb.DeviceRequest {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.served)
}

// holdReplies queues the replies of method on the returned channel instead of sending them.
func (b *backend) holdReplies(method shard.Method) <-chan func() {
	held := make(chan func(), 1<<16)
	b.interceptReply.Store(new(func(request shard.Request, send func()) {
		if request.Method == method {
			held <- send
		} else {
			send()
		}
	}))
	return held
}

type modelService struct {
	shard.Service
	backend *backend
	id      shard.ID
}

func (modelService) RunLeader(context.Context) {}

func (s modelService) HandleRequest(request shard.Request) {
	b := s.backend
	if intercept, original := b.interceptReply.Load(), request; intercept != nil {
		request.Reply = func(payload []byte, err error) { (*intercept)(original, func() { original.Reply(payload, err) }) }
	}
	switch request.Method {
	case servicepb.MethodDeviceRequest:
		servicepb.ServeDevice.ServeInGoroutine(request, wrapWithLock(b, b.serveDevice))
	case servicepb.MethodGetDeviceState:
		servicepb.GetDeviceState.ServeInGoroutine(request, wrapWithLock(b, b.getDeviceState))
	case servicepb.MethodRenewLease:
		servicepb.RenewLease.ServeInGoroutine(request, wrapWithLock(b, b.renewLease))
	case servicepb.MethodListGroups:
		servicepb.ListGroups.ServeInGoroutine(request, wrapWithLock(b, b.listGroups))
	case servicepb.MethodReadRecords:
		servicepb.ReadRecords.ServeInGoroutine(request, wrapWithLock(b, b.readRecords))
	case servicepb.CheckLog.Method:
		request.Reply(nil, nil)
	case servicepb.MethodReportMessages:
		b.reportCount.Add(1)
		request.Reply(nil, nil)
	case servicepb.MethodGetHeads:
		servicepb.GetHeads.ServeInGoroutine(request, wrapWithLock(b, s.getHeads))
	}
}

func wrapWithLock[In, Out any](b *backend, serve func(In) Out) func(context.Context, In) (Out, error) {
	return func(_ context.Context, input In) (Out, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		return serve(input), nil
	}
}

func (b *backend) serveDevice(request *servicepb.DeviceRequest) *korvelv1.Response {
	b.served = append(b.served, request)
	if refusal := b.refusals[len(b.served)]; refusal != nil {
		return servicepb.NewErrorResponse(refusal)
	} else if request.Request.GetFetch() != nil {
		return buildLargeFetchResponse()
	} else if request.Request.GetCommit().GetCanPropose() {
		return &korvelv1.Response{Body: &korvelv1.Response_Commit{Commit: &korvelv1.CommitResponse{Conflict: &korvelv1.Conflict{}}}}
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Send{Send: &korvelv1.SendResponse{Sequence: uint64(len(b.served))}}}
}

func (b *backend) getDeviceState(caller *servicepb.Caller) *servicepb.DeviceState {
	if slices.ContainsFunc(b.revoked, func(device *servicepb.RevokedDevice) bool { return bytes.Equal(device.DeviceKey, caller.DeviceKey) }) {
		return &servicepb.DeviceState{Error: korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "revoked")}
	}
	if caller.User == unenrolledUser {
		return &servicepb.DeviceState{}
	}
	state := &servicepb.DeviceState{State: korvelv1.Device_ACTIVE}
	for _, device := range b.revoked {
		if device.User == caller.User {
			state.RevocationCount = device.RevocationCount
		}
	}
	return state
}

func (b *backend) renewLease(request *servicepb.LeaseRequest) *servicepb.LeaseGrant {
	grant := &servicepb.LeaseGrant{Cursor: uint64(len(b.revoked)), TermMs: uint32(b.leaseTerm.Milliseconds())}
	if !request.IsInitial {
		grant.Revoked, b.confirmedCursor = b.revoked[request.Cursor:], request.Cursor
	}
	return grant
}

func (s modelService) getHeads(request *servicepb.HeadsRequest) *servicepb.HeadsResponse {
	if s.id.Kind() == shard.KindAccount {
		return &servicepb.HeadsResponse{Accounts: slices.Repeat([]*korvelv1.AccountUpdate{{HeadSequence: 1}}, len(request.Users))}
	}
	topics, _ := request.ListGroupTopics()
	heads := make([]servicepb.GroupHead, len(topics))
	for index, topic := range topics {
		group := s.backend.groups[topic.ID]
		if group == nil {
			continue
		}
		span := group.spans[topic.User]
		heads[index] = servicepb.GroupHead{HeadSequence: group.head, FirstSequence: span.first, ReadableSequence: span.last}
	}
	return servicepb.NewGroupHeadsResponse(heads)
}

func (b *backend) listGroups(request *servicepb.UserList) *servicepb.ListGroupsResponse {
	response := &servicepb.ListGroupsResponse{}
	for _, user := range request.Users {
		response.GroupIds = append(response.GroupIds, b.groupsOfUser[user])
	}
	return response
}

func (b *backend) readRecords(request *servicepb.ReadRecordsRequest) *servicepb.ReadRecordsResponse {
	const maxRunLength, maxRunCount = 8, 100
	response := &servicepb.ReadRecordsResponse{}
	for _, cursor := range request.Cursors[:min(len(request.Cursors), maxRunCount)] {
		group, run := b.groups[groupID(cursor.GroupId)], &servicepb.RecordRun{}
		records := group.records[min(cursor.Sequence, uint64(len(group.records))):] // empty with omitsHistory
		for _, record := range records[:min(len(records), maxRunLength)] {
			if record.SizeVT() > servicepb.MaxPushedRecordBytes {
				break
			}
			run.Records = append(run.Records, wirefield.EncodeMessage(record))
		}
		response.Runs = append(response.Runs, run)
	}
	return response
}
