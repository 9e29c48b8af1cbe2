package signin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

const (
	// providerLifetime bounds how long a key that the provider has withdrawn stays trusted. A new
	// key is downloaded as soon as a token names it.
	providerLifetime = 10 * time.Minute
	// providerRetryInterval is the time for which a failed discovery extends the previous result.
	providerRetryInterval = time.Minute
)

// provider is the result of OIDC discovery, with a cache of its keys.
type provider struct {
	endpoint        oauth2.Endpoint
	supportedScopes []string
	verifier        *oidc.IDTokenVerifier
	expiry          time.Time
}

// getProvider returns the cached provider or discovers it. Concurrent callers share one request.
func (v *Verifier) getProvider() (*provider, error) {
	cached := v.provider.Load()
	if cached != nil && time.Now().Before(cached.expiry) {
		return cached, nil
	}
	_, err, _ := v.discovery.Do("", func() (any, error) {
		next, err := v.discoverProvider()
		if err != nil {
			if cached == nil {
				return nil, fmt.Errorf("%w: discovery at %s: %w", ErrProviderUnavailable, v.config.IssuerURL, err)
			}
			next = *cached
			next.expiry = time.Now().Add(providerRetryInterval)
		}
		v.provider.Store(&next)
		return nil, nil
	})
	return v.provider.Load(), err
}

func (v *Verifier) discoverProvider() (provider, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), v.keyClient), providerTimeout)
	defer cancel()
	discovered, err := oidc.NewProvider(ctx, v.config.IssuerURL)
	if err != nil {
		return provider{}, err
	}
	var metadata struct {
		Scopes []string `json:"scopes_supported"`
	}
	err = discovered.Claims(&metadata)
	verifier := discovered.Verifier(&oidc.Config{ClientID: v.config.ClientID})
	return provider{discovered.Endpoint(), metadata.Scopes, verifier, time.Now().Add(providerLifetime)}, err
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
