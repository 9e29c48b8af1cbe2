// Package admin serves the help desk: the Admin gRPC service and the web console on top of it.
package admin

import (
	"context"
	"errors"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// Config holds what a Server needs from its node.
type Config struct {
	Router shard.Router
	Authenticator
	GetClusterStatus func(context.Context) cluster.Status
	Metrics          prometheus.Gatherers
}

const (
	maxRequestBytes = 2 << 10
	// maxConcurrentLists bounds the calls that hold a page of every shard.
	maxConcurrentLists = 4
)

// Server implements korvelgrpc.AdminServer. It holds no session, so any node can serve any call.
type Server struct {
	korvelgrpc.UnimplementedAdminServer
	config    Config
	listSlots *semaphore.Weighted
	// healthSlots is separate, because lists hold their slots for seconds while a shard is unavailable.
	healthSlots   *semaphore.Weighted
	deactivations accountservice.DeactivationChecker
}

// NewServer returns a Server.
func NewServer(config Config) *Server {
	s := &Server{config: config, listSlots: semaphore.NewWeighted(maxConcurrentLists), healthSlots: semaphore.NewWeighted(maxConcurrentLists)}
	s.deactivations.Router = config.Router
	if config.Metrics != nil {
		s.serveMetrics()
	}
	return s
}

// AttachToken returns a context whose Admin calls carry an administrator's ID token.
func AttachToken(ctx context.Context, idToken string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+idToken)
}

type sizedRequest = interface{ SizeVT() int }

// admitCall returns the administrator whose token the call carries, or a gRPC status
// error.
func (s *Server) admitCall(ctx context.Context, request sizedRequest) (*signin.Identity, error) {
	if size := request.SizeVT(); size > maxRequestBytes && !korvelgrpc.HasList(request) {
		return nil, status.Errorf(codes.InvalidArgument, "request has %d bytes, the limit is %d", size, maxRequestBytes)
	}
	proof := readProof(ctx)
	if proof.IdToken == "" {
		return nil, status.Error(codes.Unauthenticated, "metadata authorization must hold one Bearer token")
	}
	identity, err := s.config.authenticate(ctx, proof, request)
	if err != nil {
		return nil, err
	}
	grantsAccess := isApproval(request)
	isDeactivated, isComplete := s.deactivations.CheckIdentity(ctx, identity, grantsAccess)
	if !isComplete && !grantsAccess && !isDiagnostic(request) {
		isDeactivated, isComplete = s.deactivations.WaitForAnyShard(ctx, identity)
	}
	switch {
	case isDeactivated:
		return nil, status.Errorf(codes.PermissionDenied, "the account of administrator %q is deactivated", identity.User)
	case grantsAccess && !isComplete:
		return nil, status.Error(codes.Unavailable, "an approval needs every account shard, and one is unavailable")
	case !isComplete && !isDiagnostic(request):
		return nil, status.Error(codes.Unavailable, "every account shard is unavailable")
	}
	return identity, nil
}

// readProof leaves a field empty unless the call's metadata has exactly one value for it.
func readProof(ctx context.Context) *servicepb.AdministratorProof {
	proof := &servicepb.AdministratorProof{}
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) == 1 && strings.HasPrefix(values[0], "Bearer ") {
		proof.IdToken = strings.TrimPrefix(values[0], "Bearer ")
	}
	if values := metadata.ValueFromIncomingContext(ctx, signedRequestMetadataKey); len(values) == 1 {
		proof.SignedRequest = []byte(values[0])
	}
	return proof
}

func isApproval(request sizedRequest) bool {
	switch request.(type) {
	case *korvelv1.ApproveAccountRecoveryRequest, *korvelv1.ApproveRecoveriesRequest:
		return true
	}
	return false
}

// isDiagnostic reports whether request concerns no user, and is needed most when no account shard is available.
func isDiagnostic(request sizedRequest) bool {
	switch request.(type) {
	case *korvelv1.GetClusterHealthRequest, *korvelv1.GetNodeMetricsRequest:
		return true
	}
	return false
}

func convertSignInError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, signin.ErrProviderUnavailable):
		return status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, signin.ErrNotAdministrator):
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return status.Error(codes.Unauthenticated, err.Error())
}

// convertServiceError returns the gRPC status error for a refusal or a failure of a shard.
func convertServiceError(err error) error {
	if err == nil {
		return nil
	}
	code, converted := codes.Internal, servicepb.ConvertError(err)
	switch {
	case converted.Code.IsRetryable():
		code = codes.Unavailable
	case converted.Code == korvelv1.Error_PERMISSION_DENIED: // The shard's check of the token is later than this node's.
		code = codes.Unauthenticated
	case converted.Code == korvelv1.Error_NOT_FOUND:
		code = codes.NotFound
	case converted.Code == korvelv1.Error_INVALID_ARGUMENT || converted.Code == korvelv1.Error_TOO_LARGE,
		converted.Code == korvelv1.Error_ACCOUNT_DEACTIVATED,
		converted.Code == korvelv1.Error_PERMISSION_DENIED: // With codes.PermissionDenied, clients ask for another sign-in.
		code = codes.InvalidArgument
	}
	return status.Error(code, converted.Message)
}

// GetClusterHealth implements korvelgrpc.AdminServer.
func (s *Server) GetClusterHealth(ctx context.Context, request *korvelv1.GetClusterHealthRequest) (*korvelv1.ClusterHealth, error) {
	if _, err := s.admitCall(ctx, request); err != nil {
		return nil, err
	}
	if err := s.healthSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.healthSlots.Release(1)
	clusterStatus := s.config.GetClusterStatus(ctx)
	health := &korvelv1.ClusterHealth{Healthy: clusterStatus.Healthy}
	for _, node := range clusterStatus.Nodes {
		// A gateway has no replica, so no shard reports its failure.
		health.Healthy = health.Healthy && (node.Liveness == cluster.LivenessLive || node.Draining)
		health.Nodes = append(health.Nodes, &korvelv1.ClusterHealth_Node{
			Id: uint32(node.ID), Address: node.Address, Zone: node.Zone, Draining: node.Draining,
			GatewayOnly: node.GatewayOnly, Liveness: string(node.Liveness),
			ReplicaCount: uint32(node.ReplicaCount), LeaderCount: uint32(node.LeaderCount), Version: node.Version,
		})
	}
	for _, shardStatus := range clusterStatus.Shards {
		converted := &korvelv1.ClusterHealth_Shard{
			Id: shardStatus.Name, Leader: uint32(shardStatus.Leader), WaitReason: shardStatus.WaitReason,
		}
		for _, replica := range shardStatus.Replicas {
			converted.Replicas = append(converted.Replicas, uint32(replica))
		}
		health.Shards = append(health.Shards, converted)
	}
	return health, nil
}
