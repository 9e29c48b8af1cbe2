package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"korvel.example/korvel/internal/platform/tcpdial"
)

const (
	// providerLifetime bounds how long a key that the provider has withdrawn stays trusted. A new
	// key is downloaded as soon as a token needs it.
	providerLifetime = 10 * time.Minute
	// providerRetryInterval is the time for which a failed download extends the previous result.
	providerRetryInterval = time.Minute
	maxKeySetBytes        = 1 << 20
	// requestTimeout bounds one request to a provider.
	requestTimeout = 15 * time.Second
	// fallbackDelay is how long a download runs before the previous result is used. The download continues.
	fallbackDelay = 4 * time.Second
	// maxDownloadWait is how long a call waits for a download if no previous result serves it.
	maxDownloadWait = 12 * time.Second
)

// defaultClient keeps no idle connection. Requests are rare, and one on a connection that has gone silent would fail.
var defaultClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
	Proxy: http.ProxyFromEnvironment, DialContext: tcpdial.DialContext, TLSHandshakeTimeout: requestTimeout,
	ForceAttemptHTTP2: true, DisableKeepAlives: true,
}}

// provider is the result of OIDC discovery with the provider's keys. Its JSON form is in the ProviderStore.
type provider struct {
	Metadata     providerMetadata  `json:"metadata"`
	Keys         []jose.JSONWebKey `json:"keys"`
	DownloadTime time.Time         `json:"download_time"`

	// keyError describes the signing keys that could not be parsed.
	keyError error
	expiry   time.Time
}

type providerMetadata struct {
	AuthorizationURL string   `json:"authorization_endpoint"`
	TokenURL         string   `json:"token_endpoint"`
	KeySetURL        string   `json:"jwks_uri"`
	Scopes           []string `json:"scopes_supported"`
}

// getProvider returns the cached provider until it expires.
func (v *Verifier) getProvider(ctx context.Context) (*provider, error) {
	if cached := v.provider.Load(); cached != nil && time.Now().Before(cached.expiry) {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxDownloadWait)
	defer cancel()
	download := v.startDownload()
	fallbackContext, cancelFallback := context.WithTimeout(ctx, fallbackDelay)
	defer cancelFallback()
	isFinished, err := v.waitForDownload(fallbackContext, download)
	if err != nil && ctx.Err() == nil {
		v.extendProvider()
	}
	if !isFinished && (v.provider.Load() == nil || ctx.Err() != nil) {
		if _, err = v.waitForDownload(ctx, download); err != nil {
			return nil, err
		}
	}
	if cached := v.provider.Load(); cached != nil {
		return cached, nil
	}
	return nil, err
}

// startDownload updates the cache in the background, so that a slow provider's reply serves at least a repeated call.
// Concurrent callers share one download.
func (v *Verifier) startDownload() <-chan singleflight.Result {
	return v.discovery.DoChan("download", func() (any, error) {
		next, err := v.downloadProvider()
		v.health.recordDownload(err)
		if err == nil {
			v.provider.Store(next)
			v.archive.saveProvider(next)
		}
		return nil, err
	})
}

func (v *Verifier) waitForDownload(ctx context.Context, download <-chan singleflight.Result) (isFinished bool, err error) {
	select {
	case result := <-download:
		isFinished, err = true, result.Err
	case <-ctx.Done():
		err = ctx.Err()
	}
	return isFinished, v.wrapDiscoveryError(err)
}

func (v *Verifier) wrapDiscoveryError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: discovery at %s: %w", ErrProviderUnavailable, v.config.IssuerURL, err)
}

// extendProvider caches the newest known provider for at least providerRetryInterval, if there is any.
func (v *Verifier) extendProvider() {
	_, _, _ = v.discovery.Do("extend", func() (any, error) {
		saved := v.archive.loadProvider()
		cached := v.provider.Load()
		newest := cached
		if cached == nil || saved != nil && saved.DownloadTime.After(cached.DownloadTime) {
			newest = saved
		}
		if expiry := time.Now().Add(providerRetryInterval); newest != nil && newest.expiry.Before(expiry) {
			extended := *newest
			extended.expiry = expiry
			v.provider.CompareAndSwap(cached, &extended) // A download may have finished meanwhile.
		}
		return nil, nil
	})
}

