package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	administratorCallTimeout = 5 * time.Second
	// The administrator polls at a tenth of the time since the report, within these limits.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// administrator is a help desk client that moves to the next node after a failure.
type administrator struct {
	worker    *worker
	nodeIndex int
	// address, if set, replaces the addresses of the profile.
	address    string
	connection *grpc.ClientConn
	token      string
	// timeout, if set, replaces administratorCallTimeout.
	timeout time.Duration
}

type administratorCall[T any] func(context.Context, korvelgrpc.AdminClient) (*T, error)

func (a *administrator) close() {
	if a.connection != nil {
		a.connection.Close()
		a.connection = nil
	}
}

func attemptAsAdministrator[T any](ctx context.Context, a *administrator, call administratorCall[T]) (_ *T, err error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.timeout, administratorCallTimeout))
	defer cancel()
	if w := a.worker; a.connection == nil {
		if a.token, err = w.buildSignIn("", signin.DevelopmentAdministrator)(ctx, korvelv1.DirectNoncePrefix+rand.Text()); err != nil {
			return nil, err
		}
		address := cmp.Or(a.address, w.profile.Addresses[a.nodeIndex%len(w.profile.Addresses)])
		a.connection, err = grpc.NewClient("passthrough:///"+address, grpc.WithContextDialer(w.dialNode),
			grpc.WithTransportCredentials(credentials.NewTLS(w.tlsConfig)),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		if err != nil {
			return nil, err
		}
	}
	return call(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+a.token), korvelgrpc.NewAdminClient(a.connection))
}

func callAsAdministrator[T any](ctx context.Context, a *administrator, call administratorCall[T]) (*T, error) {
	for {
		result, err := attemptAsAdministrator(ctx, a, call)
		switch status.Code(err) {
		case codes.OK, codes.NotFound, codes.InvalidArgument, codes.PermissionDenied, codes.Unimplemented:
			return result, err
		}
		a.close()
		if a.nodeIndex++; !sleepFor(ctx, 10*minPollInterval) {
			return nil, err
		}
	}
}

func (w *worker) fetchHealth(ctx context.Context) (*korvelv1.ClusterHealth, error) {
	a := &administrator{worker: w}
	defer a.close()
	return callAsAdministrator(ctx, a, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.ClusterHealth, error) {
		return client.GetClusterHealth(ctx, &korvelv1.GetClusterHealthRequest{})
	})
}

func computePollInterval(reported time.Time) time.Duration {
	return min(max(time.Since(reported)/10, minPollInterval), maxPollInterval)
}

func (r *revocation) newAdministrator() *administrator {
	return &administrator{worker: r.worker, nodeIndex: r.User}
}

func (t *theft) fetchStatus(ctx context.Context, a *administrator, listPending bool) (*korvelv1.RevocationStatus, error) {
	return callAsAdministrator(ctx, a, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.RevocationStatus, error) {
		return client.GetRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: t.getUserName(), DeviceKey: t.device.id[:], ListPending: listPending})
	})
}

// recordRevocation returns the first status. It revokes the device, unless the incident's job does.
func (t *theft) recordRevocation(ctx context.Context, a *administrator) (*korvelv1.RevocationStatus, error) {
	for start := time.Now(); t.isInIncident(); sleepFor(ctx, computePollInterval(start)) {
		if result, err := t.fetchStatus(ctx, a, false); status.Code(err) != codes.NotFound {
			return result, err
		}
	}
	return callAsAdministrator(ctx, a, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.RevocationStatus, error) {
		return client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: t.getUserName(), DeviceKey: t.device.id[:]})
	})
}

// reportAsAdministrator revokes the stolen device, and polls the status until ctx ends.
func (t *theft) reportAsAdministrator(ctx context.Context) error {
	a, start := t.newAdministrator(), time.Now()
	defer a.close()
	result, err := t.recordRevocation(ctx, a)
	for err == nil {
		t.handleStatus(history.GetTime(), result)
		sleepFor(ctx, computePollInterval(start))
		result, err = t.fetchStatus(ctx, a, false)
	}
	if ctx.Err() != nil && isClosed(t.acknowledged) {
		return nil
	}
	return fmt.Errorf("no acknowledged status: %w", err)
}
