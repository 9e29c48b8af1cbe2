package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const windowBytes = 1 << 20

// NewGRPCServer returns a server with the Delivery service of g.
func NewGRPCServer(g *Gateway, tlsConfig *tls.Config) *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(tlsConfig)),
		grpc.ForceServerCodecV2(korvelv1.Codec{}),
		grpc.MaxRecvMsgSize(korvelv1.MaxFrameBytes),
		grpc.MaxConcurrentStreams(64),
		grpc.MaxHeaderListSize(64<<10),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(0), // crypto/tls already buffers
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: time.Minute, Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 10 * time.Second}),
	)
	korvelv1.RegisterDeliveryServer(server, deliveryServer{gateway: g})
	return server
}

type deliveryServer struct {
	korvelv1.UnimplementedDeliveryServer
	gateway *Gateway
}

func (s deliveryServer) Exchange(stream korvelv1.Delivery_ExchangeServer) error {
	err := s.gateway.ServeStream(grpcStream{stream})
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

type grpcStream struct{ stream grpc.ServerStream }

func (s grpcStream) ReadFrame() ([]byte, error) {
	var frame encodedFrame
	err := s.stream.RecvMsg(&frame)
	return frame, err
}

func (s grpcStream) WriteFrame(frame []byte) error { return s.stream.SendMsg((*encodedFrame)(&frame)) }

// encodedFrame passes through korvelv1.Codec unchanged.
type encodedFrame []byte

func (f *encodedFrame) MarshalVT() ([]byte, error) { return *f, nil }

func (f *encodedFrame) UnmarshalVT(data []byte) error {
	*f = append((*f)[:0], data...)
	return nil
}
