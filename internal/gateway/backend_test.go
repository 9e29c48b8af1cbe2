package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/shardtest"
	"korvel.example/korvel/internal/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// unenrolledUser is the only user whose devices are not active.
const unenrolledUser = "unenrolled"

// recordsPerCommit is the ratio of workloads/peak.toml.
const recordsPerCommit = 21

var testLayout = shard.Layout{AccountShardCount: 2, GroupShardCount: 8}

// backend is a model of the account and group services, behind the real Publisher.
type backend struct {
	*shardtest.Cluster
	publisher Publisher
	leaseTerm time.Duration
	// returnsMissedRecords makes head comparisons and fetches return the groups' records.
	returnsMissedRecords bool
	// interceptPush, if set, decides whether and when a push is sent.
	interceptPush atomic.Pointer[func(send func())]
	// interceptReply, if set, decides when a computed reply is sent.
	interceptReply atomic.Pointer[func(request shard.Request, send func())]

	mutex           sync.Mutex
	groups          map[groupID]*modelGroup
	revoked         []*servicepb.RevokedDevice
	confirmedCursor uint64
	recordCount     int
	served          []*servicepb.DeviceRequest
}

type modelGroup struct {
	head, lastAddition, lastRemoval uint64
	records                         []*korvelv1.Record
	readable                        map[string]uint64
}

func newBackend(t testing.TB) *backend {
	b := &backend{groups: map[groupID]*modelGroup{}, leaseTerm: time.Hour}
	wrapped := b.publisher.WrapFactory(func(replica shard.Replica, _ shard.Router) shard.Service {
		return modelService{backend: b, id: replica.ShardID()}
	})
	factory := func(replica shard.Replica, router shard.Router) shard.Service {
		return wrapped(replica, interceptingRouter{router, b})
	}
	b.Cluster = shardtest.NewCluster(t, testLayout, map[shard.Kind]shard.ServiceFactory{shard.KindAccount: factory, shard.KindGroup: factory})
	return b
}

const gatewayNode shard.NodeID = 2

func (b *backend) startGateway(t testing.TB, config Config) *Gateway {
	config.Router, config.BuildHello = b.Router(gatewayNode), func() *korvelv1.Hello { return &korvelv1.Hello{} }
	g := Start(config)
	t.Cleanup(g.Close)
	return g
}

// appendRecord appends a record that also adds and removes users, and returns its sequence.
func (b *backend) appendRecord(id groupID, body []byte, added, removed []string) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	group := b.groups[id]
	if group == nil {
		group = &modelGroup{readable: map[string]uint64{}}
		b.groups[id] = group
	}
	group.head++
	for _, user := range removed {
		group.readable[user], group.lastRemoval = group.head, group.head
	}
	for _, user := range added {
		group.readable[user], group.lastAddition = servicepb.UnlimitedSequence, group.head
	}
	kind := korvelv1.Record_MESSAGE
	if b.recordCount++; b.recordCount%recordsPerCommit == 0 {
		kind = korvelv1.Record_COMMIT
	}
	event := &servicepb.GroupEvent{GroupId: id[:], Records: []*korvelv1.Record{{Sequence: group.head, Kind: kind, User: recordAuthor, Body: body}}, RemovedUsers: removed}
	if b.returnsMissedRecords {
		group.records = append(group.records, event.Records...)
	}
	b.publisher.PublishGroupEvents(servicepb.LocateGroup(testLayout, id[:]), []*servicepb.GroupEvent{event})
	return group.head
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

type interceptingRouter struct {
	shard.Router
	backend *backend
}

func (r interceptingRouter) SendToNode(node shard.NodeID, class traffic.Class, method shard.Method, payload []byte) error {
	intercept := r.backend.interceptPush.Load()
	if intercept == nil {
		return r.Router.SendToNode(node, class, method, payload)
	}
	(*intercept)(func() { _ = r.Router.SendToNode(node, class, method, payload) })
	return nil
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
	if fetch := request.Request.GetFetch(); fetch != nil && b.returnsMissedRecords {
		group := b.groups[groupID(request.Request.GroupId)]
		records := group.records[fetch.AfterSequence:min(fetch.AfterSequence+8, group.head, group.readable[request.Caller.User])]
		return &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: &korvelv1.FetchResponse{Records: records}}}
	} else if fetch != nil {
		return buildLargeFetchResponse()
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
	return &servicepb.DeviceState{State: korvelv1.Device_ACTIVE}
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
		heads[index] = servicepb.GroupHead{
			HeadSequence: group.head, ReadableSequence: group.readable[topic.User],
			LastAdditionSequence: group.lastAddition, LastRemovalSequence: group.lastRemoval,
		}
		if known := topic.KnownSequence; s.backend.returnsMissedRecords && known > 0 && known >= group.lastRemoval {
			heads[index].Records = group.records[known:]
		}
	}
	return servicepb.NewGroupHeadsResponse(heads)
}
