package signin

import (
	"context"
	"net/url"
	"slices"
	"testing"

	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"
)

// CreateAuthRequest makes the provider use a second factor only on request, as Keycloak does.
func (p *zitadelProvider) CreateAuthRequest(ctx context.Context, request *oidc.AuthRequest, userID string) (op.AuthRequest, error) {
	p.usesSecondFactor.Store(slices.Contains(request.ACRValues, "mfa"))
	return p.Storage.CreateAuthRequest(ctx, request, userID)
}

type steppedUpRequest struct{ op.AuthRequest }

func (steppedUpRequest) GetACR() string { return "mfa" }

func (p *zitadelProvider) AuthRequestByCode(ctx context.Context, code string) (op.AuthRequest, error) {
	request, err := p.Storage.AuthRequestByCode(ctx, code)
	if p.usesSecondFactor.Load() {
		request = steppedUpRequest{request}
	}
	return request, err
}

func TestRequiredLevelIsRequested(t *testing.T) {
	p, levels := startZitadelProvider(t), []string{"passkey", "mfa"}
	verifier := newTestVerifier(t, Config{IssuerURL: p.server.URL, ClientID: "korvel", RequiredACR: levels})
	_, err := verifier.VerifyToken(t.Context(), p.fetchToken(t, "korvel"))
	requireError(t, err, ErrInvalidToken)
	_, err = verifier.VerifyToken(t.Context(), p.fetchToken(t, "korvel", levels...))
	requireError(t, err, nil)
}

func TestOtherLevelClaimIsRequestedByTheClaimsParameter(t *testing.T) {
	config := Config{IssuerURL: startTestIssuer(t).URL(), ClientID: "korvel", RequiredACR: []string{"c1"}, ACRClaim: "acrs"}
	text, err := newTestVerifier(t, config).BuildAuthorizationURL(NewAuthorization("http://127.0.0.1/callback", "nonce"))
	requireError(t, err, nil)
	parsed, err := url.Parse(text)
	requireError(t, err, nil)
	const expected = `{"id_token":{"acrs":{"essential":true,"value":"c1"}}}`
	if query := parsed.Query(); query.Get("claims") != expected || query.Has("acr_values") {
		t.Errorf("the query is %v, expected claims=%s and no acr_values", query, expected)
	}
}

func TestAdditionalProviderHasOneOrganization(t *testing.T) {
	first := Config{IssuerURL: "http://127.0.0.1/first", ClientID: "korvel"}
	for _, additional := range []Config{
		{IssuerURL: "http://127.0.0.1/second", ClientID: "korvel"},
		{IssuerURL: "http://127.0.0.1/second", ClientID: "korvel", Organization: "default"},
		{IssuerURL: "http://127.0.0.1/second", ClientID: "korvel", Organization: "acme", OrganizationClaim: "company"},
		{IssuerURL: first.IssuerURL, ClientID: "korvel", Organization: "acme"},
	} {
		if _, err := NewProviders(first, additional); err == nil {
			t.Errorf("NewProviders accepted %+v", additional)
		}
	}
}
