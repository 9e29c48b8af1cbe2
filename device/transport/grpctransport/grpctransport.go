// Package grpctransport connects a transport.Client over gRPC instead of WebSocket.
package grpctransport

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"korvel.example/korvel/device/transport"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const windowBytes = 4 << 20

// OpenStream is a value for transport.Config.OpenStream.
func OpenStream(ctx context.Context, raw net.Conn, address string, config *tls.Config) (transport.Stream, error) {
	channel, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDisableRetry(),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return raw, nil }))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = channel.Close() })
	return korvelgrpc.NewDeliveryClient(channel).Exchange(ctx,
		grpc.ForceCodecV2(korvelgrpc.Codec{}), grpc.MaxCallRecvMsgSize(korvelv1.MaxFrameBytes))
}
