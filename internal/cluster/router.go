package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/tracing"
)

const (
	// callMonitorInterval is the resolution of call deadlines, and the time after
	// which an unanswered call makes the router look for a new leader.
	callMonitorInterval = 100 * time.Millisecond
	callTimeoutTicks    = 50
)

// router implements shard.Router.
type router struct {
	node   *Node
	routes map[shard.ID]*route
}

func newRouter(node *Node) *router {
	r := &router{node: node, routes: map[shard.ID]*route{}}
	for _, id := range listAllShards(node.config.Layout) {
		r.routes[id] = &route{node: node, id: id, calls: map[*call]struct{}{}}
	}
	return r
}

func (r *router) NodeID() shard.NodeID { return r.node.config.NodeID }

func (r *router) Layout() shard.Layout { return r.node.config.Layout }

func (r *router) Call(ctx context.Context, id shard.ID, method shard.Method, payload []byte) ([]byte, error) {
	return shard.AwaitCallback(ctx, func(callback func([]byte, error)) { r.CallAsync(ctx, id, method, payload, callback) })
}

func (r *router) CallAsync(ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func([]byte, error)) {
	switch route := r.routes[id]; {
	case route == nil:
		callback(nil, fmt.Errorf("%w: shard %s does not exist", shard.ErrNotApplied, id))
	case len(payload) > shard.MaxCommandBytes:
		callback(nil, shard.ErrTooLarge)
	default:
		message := peer.Message{Method: methodShardRequest, Tag: uint64(id)<<32 | uint64(method), Payload: payload}
		message.Lane, message.Deadline = peer.SelectCallLane(traffic.GetClass(ctx)), traffic.GetDeadline(ctx)
		if message.Lane == peer.LaneRequest && traffic.HasLargeReplies(ctx) {
			message.Lane = peer.LaneLargeReply
		}
		message.Trace = tracing.EncodeParent(ctx)
		holdTicks := int(traffic.GetHoldTime(ctx) / callMonitorInterval)
		route.startCall(&call{ctx: ctx, message: message, callback: callback, ageTicks: -holdTicks})
	}
}

func (r *router) handleShardRequest(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	id, span := shard.ID(message.Tag>>32), tracing.StartRemoteSpan("leader.request", message.Trace)
	if span != nil {
		span.SetAttribute("korvel.shard", id.String())
		reply = tracing.EndBeforeCallback(span, reply)
	}
	request := r.buildRequest(from, shard.Method(message.Tag), message, reply)
	if request.Deadline.HasPassed() {
		request.Reply(nil, shard.ErrDeadlinePassed)
	} else if !r.node.host.HandleRequest(id, request, span) {
		reply(nil, encodeError(errNotDelivered))
	}
}

func (r *router) buildRequest(from shard.NodeID, method shard.Method, message peer.Message, reply peer.ReplyFunc) shard.Request {
	request := shard.Request{
		Context: r.node.ctx, From: from, Sender: message.Sender, Method: method, Payload: message.Payload, Reply: reply,
		Class: message.Lane.GetClass(), Deadline: message.Deadline,
	}
	if from != r.NodeID() {
		request.Reply = func(payload []byte, err error) { reply(payload, encodeError(err)) }
	}
	return request
}

// leaderReply is the reply to methodFindLeader, whose tag is the shard.
type leaderReply struct {
	Leader shard.NodeID
	// Term is non-zero only if the responder is the established leader.
	Term uint64
}

func (r *router) handleFindLeader(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	leader, term := r.node.host.GetLeader(shard.ID(message.Tag))
	reply(binary.Append(nil, binary.LittleEndian, leaderReply{leader, term}))
}

func (r *router) monitorCalls() {
	answeringNodes := map[shard.NodeID]bool{}
	for isActive := true; isActive; clear(answeringNodes) {
		isActive = shard.SleepContext(r.node.ctx, callMonitorInterval)
		for _, route := range r.routes {
			if leader := route.countTick(); leader != 0 {
				answeringNodes[leader] = true
			}
		}
		for _, route := range r.routes {
			if needsProbe := route.checkCalls(answeringNodes); needsProbe {
				route.probeTargets()
			}
		}
	}
}

func (r *router) RegisterNodeHandler(method shard.Method, handler func(shard.Request)) {
	if method < shard.FirstNodeMethod {
		panic(fmt.Sprintf("node method %d is reserved", method))
	}
	r.node.transport.RegisterHandler(peer.Method(method), func(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		handler(r.buildRequest(from, method, message, reply))
	})
}

func (r *router) CallNode(ctx context.Context, node shard.NodeID, method shard.Method, payload []byte) ([]byte, error) {
	lane := peer.SelectCallLane(traffic.GetClass(ctx))
	reply, err := rafthost.CallPeer(ctx, r.node.transport, node, lane, peer.Message{Method: peer.Method(method), Payload: payload})
	return reply, decodeError(err)
}

func (r *router) SendToNode(node shard.NodeID, class traffic.Class, method shard.Method, payload []byte) error {
	message := peer.Message{Method: peer.Method(method), Payload: payload}
	return decodeError(r.node.transport.Send(node, peer.SelectMessageLane(class), message))
}
