// Package servicepb defines the calls between gateways, account shards and group shards.
package servicepb

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The methods of account shards and group shards. Their values are part of the protocol between nodes.
const (
	MethodDeviceRequest shard.Method = iota + 1
	MethodGetHeads
	MethodGetDeviceState
	MethodRenewLease
	MethodPrepareJoin
	MethodReportMemberships
	MethodResolveJoin
	MethodEvict
	MethodSeal
	MethodExpedite
	// MethodChunkedRequest is MethodDeviceRequest with a ChunkedResponse as its reply.
	MethodChunkedRequest
	// MethodChunkedRetry is MethodChunkedRequest with the data of every chunk.
	MethodChunkedRetry
	MethodOpenStream
	MethodReadStream
	MethodFollowTopics
	MethodListGroups
	MethodReadRecords
	MethodReportGateway
	MethodOffer
	MethodReportUnattended
	MethodRevocationBatch
	MethodSelectOfflineGroups

	// FirstServiceMethod is the lowest value for a method that a service defines for itself.
	FirstServiceMethod shard.Method = 32
)

// MaxOfferInterval is the longest time between two Offer calls for a stale leaf.
const MaxOfferInterval = 8 * time.Second

// The typed form of each method.
var (
	// ServeDevice and GetHeads are served by both kinds of shard.
	ServeDevice = NewStub[DeviceRequest, korvelv1.Response](MethodDeviceRequest)
	GetHeads    = NewStub[HeadsRequest, HeadsResponse](MethodGetHeads)

	// Served by account shards.
	GetDeviceState    = NewStub[Caller, DeviceState](MethodGetDeviceState).WithClass(traffic.Revocation)
	RenewLease        = NewStub[LeaseRequest, LeaseGrant](MethodRenewLease).WithClass(traffic.Control)
	PrepareJoins      = NewStub[PrepareJoinRequest, PrepareJoinResponse](MethodPrepareJoin).WithClass(traffic.Revocation)
	Expedite          = NewStub[ExpediteRequest, ExpediteResponse](MethodExpedite).WithClass(traffic.Revocation)
	ReportMemberships = NewStub[MembershipReports, Empty](MethodReportMemberships).WithClass(traffic.Revocation)
	ReportUnattended  = NewStub[UnattendedGroups, Empty](MethodReportUnattended).WithClass(traffic.Revocation)

	// Served by group shards.
	Offer        = NewStub[OfferRequest, Empty](MethodOffer).WithClass(traffic.Revocation)
	ResolveJoins = NewStub[ResolveJoinRequest, MembershipReports](MethodResolveJoin).WithClass(traffic.Revocation)
	Seal         = NewStub[SealRequest, Empty](MethodSeal).WithClass(traffic.Revocation)
	Evict        = NewStub[EvictRequest, Empty](MethodEvict).WithClass(traffic.Revocation)

	ApplyRevocationBatch = NewStub[RevocationBatch, RevocationBatchResponse](MethodRevocationBatch).WithClass(traffic.Revocation)
	// SelectOfflineGroups returns those of the groups in which no member has a connected device.
	SelectOfflineGroups = NewStub[GroupIDs, GroupIDs](MethodSelectOfflineGroups)
)

// Message is a pointer to the generated message type T.
type Message[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Stub encodes and decodes the request type In and the reply type Out of one shard method.
type Stub[In, Out any, InPointer Message[In], OutPointer Message[Out]] struct {
	Method shard.Method
	class  traffic.Class
}

// NewStub returns the Stub of method.
func NewStub[In, Out any, InPointer Message[In], OutPointer Message[Out]](
	method shard.Method,
) Stub[In, Out, InPointer, OutPointer] {
	return Stub[In, Out, InPointer, OutPointer]{Method: method}
}

// WithClass returns a Stub whose calls have class instead of that of their context.
func (s Stub[In, Out, InPointer, OutPointer]) WithClass(class traffic.Class) Stub[In, Out, InPointer, OutPointer] {
	s.class = class
	return s
}

// Call sends input to the leader of the shard id and waits for the reply.
func (s Stub[In, Out, InPointer, OutPointer]) Call(ctx context.Context, router shard.Router, id shard.ID, input *In) (*Out, error) {
	return shard.AwaitCallback(ctx, func(callback func(*Out, error)) { s.CallAsync(ctx, router, id, input, callback) })
}

// CallAsync is the callback form of Call. callback must not block.
func (s Stub[In, Out, InPointer, OutPointer]) CallAsync(
	ctx context.Context, router shard.Router, id shard.ID, input *In, callback func(*Out, error),
) {
	payload, err := InPointer(input).MarshalVT()
	if err != nil {
		callback(nil, err)
		return
	}
	if s.class != traffic.Interactive {
		ctx = traffic.WithClass(ctx, s.class)
	}
	var isRepeated atomic.Bool
	router.CallAsync(shard.WithRepetitionFlag(ctx, &isRepeated), id, s.Method, payload, func(reply []byte, err error) {
		output := new(Out)
		if err == nil {
			err = OutPointer(output).UnmarshalVT(reply)
		}
		if err != nil {
			output = nil
		} else if response, isResponse := any(output).(*korvelv1.Response); isResponse && isRepeated.Load() {
			QualifyRepeatedResponse(response)
		}
		callback(output, err)
	})
}

// Serve decodes request and calls handle, which must not block and must call reply exactly once.
func (Stub[In, Out, InPointer, OutPointer]) Serve(request shard.Request, handle func(input *In, reply func(*Out, error))) {
	input := new(In)
	if err := InPointer(input).UnmarshalVT(request.Payload); err != nil {
		request.Reply(nil, fmt.Errorf("decode payload of method %d: %w", request.Method, err))
		return
	}
	handle(input, func(output *Out, err error) {
		if err != nil {
			request.Reply(nil, err)
			return
		}
		request.Reply(OutPointer(output).MarshalVT())
	})
}

// ServeInGoroutine decodes request and replies with the result of handle, which may block.
func (s Stub[In, Out, InPointer, OutPointer]) ServeInGoroutine(
	request shard.Request, handle func(ctx context.Context, input *In) (*Out, error),
) {
	go func() {
		shard.GrowStack(0)
		s.Serve(request, func(input *In, reply func(*Out, error)) { reply(handle(request.Context, input)) })
	}()
}

// LocateAccount returns the shard that holds the account of user.
func LocateAccount(layout shard.Layout, user string) shard.ID {
	return layout.LocateKey(shard.KindAccount, []byte(user))
}

// LocateGroup returns the shard that holds the group groupID.
func LocateGroup(layout shard.Layout, groupID []byte) shard.ID {
	return layout.LocateKey(shard.KindGroup, groupID)
}

// The node methods that gateways serve.
const (
	NodeMethodRequestRenewal shard.Method = 300 + iota
	NodeMethodListConnectedDevices
	NodeMethodPushToMember
	NodeMethodRetainUsers
	NodeMethodGetMetrics
	NodeMethodConfirmPushes
	NodeMethodSelectOfflineGroups
)

// MethodReportMessages takes a JSON array of the users who have new messages. An account shard serves it if it has a wake hook.
const MethodReportMessages = 2 * FirstServiceMethod

// RequestLeaseRenewal asks the gateway on node to renew its lease of the account shard id
// immediately. The message may be lost, and for the local node its handler calls the router
// before this function returns.
func RequestLeaseRenewal(router shard.Router, node shard.NodeID, id shard.ID) {
	payload, _ := (&RenewalRequest{ShardId: uint32(id)}).MarshalVT()
	_ = router.SendToNode(node, traffic.Control, NodeMethodRequestRenewal, payload)
}
