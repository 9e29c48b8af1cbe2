package push

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	presenceTimeout = time.Second
	// reopenTimeout is the time in which the gateways open their streams at a new leader.
	reopenTimeout = 4 * ReadTimeout
)

func (s *service) listFollowingNodes(key []byte) (nodes []shard.NodeID) {
	topic := ComputeTopic(key)
	for _, candidate := range s.streams {
		if candidate.topics.hasTopic(topic) && !slices.Contains(nodes, candidate.node) {
			nodes = append(nodes, candidate.node)
		}
	}
	return nodes
}

// IsOnline reports whether some gateway probably has an active session of user.
func (p *Publisher) IsOnline(id shard.ID, user string) bool {
	s := p.lockService(id)
	defer s.mutex.Unlock()
	return len(s.listFollowingNodes([]byte(user))) > 0
}

// GetPresence returns the keys of the active devices of user that have a session. Unless isKnown is
// set, there may be others. This node must lead the account shard id.
func (p *Publisher) GetPresence(ctx context.Context, id shard.ID, user string) (deviceKeys [][]byte, isKnown bool) {
	keysOfUser, isKnown := p.queryGateways(traffic.WithClass(ctx, traffic.Revocation), id, servicepb.NodeMethodListConnectedDevices, []string{user})
	return keysOfUser[user], isKnown
}

// ListConnectedDevices is GetPresence for several users. It omits the devices of a gateway that does
// not answer.
func (p *Publisher) ListConnectedDevices(ctx context.Context, id shard.ID, users []string) map[string][][]byte {
	keysOfUser, _ := p.queryGateways(ctx, id, servicepb.NodeMethodListConnectedDevices, users)
	return keysOfUser
}

// ConfirmPushes is ListConnectedDevices for users with new messages. A gateway calls servicepb.MethodReportMessages
// if a listed device's session ends before the device has confirmed its pushes. If the gateway's stream ends, this node does.
func (p *Publisher) ConfirmPushes(ctx context.Context, id shard.ID, users []string) map[string][][]byte {
	keysOfUser, _ := p.queryGateways(ctx, id, servicepb.NodeMethodConfirmPushes, users)
	return keysOfUser
}

func (p *Publisher) queryGateways(
	ctx context.Context, id shard.ID, method shard.Method, users []string,
) (_ map[string][][]byte, isComplete bool) {
	s, usersOfNode := p.lockService(id), map[shard.NodeID][]string{}
	for _, user := range users {
		for _, node := range s.listFollowingNodes([]byte(user)) {
			usersOfNode[node] = append(usersOfNode[node], user)
		}
	}
	if method == servicepb.NodeMethodConfirmPushes {
		for _, candidate := range s.streams {
			candidate.recipients.addUsers(usersOfNode[candidate.node])
		}
	}
	isComplete = !s.leaderTime.IsZero() && time.Since(s.leaderTime) >= reopenTimeout
	s.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	keysOfUser := map[string][][]byte{}
	for node, nodeUsers := range usersOfNode {
		calls.Go(func() {
			var devices servicepb.ConnectedDevices
			request := wirefield.EncodeMessage(&servicepb.UserList{Users: nodeUsers})
			reply, err := s.router.CallNode(ctx, node, method, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || devices.UnmarshalVT(reply) != nil || len(devices.DeviceKeys) != len(nodeUsers) {
				isComplete = false
				return
			}
			for index, user := range nodeUsers {
				keysOfUser[user] = slices.AppendSeq(keysOfUser[user], slices.Chunk(devices.DeviceKeys[index], ed25519.PublicKeySize))
			}
		})
	}
	calls.Wait()
	return keysOfUser, isComplete
}
