package signin

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// interceptingTransport lets a test delay or answer the requests to a provider.
type interceptingTransport func(*http.Request) *http.Response

func (intercept interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if response := intercept(request); response != nil {
		return response, nil
	}
	return http.DefaultTransport.RoundTrip(request)
}

func verifyTokenThrough(t *testing.T, transport interceptingTransport) error {
	issuer := startTestIssuer(t)
	token, err := issuer.IssueTokenWithClaims("kofi", "nonce", nil)
	requireError(t, err, nil)
	config := Config{IssuerURL: issuer.URL(), ClientID: DevelopmentClientID, AllowDevelopmentIssuer: true}
	config.HTTPClient = &http.Client{Transport: transport}
	_, err = newTestVerifier(t, config).VerifyToken(t.Context(), token)
	return err
}

func TestSlowDiscoveryLeavesTimeForTheKeySet(t *testing.T) {
	var deadlines []time.Time
	requireError(t, verifyTokenThrough(t, func(request *http.Request) *http.Response {
		deadline, _ := request.Context().Deadline()
		deadlines = append(deadlines, deadline)
		return nil
	}), nil)
	if len(deadlines) != 2 || !deadlines[1].After(deadlines[0]) {
		t.Errorf("the requests have the deadlines %v, expected a later one for the key set", deadlines)
	}
}

func TestKeySetWithoutKeysIsAnOutage(t *testing.T) {
	requireError(t, verifyTokenThrough(t, func(request *http.Request) *http.Response {
		if strings.Contains(request.URL.Path, "openid-configuration") {
			return nil
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"error":"maintenance"}`))}
	}), ErrProviderUnavailable)
}
