package main

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/platform/proxydial"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// adminConnectTimeout is how long a call waits for the connection to a better node although another is connected.
	adminConnectTimeout      = 2 * time.Second
	adminConnectPollInterval = 5 * time.Millisecond
)

// adminNodePool is a grpc.ClientConnInterface that spreads calls over the nodes that have failed least. A node that
// is cut off from its peers still accepts connections, so only the result of a call shows its health.
type adminNodePool struct {
	options []grpc.DialOption

	mutex sync.Mutex
	nodes []*adminNode
}

type adminNode struct {
	address    string
	connection *grpc.ClientConn
	// failureCount is the number of connections on which a call was unavailable or timed out.
	failureCount int
	callCount    int
}

// maxAdminReplyBytes allows an error for each row of the longest list.
const maxAdminReplyBytes = 256 << 20

// dialAdmin does not wait for a connection.
func dialAdmin(cluster profile.Profile) (*adminNodePool, error) {
	tlsConfig, err := cluster.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = []string{korvelv1.UrgentProtocol} // A revocation must pass the devices that reconnect.
	p := &adminNodePool{options: []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAdminReplyBytes)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return proxydial.DialByEnvironment(ctx, "tcp", address)
		}),
	}}
	for _, address := range cluster.Addresses {
		connection, err := p.createConnection(address)
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
		p.nodes = append(p.nodes, &adminNode{address: address, connection: connection})
	}
	return p, nil
}

func (p *adminNodePool) createConnection(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, p.options...)
}

func (p *adminNodePool) Close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range p.nodes {
		err = errors.Join(err, node.connection.Close())
	}
	return err
}

// NewStream implements grpc.ClientConnInterface.
func (p *adminNodePool) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	_, connection := p.waitForNode(ctx, nil)
	return connection.NewStream(ctx, description, method, options...)
}

// Invoke implements grpc.ClientConnInterface. Each attempt prefers a node that the call has not tried.
func (p *adminNodePool) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	attemptCounts := map[*adminNode]int{}
	maxAttempts := min(max(len(p.nodes), minAdminCallAttempts), maxAdminCallAttempts)
	return retryAdminCall(ctx, request, maxAttempts, func(attemptContext context.Context) error {
		node, connection := p.waitForNode(attemptContext, attemptCounts)
		attemptCounts[node]++
		err := connection.Invoke(attemptContext, method, request, reply, options...)
		if adminExitCodes[status.Code(err)] == adminExitUnavailable {
			p.recordFailure(node, connection)
		}
		return err
	})
}

// recordFailure replaces the connection, because a load balancer may give the next one to another node.
func (p *adminNodePool) recordFailure(node *adminNode, failed *grpc.ClientConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node.connection != failed {
		return
	}
	node.failureCount++
	replacement, err := p.createConnection(node.address)
	if err == nil {
		node.connection = replacement
		time.AfterFunc(adminCallTimeout, func() { _ = failed.Close() }) // Other calls may still succeed on it.
	}
}

func (p *adminNodePool) waitForNode(ctx context.Context, attemptCounts map[*adminNode]int) (*adminNode, *grpc.ClientConn) {
	for startTime := time.Now(); ; time.Sleep(adminConnectPollInterval) {
		node, connection, isConnecting := p.selectNode(attemptCounts, time.Since(startTime) >= adminConnectTimeout)
		if !isConnecting || ctx.Err() != nil {
			return node, connection
		}
	}
}

// selectNode returns a node whose dial has failed only if all have, so that the call reports that error.
func (p *adminNodePool) selectNode(
	attemptCounts map[*adminNode]int, prefersConnected bool,
) (_ *adminNode, _ *grpc.ClientConn, isConnecting bool) {
	const connected, connecting, failed = 0, 1, 2
	p.mutex.Lock()
	defer p.mutex.Unlock()
	states := map[*adminNode]int{}
	for _, node := range p.nodes {
		switch node.connection.GetState() {
		case connectivity.Ready:
			states[node] = connected
		case connectivity.Idle, connectivity.Connecting:
			node.connection.Connect()
			states[node] = connecting
		default:
			states[node] = failed
		}
	}
	best := slices.MinFunc(p.nodes, func(a, b *adminNode) int {
		stateOrder := states[a] - states[b]
		if stateOrder != 0 && (prefersConnected || states[a] == failed || states[b] == failed) {
			return stateOrder
		}
		return cmp.Or(attemptCounts[a]-attemptCounts[b], a.failureCount-b.failureCount, stateOrder, a.callCount-b.callCount)
	})
	if states[best] == connected {
		best.callCount++
	}
	return best, best.connection, states[best] == connecting
}