func (v *Verifier) downloadMetadata(ctx context.Context) (metadata providerMetadata, err error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(ctx, v.keyClient), requestTimeout)
	defer cancel()
	discovered, err := oidc.NewProvider(ctx, v.config.IssuerURL)
	if err == nil {
		err = discovered.Claims(&metadata)
	}
	return metadata, err
}

func (v *Verifier) downloadProvider() (*provider, error) {
	metadata, err := v.downloadMetadata(context.Background())
	if err != nil {
		return nil, err
	}
	p := &provider{Metadata: metadata, DownloadTime: time.Now(), expiry: time.Now().Add(providerLifetime)}
	encodedKeys, err := v.downloadKeySet(metadata.KeySetURL)
	if err != nil {
		return nil, err
	}
	if p.Keys, p.keyError = parseSigningKeys(encodedKeys); len(p.Keys) == 0 {
		return nil, errors.Join(fmt.Errorf("key set %s has no signing key", metadata.KeySetURL), p.keyError)
	}
	return p, nil
}

func (v *Verifier) downloadKeySet(keySetURL string) ([]map[string]any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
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
		Keys []map[string]any `json:"keys"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet); err != nil {
		return nil, fmt.Errorf("decode key set %s: %w", keySetURL, err)
	}
	return keySet.Keys, nil
}

// parseSigningKeys skips a key that it cannot parse (RFC 7517 §5), and describes the first such key in keyError.
func parseSigningKeys(encodedKeys []map[string]any) (keys []jose.JSONWebKey, keyError error) {
	for _, members := range encodedKeys {
		if members["use"] == "enc" {
			continue
		}
		// The certificate members add no trust, and go-jose refuses a key if crypto/x509 refuses its certificate.
		for _, name := range []string{"x5c", "x5t", "x5t#S256", "x5u"} {
			delete(members, name)
		}
		encoded, _ := json.Marshal(members) // It was decoded from JSON.
		var key jose.JSONWebKey
		err := key.UnmarshalJSON(encoded)
		if err == nil && !key.IsPublic() {
			err = errors.New("it is not a public key")
		}
		if err == nil {
			keys = append(keys, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID})
		} else if keyError == nil {
			keyError = fmt.Errorf("the provider's key %q was skipped: %w", fmt.Sprint(members["kid"]), err)
		}
	}
	return keys, keyError
}

// verifySignedToken checks the signature, issuer, audience and expiry of rawToken.
func (v *Verifier) verifySignedToken(ctx context.Context, rawToken string, readTime func() time.Time) (*oidc.IDToken, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDownloadWait)
	defer cancel()
	p, err := v.getProvider(ctx)
	if err != nil {
		return nil, err
	}
	token, err := v.verifyWithKeys(ctx, rawToken, p.Keys, readTime)
	if isUnknownSignature(err) {
		_, downloadError := v.waitForDownload(ctx, v.startDownload())
		if downloadError != nil {
			v.extendProvider() // Another node may have saved the key.
		}
		p = v.provider.Load()
		token, err = v.verifyWithKeys(ctx, rawToken, p.Keys, readTime)
		if isUnknownSignature(err) && downloadError != nil {
			return nil, downloadError
		} else if isUnknownSignature(err) && p.keyError != nil {
			err = fmt.Errorf("%w; %w", err, p.keyError)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	return token, nil
}

// verifyWithKeys accepts all of signatureAlgorithms. Those that a provider advertises change with its keys.
func (v *Verifier) verifyWithKeys(
	ctx context.Context, rawToken string, keys []jose.JSONWebKey, readTime func() time.Time,
) (*oidc.IDToken, error) {
	keySet := &oidc.StaticKeySet{}
	for _, key := range keys {
		keySet.PublicKeys = append(keySet.PublicKeys, key.Key)
	}
	config := &oidc.Config{ClientID: v.config.ClientID, Now: readTime}
	for _, algorithm := range signatureAlgorithms {
		config.SupportedSigningAlgs = append(config.SupportedSigningAlgs, string(algorithm))
	}
	return oidc.NewVerifier(v.config.IssuerURL, keySet, config).Verify(ctx, rawToken)
}

// isUnknownSignature reports whether no key has verified a signature, for which go-oidc has no error type.
func isUnknownSignature(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "failed to verify signature")
}
