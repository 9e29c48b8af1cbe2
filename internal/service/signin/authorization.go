package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

var errStateMismatch = errors.New("parameter state does not match the authorization request")

// Authorization is the client's state during one authorization-code flow with PKCE.
type Authorization struct {
	RedirectURL  string
	State        string
	CodeVerifier string
	Nonce        string
}

// NewAuthorization returns an Authorization with a random state and code verifier.
func NewAuthorization(redirectURL, nonce string) Authorization {
	return Authorization{RedirectURL: redirectURL, State: rand.Text(), CodeVerifier: oauth2.GenerateVerifier(), Nonce: nonce}
}

// getMetadata returns the provider's endpoints.
func (v *Verifier) getMetadata(ctx context.Context) (*providerMetadata, error) {
	if v.clientMetadata != nil {
		return v.clientMetadata, nil
	}
	provider, err := v.getProvider(ctx)
	if err != nil {
		return nil, err
	}
	return &provider.Metadata, nil
}

func (v *Verifier) buildOAuthConfig(ctx context.Context, redirectURL string) (*oauth2.Config, error) {
	metadata, err := v.getMetadata(ctx)
	if err != nil {
		return nil, err
	}
	scopes := []string{oidc.ScopeOpenID}
	for _, scope := range []string{"profile", "email", v.config.AdministratorClaim} {
		if slices.Contains(metadata.Scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	endpoint := oauth2.Endpoint{AuthURL: metadata.AuthorizationURL, TokenURL: metadata.TokenURL}
	return &oauth2.Config{ClientID: v.config.ClientID, Endpoint: endpoint, RedirectURL: redirectURL, Scopes: scopes}, nil
}

// BuildAuthorizationURL returns the URL to open in the browser. It demands re-authentication,
// because a stolen device holds the provider's session cookie.
func (v *Verifier) BuildAuthorizationURL(authorization Authorization) (string, error) {
	config, err := v.buildOAuthConfig(context.Background(), authorization.RedirectURL)
	if err != nil {
		return "", err
	}
	return config.AuthCodeURL(authorization.State, append(v.buildStepUpOptions(),
		oidc.Nonce(authorization.Nonce), oauth2.S256ChallengeOption(authorization.CodeVerifier),
		oauth2.SetAuthURLParam("max_age", "0"), oauth2.SetAuthURLParam("prompt", "login"))...), nil
}

// buildStepUpOptions requests Config.RequiredACR. Otherwise a provider stops at its lowest level.
func (v *Verifier) buildStepUpOptions() []oauth2.AuthCodeOption {
	if len(v.config.RequiredACR) == 0 {
		return nil
	} else if v.config.ACRClaim == standardACRClaim {
		return []oauth2.AuthCodeOption{oauth2.SetAuthURLParam("acr_values", strings.Join(v.config.RequiredACR, " "))}
	}
	type object = map[string]any
	request := object{"id_token": object{v.config.ACRClaim: object{"essential": true, "value": v.config.RequiredACR[0]}}}
	encoded, _ := json.Marshal(request) // It holds only strings and a bool.
	return []oauth2.AuthCodeOption{oauth2.SetAuthURLParam("claims", string(encoded))}
}

// RedeemCode exchanges the query of the provider's redirect for an ID token, which it does not verify.
func (v *Verifier) RedeemCode(ctx context.Context, authorization Authorization, query url.Values) (string, error) {
	if authorization.State == "" || query.Get("state") != authorization.State {
		return "", errStateMismatch
	}
	if query.Has("error") {
		return "", fmt.Errorf("provider refused the sign-in with error %q: %q", query.Get("error"), query.Get("error_description"))
	}
	config, err := v.buildOAuthConfig(ctx, authorization.RedirectURL)
	if err != nil {
		return "", err
	}
	if config.ClientSecret = v.config.ClientSecret; config.ClientSecret == "" {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	ctx = oidc.ClientContext(ctx, v.tokenClient)
	return extractIDToken(config.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(authorization.CodeVerifier)))
}

func extractIDToken(token *oauth2.Token, err error) (string, error) {
	if err != nil {
		return "", fmt.Errorf("request ID token: %w", err)
	}
	idToken, _ := token.Extra("id_token").(string)
	if idToken == "" {
		return "", errors.New("token response has no id_token")
	}
	return idToken, nil
}

// BrowserFlow signs in through the user's browser with a loopback redirect (RFC 8252).
type BrowserFlow struct {
	IssuerURL    string
	ClientID     string
	ClientSecret string
	// RequiredACR and ACRClaim are as in Config.
	RequiredACR []string
	ACRClaim    string
	// RedirectAddress is the listen address for the redirect to /callback. The default,
	// 127.0.0.1:0, needs a provider that accepts any loopback port.
	RedirectAddress string
	// OpenURL shows the authorization URL to the user.
	OpenURL func(url string) error
}

// FetchToken returns an ID token with the given nonce once the user has signed in.
func (f BrowserFlow) FetchToken(ctx context.Context, nonce string) (string, error) {
	verifier, err := NewVerifier(Config{
		IssuerURL: f.IssuerURL, ClientID: f.ClientID, ClientSecret: f.ClientSecret, RequiredACR: f.RequiredACR, ACRClaim: f.ACRClaim,
	})
	if err != nil {
		return "", err
	}
	metadata, err := verifier.downloadMetadata(ctx)
	if err != nil {
		return "", verifier.wrapDiscoveryError(err)
	}
	verifier.clientMetadata = &metadata
	listener, err := net.Listen("tcp", cmp.Or(f.RedirectAddress, "127.0.0.1:0"))
	if err != nil {
		return "", fmt.Errorf("listen for the sign-in redirect: %w", err)
	}
	authorization := NewAuthorization("http://"+listener.Addr().String()+"/callback", nonce)
	queries := make(chan url.Values, 1)
	server := &http.Server{Handler: newRedirectHandler(authorization.State, queries), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // Serve returns ErrServerClosed after Close.
	defer server.Close()

	authorizationURL, err := verifier.BuildAuthorizationURL(authorization)
	if err != nil {
		return "", err
	}
	if err := f.OpenURL(authorizationURL); err != nil {
		return "", err
	}
	select {
	case query := <-queries:
		return verifier.RedeemCode(ctx, authorization, query)
	case <-ctx.Done():
		return "", fmt.Errorf("wait for the sign-in redirect: %w", ctx.Err())
	}
}

// newRedirectHandler sends to queries the query of the first request that has expectedState.
func newRedirectHandler(expectedState string, queries chan<- url.Values) http.HandlerFunc {
	const page = "Return to the terminal. You can close this tab.\n"
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != expectedState {
			http.Error(w, errStateMismatch.Error(), http.StatusBadRequest)
			return
		}
		// The response must be complete before FetchToken closes the server.
		w.Header().Set("Content-Length", fmt.Sprint(len(page)))
		fmt.Fprint(w, page)
		_ = http.NewResponseController(w).Flush()
		select {
		case queries <- r.URL.Query():
		default:
		}
	}
}
