package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	windowBytes         = 1 << 20
	maxStreamsPerSocket = 16
)

// newGRPCServer returns a server for sockets, which are encrypted already.
func newGRPCServer(g *Gateway) *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(korvelgrpc.Codec{}),
		grpc.InTapHandle(countCall),
		grpc.MaxRecvMsgSize(korvelv1.MaxFrameBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerSocket),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(0), // crypto/tls already buffers
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 10 * time.Second}),
	)
	korvelgrpc.RegisterDeliveryServer(server, deliveryServer{gateway: g})
	return server
}

func getSocket(ctx context.Context) *socket {
	client, _ := peer.FromContext(ctx)
	return client.LocalAddr.(socketAddress).socket
}

func countCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	socket := getSocket(ctx)
	socket.addCalls(1)
	context.AfterFunc(ctx, func() { socket.addCalls(-1) })
	return ctx, nil
}

type deliveryServer struct {
	korvelgrpc.UnimplementedDeliveryServer
	gateway *Gateway
}

func (s deliveryServer) Exchange(stream korvelgrpc.Delivery_ExchangeServer) error {
	adapter := &grpcStream{stream: stream, socket: getSocket(stream.Context()), causes: make(chan error, 1)}
	s.gateway.AcceptStream(adapter)
	err := <-adapter.causes
	switch _, isStatus := status.FromError(err); {
	case errors.Is(err, io.EOF):
		return nil
	case isStatus:
		return err
	case errors.Is(err, errMalformedFrame):
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return status.Error(codes.Unavailable, err.Error())
}

type grpcStream struct {
	stream       grpc.ServerStream
	socket       *socket
	causes       chan error
	chargedBytes int
}

func (s *grpcStream) Abort(cause error) { s.causes <- cause }

func (s *grpcStream) ReadFrame() ([]byte, error) {
	return s.socket.readFrame(&s.chargedBytes, func() (frame []byte, err error) {
		err = s.stream.RecvMsg((*encodedFrame)(&frame))
		return frame, err
	})
}

func (s *grpcStream) WriteFrame(frame []byte) error {
	return s.stream.SendMsg(new(encodedFrame(bytes.Clone(frame)))) // gRPC writes it later
}

// encodedFrame passes through korvelgrpc.Codec unchanged.
type encodedFrame []byte

func (f *encodedFrame) MarshalVT() ([]byte, error) { return *f, nil }

func (f *encodedFrame) UnmarshalVT(data []byte) error {
	*f = append((*f)[:0], data...)
	return nil
}
