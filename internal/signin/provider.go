package signin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
)

const (
	// providerLifetime bounds how long a key that the provider has withdrawn stays trusted. A new
	// key is downloaded as soon as a token needs it.
	providerLifetime = 10 * time.Minute
	// providerRetryInterval is the time for which a failed download extends the previous result.
	providerRetryInterval = time.Minute
	maxKeySetBytes        = 1 << 20
)

// provider is the result of OIDC discovery with the provider's keys. Its JSON form is in the ProviderStore.
type provider struct {
	Metadata     providerMetadata  `json:"metadata"`
	Keys         []jose.JSONWebKey `json:"keys"`
	DownloadTime time.Time         `json:"download_time"`

	expiry time.Time
}

type providerMetadata struct {
	AuthorizationURL string   `json:"authorization_endpoint"`
	TokenURL         string   `json:"token_endpoint"`
	KeySetURL        string   `json:"jwks_uri"`
	Scopes           []string `json:"scopes_supported"`
	Algorithms       []string `json:"id_token_signing_alg_values_supported"`
}

// getProvider returns the cached provider until it expires.
func (v *Verifier) getProvider() (*provider, error) {
	if cached := v.provider.Load(); cached != nil && time.Now().Before(cached.expiry) {
		return cached, nil
	}
	err := v.refreshProvider()
	if cached := v.provider.Load(); cached != nil {
		return cached, nil
	}
	return nil, err
}

// refreshProvider downloads the provider. After a failure it caches the newest known one, if there is any.
// Concurrent callers share one download.
func (v *Verifier) refreshProvider() error {
	_, err, _ := v.discovery.Do("", func() (any, error) {
		next, err := v.downloadProvider()
		if err == nil {
			v.provider.Store(next)
			v.archive.saveProvider(next)
			return nil, nil
		}
		newest := v.provider.Load()
		if saved := v.archive.loadProvider(); newest == nil || saved != nil && saved.DownloadTime.After(newest.DownloadTime) {
			newest = saved
		}
		if newest != nil {
			extended := *newest
			extended.expiry = time.Now().Add(providerRetryInterval)
			v.provider.Store(&extended)
		}
		return nil, fmt.Errorf("%w: discovery at %s: %w", ErrProviderUnavailable, v.config.IssuerURL, err)
	})
	return err
}

func (v *Verifier) downloadProvider() (*provider, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), v.keyClient), providerTimeout)
	defer cancel()
	discovered, err := oidc.NewProvider(ctx, v.config.IssuerURL)
	if err != nil {
		return nil, err
	}
	p := &provider{DownloadTime: time.Now(), expiry: time.Now().Add(providerLifetime)}
	if err := discovered.Claims(&p.Metadata); err != nil {
		return nil, err
	}
	p.Metadata.Algorithms = slices.DeleteFunc(p.Metadata.Algorithms, func(name string) bool {
		return !slices.Contains(signatureAlgorithms, jose.SignatureAlgorithm(name))
	})
	p.Keys, err = v.downloadKeys(p.Metadata.KeySetURL)
	return p, err
}

func (v *Verifier) downloadKeys(keySetURL string) (keys []jose.JSONWebKey, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), providerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keySetURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := v.keyClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("key set %s has status %s", keySetURL, response.Status)
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet); err != nil {
		return nil, fmt.Errorf("decode key set %s: %w", keySetURL, err)
	}
	for _, encoded := range keySet.Keys {
		// RFC 7517 §5: a key of an unknown type is ignored.
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID})
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("key set %s has no signing key", keySetURL)
	}
	return keys, nil
}

// verifySignedToken checks the signature, issuer, audience and expiry of rawToken.
func (v *Verifier) verifySignedToken(ctx context.Context, rawToken string) (*oidc.IDToken, error) {
	for isRefreshed := false; ; isRefreshed = true {
		p, err := v.getProvider()
		if err != nil {
			return nil, err
		}
		keySet := &oidc.StaticKeySet{}
		for _, key := range p.Keys {
			keySet.PublicKeys = append(keySet.PublicKeys, key.Key)
		}
		config := &oidc.Config{ClientID: v.config.ClientID, SupportedSigningAlgs: p.Metadata.Algorithms, Now: v.readTime}
		token, err := oidc.NewVerifier(v.config.IssuerURL, keySet, config).Verify(ctx, rawToken)
		if err == nil {
			return token, nil
		}
		// go-oidc has no error type for a signature that no key verifies.
		if isRefreshed || !strings.HasPrefix(err.Error(), "failed to verify signature") {
			return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
		}
		if err := v.refreshProvider(); err != nil {
			return nil, err
		}
	}
}
