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

func TestTokenAgeFollowsTheProvidersClock(t *testing.T) {
	issuer, providerTime := startTestIssuer(t), time.Now().Add(-24*time.Hour)
	date := providerTime.UTC().Format(http.TimeFormat)
	for name, test := range map[string]struct {
		date                         string
		ageSeconds, remainingSeconds int64
		expected                     error
	}{
		"fresh":         {date, 0, 3600, nil},
		"old auth_time": {date, 301, 3600, ErrInvalidToken},
		"expired":       {date, 0, -1, ErrInvalidToken},
		"no date":       {"", 0, 3600, ErrInvalidToken},
	} {
		t.Run(name, func(t *testing.T) {
			verifier := newTestVerifier(t, Config{
				IssuerURL: issuer.URL(), ClientID: DevelopmentClientID, AllowDevelopmentIssuer: true,
				HTTPClient: &http.Client{Transport: dateTransport(test.date)},
			})
			token, err := issuer.IssueTokenWithClaims("kofi", "nonce", map[string]any{
				"auth_time": providerTime.Unix() - test.ageSeconds, "exp": providerTime.Unix() + test.remainingSeconds,
			})
			requireError(t, err, nil)
			_, err = verifier.VerifyToken(t.Context(), token)
			requireError(t, err, test.expected)
		})
	}
}
