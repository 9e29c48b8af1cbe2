package signin

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zitadel/oidc/v3/example/server/exampleop"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/op"
)

// zitadelProvider is the OpenID Provider of github.com/zitadel/oidc with a replaceable RSA key.
type zitadelProvider struct {
	*storage.Storage
	server *httptest.Server
	// keySource is another storage, of which only the generated key is used.
	keySource        atomic.Pointer[storage.Storage]
	usesSecondFactor atomic.Bool
}

func startZitadelProvider(t *testing.T) *zitadelProvider {
	p := &zitadelProvider{server: httptest.NewUnstartedServer(nil)}
	issuerURL := "http://" + p.server.Listener.Addr().String()
	clients := map[string]*storage.Client{}
	for _, id := range []string{"korvel", "other"} {
		clients[id] = storage.NativeClient(id, "http://127.0.0.1/callback")
	}
	p.Storage = storage.NewStorageWithClients(storage.NewUserStore(issuerURL), clients)
	p.rotateKey()
	p.server.Config.Handler = exampleop.SetupServer(issuerURL, p, slog.New(slog.DiscardHandler), false)
	p.server.Start()
	t.Cleanup(p.server.Close)
	return p
}

func (p *zitadelProvider) rotateKey() {
	p.keySource.Store(storage.NewStorage(storage.NewUserStore("http://localhost")))
}

func (p *zitadelProvider) SigningKey(ctx context.Context) (op.SigningKey, error) {
	return p.keySource.Load().SigningKey(ctx)
}

func (p *zitadelProvider) KeySet(ctx context.Context) ([]op.Key, error) {
	return p.keySource.Load().KeySet(ctx)
}

// fetchToken runs the browser flow and submits the provider's password form.
func (p *zitadelProvider) fetchToken(t *testing.T, clientID string, levels ...string) string {
	t.Helper()
	flow := BrowserFlow{IssuerURL: p.server.URL, ClientID: clientID, RequiredACR: levels, OpenURL: func(authorizationURL string) error {
		if parsed, _ := url.Parse(authorizationURL); parsed.Query().Get("max_age") != "0" {
			return errors.New("authorization request lacks max_age=0")
		}
		form, err := http.Get(authorizationURL)
		if err != nil {
			return err
		}
		defer form.Body.Close()
		formURL := form.Request.URL
		return submitForm(formURL.String(), url.Values{
			"id": {formURL.Query().Get("authRequestID")}, "username": {"test-user2"}, "password": {"verysecure"},
		})
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	token, err := flow.FetchToken(ctx, "nonce")
	requireError(t, err, nil)
	return token
}

func submitForm(formURL string, values url.Values) error {
	response, err := http.PostForm(formURL, values)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestIndependentProviderWithKeyRotation(t *testing.T) {
	p := startZitadelProvider(t)
	verifier := newTestVerifier(t, Config{IssuerURL: p.server.URL, ClientID: "korvel"})
	requireResult := func(token string, expected error) {
		t.Helper()
		identity, err := verifier.VerifyToken(t.Context(), token)
		requireError(t, err, expected)
		if err == nil && (identity.User != "id2" || identity.Nonce != "nonce") {
			t.Fatalf("identity is %+v, expected user id2 and the requested nonce", identity)
		}
	}
	first := p.fetchToken(t, "korvel")
	requireResult(first, nil)
	requireResult(p.fetchToken(t, "other"), ErrInvalidToken)

	p.rotateKey()
	second := p.fetchToken(t, "korvel")
	requireResult(second, nil)
	requireResult(first, ErrInvalidToken)

	// A withdrawn key is dropped even if no token of its successor arrives.
	p.rotateKey()
	verifier.provider.Load().expiry = time.Now()
	requireResult(second, ErrInvalidToken)

	// During an outage, the known key still verifies and an unknown one gives a retryable error.
	third := p.fetchToken(t, "korvel")
	p.rotateKey()
	fourth := p.fetchToken(t, "korvel")
	p.server.Close()
	verifier.provider.Load().expiry = time.Now()
	requireResult(third, nil)
	requireResult(fourth, ErrProviderUnavailable)
	verifier.provider.Store(nil)
	requireResult(third, ErrProviderUnavailable)
}
