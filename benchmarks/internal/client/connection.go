// Package client drives Korvel's public API with much less CPU than the SDK.
package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"korvel.example/korvel/internal/operator/profile"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	// CallService uses the request IDs above firstCallID.
	firstCallID   = 1 << 40
	windowBytes   = 4 << 20
	minRetryDelay = 10 * time.Millisecond
)

// Config configures OpenConnections.
type Config struct {
	Profile profile.Profile
	// HandleResponse receives the responses to SendRequests.
	HandleResponse func(*korvelv1.Response)
	// Fail receives the error that ends a connection.
	Fail func(error)
}

// Connection is one gRPC stream over TLS. It is safe for concurrent use.
type Connection struct {
	issuerURL string
	stream    korvelgrpc.Delivery_ExchangeClient
	hello     *korvelv1.Hello
	sendMutex sync.Mutex
	callCount atomic.Uint64
	calls     sync.Map // request ID to response channel
	devices   sync.Map // session ID to device
}

// LoadProfile loads the profile of a running cluster that has a development issuer.
func LoadProfile(path string) (profile.Profile, error) {
	loaded, err := profile.Load(path)
	if err == nil && (!loaded.IsDevelopment || len(loaded.Addresses) == 0) {
		err = fmt.Errorf("profile %s needs addresses and a development issuer", path)
	}
	return loaded, err
}

// OpenConnections opens count connections, which close when ctx ends.
func OpenConnections(ctx context.Context, config Config, count int) (connections []*Connection, err error) {
	// The random order spreads the connections of several processes over all nodes.
	nodeOrder := rand.Perm(len(config.Profile.Addresses))
	connections = make([]*Connection, count)
	for index := 0; index < count && err == nil; index++ {
		connections[index], err = openConnection(ctx, config, config.Profile.Addresses[nodeOrder[index%len(nodeOrder)]])
	}
	return connections, err
}

func openConnection(ctx context.Context, config Config, address string) (*Connection, error) {
	tlsConfig, err := config.Profile.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	client, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(korvelgrpc.Codec{}), grpc.MaxCallRecvMsgSize(korvelv1.MaxFrameBytes)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	c := &Connection{issuerURL: config.Profile.IssuerURL}
	if c.stream, err = korvelgrpc.NewDeliveryClient(client).Exchange(ctx); err != nil {
		return nil, err
	}
	frame, err := c.stream.Recv()
	if c.hello = frame.GetHello(); err == nil {
		go func() { config.Fail(c.receiveResponses(config.HandleResponse)) }()
	}
	return c, err
}

func (c *Connection) receiveResponses(handleResponse func(*korvelv1.Response)) error {
	for {
		frame, err := c.stream.Recv()
		if err != nil {
			return err
		}
		for _, response := range frame.Responses {
			if response.Id < firstCallID {
				handleResponse(response)
			} else if call, found := c.calls.LoadAndDelete(response.Id); found {
				call.(chan *korvelv1.Response) <- response
			}
		}
	}
}

// GetRetryDelay returns the time after which the same request may be sent again, or 0 if refusal is final.
func GetRetryDelay(refusal *korvelv1.Error) time.Duration {
	if refusal.GetCode().IsRetryable() {
		return max(time.Duration(refusal.RetryAfterMs)*time.Millisecond, minRetryDelay)
	}
	return 0
}

// SendRequests sends one frame. Each request's ID must be below 2^40.
func (c *Connection) SendRequests(requests ...*korvelv1.Request) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	return c.stream.Send(&korvelv1.ClientFrame{Requests: requests})
}

// CallService sends request until it succeeds or is finally refused.
func (c *Connection) CallService(ctx context.Context, sessionID uint32, request *korvelv1.Request) (*korvelv1.Response, error) {
	request.Id, request.SessionId = firstCallID+c.callCount.Add(1), sessionID
	for responses := make(chan *korvelv1.Response, 1); ; {
		c.calls.Store(request.Id, responses)
		if err := c.SendRequests(request); err != nil {
			return nil, err
		}
		select {
		case response := <-responses:
			refusal := response.GetError()
			if refusal == nil {
				return response, nil
			}
			if GetRetryDelay(refusal) == 0 {
				return nil, fmt.Errorf("%T: %w", request.Body, refusal)
			}
			time.Sleep(GetRetryDelay(refusal))
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
