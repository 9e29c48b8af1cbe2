package node

import (
	"bytes"
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// nodeMethodGetIssuerList is answered with the node's signed issuer list.
	nodeMethodGetIssuerList shard.Method = 500

	issuerListPollInterval = 10 * time.Second
	// firstIssuerListPollInterval grows to issuerListPollInterval, so that a node with an old file catches up as it joins.
	firstIssuerListPollInterval = 20 * time.Millisecond
	issuerListPollTimeout       = 2 * time.Second
)

// startIssuerListExchange makes the node adopt a newer issuer list from the data nodes. The root key has signed it, so
// no node is trusted for it.
func (n *node) startIssuerListExchange(ctx context.Context) {
	n.member.Router().RegisterNodeHandler(nodeMethodGetIssuerList, func(request shard.Request) {
		request.Reply(n.secrets.Load().keys.SignedList, nil)
	})
	go func() {
		// The polls start at the next ID, so that the nodes of a large cluster do not all dial the same one.
		source, interval := n.config.NodeID, firstIssuerListPollInterval
		for shard.SleepContext(ctx, interval) {
			if ids := n.member.ListDataNodes(); len(ids) > 0 {
				index, _ := slices.BinarySearch(ids, source+1)
				source, interval = ids[index%len(ids)], min(4*interval, issuerListPollInterval)
				n.pollIssuerList(ctx, source)
			}
		}
	}()
}

func (n *node) pollIssuerList(ctx context.Context, source shard.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, issuerListPollTimeout)
	defer cancel()
	signedList, err := n.member.Router().CallNode(ctx, source, nodeMethodGetIssuerList, nil)
	if err != nil || bytes.Equal(signedList, n.secrets.Load().keys.SignedList) {
		return
	}
	isNewer, err := n.secrets.adoptList(signedList)
	if err != nil {
		n.logger.Error("a node has an invalid issuer list", "node", source, "error", err)
	} else if isNewer {
		n.logger.Warn("adopted a newer issuer list; install the node's current files", "node", source)
		n.gateway.ExpireConnections()
	}
}
