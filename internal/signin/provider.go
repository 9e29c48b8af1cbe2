package signin

import (
	"context"
	"fmt"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// provider is the result of OIDC discovery.
type provider struct {
	endpoint        oauth2.Endpoint
	supportedScopes []string
	verifier        *oidc.IDTokenVerifier
}

// discoverProvider returns the cached discovery result. Concurrent callers share one request, and
// a failure is not cached.
func (v *Verifier) discoverProvider() (*provider, error) {
	if cached := v.provider.Load(); cached != nil {
		return cached, nil
	}
	_, err, _ := v.discovery.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), v.config.HTTPClient), providerTimeout)
		defer cancel()
		discovered, err := oidc.NewProvider(ctx, v.config.IssuerURL)
		if err != nil {
			return nil, err
		}
		var metadata struct {
			Scopes []string `json:"scopes_supported"`
		}
		if err := discovered.Claims(&metadata); err != nil {
			return nil, err
		}
		v.provider.Store(&provider{discovered.Endpoint(), metadata.Scopes, discovered.Verifier(&oidc.Config{ClientID: v.config.ClientID})})
		return nil, nil
	})
	if err != nil {
		return nil, fmt.Errorf("%w: discovery at %s: %w", ErrProviderUnavailable, v.config.IssuerURL, err)
	}
	return v.provider.Load(), nil
}

// verifyToken checks the signature, issuer, audience and expiry of rawToken.
func (p *provider) verifyToken(ctx context.Context, rawToken string) (*oidc.IDToken, error) {
	token, err := p.verifier.Verify(ctx, rawToken)
	if err == nil {
		return token, nil
	}
	// go-oidc has no error type for a failed download of the key set.
	if strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys") {
		return nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	}
	return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
}
