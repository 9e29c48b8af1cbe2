package admin

import (
	"context"
	"testing"

	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// classRouter answers each call with an empty message, and fails the test unless it has the class of a revocation.
type classRouter struct {
	shard.Router
	t *testing.T
}

func (r classRouter) Layout() shard.Layout { return shard.Layout{AccountShardCount: 1} }

func (r classRouter) Call(ctx context.Context, _ shard.ID, method shard.Method, _ []byte) ([]byte, error) {
	if class := traffic.GetClass(ctx); class != traffic.Revocation {
		r.t.Errorf("method %d has class %v, expected %v", method, class, traffic.Revocation)
	}
	return nil, nil
}

func (r classRouter) CallAsync(
	ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func([]byte, error),
) {
	callback(r.Call(ctx, id, method, payload))
}

func TestAdministratorsRevocationWaitsForNoFullLink(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	issuer, err := signin.StartDevelopmentIssuer("127.0.0.1:0")
	requireSuccess(err)
	defer issuer.Close()
	providers, err := signin.NewProviders(signin.Config{
		IssuerURL: issuer.URL(), ClientID: signin.DevelopmentClientID, AllowDevelopmentIssuer: true,
		AdministratorClaim: "role", AdministratorValue: "help-desk",
	})
	requireSuccess(err)
	token, err := issuer.IssueTokenWithClaims("ada", korvelv1.DirectNoncePrefix, map[string]any{"role": []string{"help-desk"}})
	requireSuccess(err)
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+token))
	server := NewServer(Config{Router: classRouter{t: t}, Authenticator: Authenticator{SignIn: providers}})
	_, err = server.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: "kofi"})
	requireSuccess(err)
}
