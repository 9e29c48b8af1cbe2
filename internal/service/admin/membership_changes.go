package admin

import (
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/protocol/undo"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// ListMembershipChanges implements korvelgrpc.AdminServer.
func (s *Server) ListMembershipChanges(
	ctx context.Context, request *korvelv1.ListMembershipChangesRequest,
) (*korvelv1.ListMembershipChangesResponse, error) {
	body := &korvelv1.Request_ListMembershipChanges{ListMembershipChanges: request}
	response, err := s.callAccount(ctx, request.User, &korvelv1.Request{Body: body})
	return response.GetMembershipChanges(), err
}

// UndoMembershipChanges implements korvelgrpc.AdminServer.
func (s *Server) UndoMembershipChanges(
	ctx context.Context, request *korvelv1.UndoMembershipChangesRequest,
) (*korvelv1.UndoMembershipChangesResponse, error) {
	body := &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: request}
	response, err := s.callSelectedAccount(ctx, buildTarget(request), &korvelv1.Request{Body: body})
	return response.GetUndo(), err
}

// GetReview implements korvelgrpc.AdminServer.
func (s *Server) GetReview(ctx context.Context, request *korvelv1.GetReviewRequest) (*korvelv1.Review, error) {
	response, err := s.callAccount(ctx, request.User, &korvelv1.Request{Body: &korvelv1.Request_GetReview{GetReview: request}})
	return response.GetReview(), err
}

// DecideReview implements korvelgrpc.AdminServer.
func (s *Server) DecideReview(ctx context.Context, request *korvelv1.DecideReviewRequest) (*korvelv1.UndoMembershipChangesResponse, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	body := &korvelv1.Request_DecideReview{DecideReview: request}
	response, err := s.callSelectedAccount(ctx, buildTarget(request), &korvelv1.Request{Body: body})
	return response.GetUndo(), err
}

// ListSentMessages implements korvelgrpc.AdminServer.
func (s *Server) ListSentMessages(
	ctx context.Context, request *korvelv1.ListSentMessagesRequest,
) (*korvelv1.ListSentMessagesResponse, error) {
	body := &korvelv1.Request_ListSentMessages{ListSentMessages: request}
	response, err := s.callAccount(ctx, request.User, &korvelv1.Request{Body: body})
	return response.GetSentMessages(), err
}

// NewUndoClient returns a client for the membership changes that a revoked device of user made from since on.
func NewUndoClient(client korvelgrpc.AdminClient, user string, deviceKey []byte, since time.Time) undo.Client {
	return undo.Client{
		User: user, DeviceKey: deviceKey, Since: since,
		CallList: func(
			ctx context.Context, request *korvelv1.ListMembershipChangesRequest,
		) (*korvelv1.ListMembershipChangesResponse, error) {
			return client.ListMembershipChanges(ctx, request)
		},
		CallListMessages: func(
			ctx context.Context, request *korvelv1.ListSentMessagesRequest,
		) (*korvelv1.ListSentMessagesResponse, error) {
			return client.ListSentMessages(ctx, request)
		},
		CallUndo: func(ctx context.Context, request *korvelv1.UndoMembershipChangesRequest) error {
			_, err := client.UndoMembershipChanges(ctx, request)
			return err
		},
	}
}

// NewReviewClient returns a client for the reviews of the revoked devices of user.
func NewReviewClient(client korvelgrpc.AdminClient, user string) undo.ReviewClient {
	return undo.ReviewClient{
		CallGet: func(ctx context.Context, request *korvelv1.GetReviewRequest) (*korvelv1.Review, error) {
			request.User = user
			return client.GetReview(ctx, request)
		},
		CallDecide: func(ctx context.Context, request *korvelv1.DecideReviewRequest) error {
			request.User = user
			_, err := client.DecideReview(ctx, request)
			return err
		},
	}
}
