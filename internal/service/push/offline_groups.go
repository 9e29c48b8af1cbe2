package push

import (
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

// SelectOfflineGroups returns those of groupIDs in which no gateway serves a device of a member. A stream's topics can
// collide and outlast a session, so it asks the following gateways of each group in turn.
func (p *Publisher) SelectOfflineGroups(ctx context.Context, id shard.ID, groupIDs [][]byte) (offlineIDs [][]byte) {
	s, unaskedNodes := p.lockService(id), make(map[string][]shard.NodeID, len(groupIDs))
	for _, groupID := range groupIDs {
		unaskedNodes[string(groupID)] = s.listFollowingNodes(groupID)
	}
	s.mutex.Unlock()
	for len(groupIDs) > 0 {
		requests := map[shard.NodeID][][]byte{}
		for _, groupID := range groupIDs {
			if nodes := unaskedNodes[string(groupID)]; len(nodes) == 0 {
				offlineIDs = append(offlineIDs, groupID)
			} else {
				requests[nodes[0]], unaskedNodes[string(groupID)] = append(requests[nodes[0]], groupID), nodes[1:]
			}
		}
		groupIDs = selectUnservedGroups(ctx, s.router, requests)
	}
	return offlineIDs
}

// selectUnservedGroups omits the groups of a gateway that does not answer.
func selectUnservedGroups(ctx context.Context, router shard.Router, requests map[shard.NodeID][][]byte) (groupIDs [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	replies := make(chan [][]byte)
	for node, requestedIDs := range requests {
		go func() {
			var reply servicepb.GroupIDs
			request := wirefield.EncodeMessage(&servicepb.GroupIDs{GroupIds: requestedIDs})
			encoded, err := router.CallNode(ctx, node, servicepb.NodeMethodSelectOfflineGroups, request)
			if err != nil || reply.UnmarshalVT(encoded) != nil {
				reply.GroupIds = nil
			}
			replies <- reply.GroupIds
		}()
	}
	for range requests {
		groupIDs = append(groupIDs, <-replies...)
	}
	return groupIDs
}
