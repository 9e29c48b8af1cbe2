package signin

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/tier"
)

func isDiscoveryRequest(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "openid-configuration")
}

func TestKeySetThatTakesFiveSecondsIsDownloaded(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	requireError(t, verifyTokenThrough(t, func(request *http.Request) *http.Response {
		if !isDiscoveryRequest(request) {
			time.Sleep(5 * time.Second)
		}
		return nil
	}), nil)
}

func TestDownloadOutlivesItsCaller(t *testing.T) {
	issuer := startTestIssuer(t)
	token, err := issuer.IssueTokenWithClaims("kofi", "nonce", nil)
	requireError(t, err, nil)
	ctx, cancel := context.WithCancel(t.Context())
	callerReturned, downloadCount := make(chan struct{}), 0
	config := Config{IssuerURL: issuer.URL(), ClientID: DevelopmentClientID, AllowDevelopmentIssuer: true}
	config.HTTPClient = &http.Client{Transport: interceptingTransport(func(request *http.Request) *http.Response {
		if !isDiscoveryRequest(request) {
			downloadCount++
			cancel()
			<-callerReturned
		}
		return nil
	})}
	verifier := newTestVerifier(t, config)
	_, err = verifier.VerifyToken(ctx, token)
	requireError(t, err, ErrProviderUnavailable)
	download := verifier.startDownload()
	close(callerReturned)
	<-download
	_, err = verifier.VerifyToken(t.Context(), token)
	requireError(t, err, nil)
	if downloadCount != 1 {
		t.Errorf("the key set was downloaded %d times, expected once", downloadCount)
	}
}

func TestSkippedKeyIsExplained(t *testing.T) {
	err := verifyTokenThrough(t, func(request *http.Request) *http.Response {
		if isDiscoveryRequest(request) {
			return nil
		}
		const keySet = `{"keys":[{"kty":"EC","kid":"new","crv":"secp256k1"}]}`
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(keySet))}
	})
	if err == nil || !strings.Contains(err.Error(), `key "new" was skipped`) || !strings.Contains(err.Error(), "unsupported") {
		t.Errorf("the error is %v, expected the key's ID and the cause", err)
	}
}
