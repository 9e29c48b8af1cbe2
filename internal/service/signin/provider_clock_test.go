package signin

import (
	"net/http"
	"testing"
	"time"
)

// dateTransport sets the header Date of every response.
type dateTransport string

func (t dateTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Header.Set("Date", string(t))
	}
	return response, err
}

func TestLateDateHeaderAdmitsNoExpiredToken(t *testing.T) {
	issuer, issueTime := startTestIssuer(t), time.Now().Add(-24*time.Hour)
	verifier := newTestVerifier(t, Config{
		IssuerURL: issuer.URL(), ClientID: DevelopmentClientID, AllowDevelopmentIssuer: true,
		HTTPClient: &http.Client{Transport: dateTransport(issueTime.UTC().Format(http.TimeFormat))},
	})
	token, err := issuer.IssueTokenWithClaims("kofi", "nonce", map[string]any{"auth_time": issueTime.Unix(), "exp": issueTime.Unix() + 3600})
	requireError(t, err, nil)
	_, err = verifier.VerifyToken(t.Context(), token)
	requireError(t, err, ErrInvalidToken)
}
