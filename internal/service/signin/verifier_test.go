package signin

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4/jwt"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newTestVerifier(t *testing.T, config Config) *Verifier {
	verifier, err := NewVerifier(config)
	requireError(t, err, nil)
	return verifier
}

func startTestIssuer(t *testing.T) *DevelopmentIssuer {
	issuer, err := StartDevelopmentIssuer("127.0.0.1:0")
	requireError(t, err, nil)
	t.Cleanup(func() { issuer.Close() })
	return issuer
}

func TestClaimsAreChecked(t *testing.T) {
	issuer, now := startTestIssuer(t), time.Now().Unix()
	verifier := newTestVerifier(t, Config{
		IssuerURL: issuer.URL(), ClientID: "korvel", UserClaim: "email", RequiredACR: []string{"mfa"}, AdministratorValue: "help-desk",
	})
	type claims = map[string]any
	overage := claims{"groups": nil, "_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{}}}
	for name, test := range map[string]struct {
		overrides                                      claims
		expectedFreshError, expectedAdministratorError error
	}{
		"valid":             {nil, nil, nil},
		"group as a string": {claims{"groups": "help-desk"}, nil, nil},
		"other group":       {claims{"groups": []any{"staff", claims{}}}, nil, ErrNotAdministrator},
		"old auth_time":     {claims{"auth_time": now - 3600}, ErrInvalidToken, nil},
		"future auth_time":  {claims{"auth_time": now + 3600}, ErrInvalidToken, nil},
		"no auth_time":      {claims{"auth_time": nil}, ErrInvalidToken, nil},
		"expired":           {claims{"exp": now - 1}, ErrInvalidToken, ErrInvalidToken},
		"other issuer":      {claims{"iss": "other"}, ErrInvalidToken, ErrInvalidToken},
		"other party":       {claims{"azp": "other"}, ErrInvalidToken, ErrInvalidToken},
		"weak acr":          {claims{"acr": "password"}, ErrInvalidToken, ErrInvalidToken},
		"no subject":        {claims{"sub": nil}, ErrInvalidToken, ErrInvalidToken},
		"acr in an array":   {claims{"acr": []string{"password", "mfa"}}, nil, nil},
		"group overage":     {overage, nil, ErrNotAdministrator},
		"no user":           {claims{"email": 7}, ErrInvalidToken, ErrInvalidToken},
		"unverified email":  {claims{"email_verified": nil}, ErrInvalidToken, ErrInvalidToken},
		"oversized":         {claims{"padding": strings.Repeat("x", MaxTokenBytes)}, ErrInvalidToken, ErrInvalidToken},
	} {
		t.Run(name, func(t *testing.T) {
			content := claims{
				"iss": issuer.URL(), "aud": "korvel", "sub": "1", "exp": now + 3600, "auth_time": now, "acr": "mfa",
				"email": "kofi@korvel.example", "email_verified": true, "groups": []string{"staff", "help-desk"},
			}
			maps.Copy(content, test.overrides)
			token, err := jwt.Signed(issuer.signer).Claims(content).Serialize()
			requireError(t, err, nil)
			identity, err := verifier.VerifyToken(t.Context(), token)
			requireError(t, err, test.expectedFreshError)
			if expected := time.Unix(now, 0).Add(-maxClockSkew); err == nil && !identity.NotBefore.Equal(expected) {
				t.Errorf("NotBefore is %s, expected %s", identity.NotBefore, expected)
			}
			_, err = verifier.VerifyAdministrator(t.Context(), token)
			requireError(t, err, test.expectedAdministratorError)
		})
	}
}

func TestDevelopmentIssuerNeedsExplicitTrust(t *testing.T) {
	config := Config{
		IssuerURL: startTestIssuer(t).URL(), ClientID: DevelopmentClientID,
		AdministratorValue: DevelopmentAdministratorGroup, AllowDevelopmentIssuer: true,
	}
	token, err := FetchDevelopmentToken(t.Context(), config.IssuerURL, DevelopmentAdministrator, "nonce")
	requireError(t, err, nil)
	_, err = newTestVerifier(t, config).VerifyAdministrator(t.Context(), token)
	requireError(t, err, nil)

	config.AdministratorValue = ""
	_, err = newTestVerifier(t, config).VerifyAdministrator(t.Context(), token)
	requireError(t, err, ErrNotAdministrator)

	config.AllowDevelopmentIssuer = false
	_, err = newTestVerifier(t, config).VerifyToken(t.Context(), token)
	requireError(t, err, ErrInvalidToken)
}

func TestPlainHTTPNeedsLoopbackIssuer(t *testing.T) {
	for issuerURL, isValid := range map[string]bool{"https://korvel.example": true, "http://[::1]:80": true, "http://korvel.example": false, "": false} {
		if err := checkIssuerURL(issuerURL); (err == nil) != isValid {
			t.Errorf("checkIssuerURL(%q) returned %v, expected valid=%t", issuerURL, err, isValid)
		}
	}
}

func TestOrganizationComesFromClaimOrIssuer(t *testing.T) {
	issuer := startTestIssuer(t)
	for _, test := range []struct{ claimName, issuerOrganization, claimValue, expected string }{
		{"", "", "acme", "default"},
		{"", "globex", "acme", "globex"},
		{DevelopmentOrganizationClaim, "globex", "acme", "acme"},
		{DevelopmentOrganizationClaim, "globex", "", "globex"},
		{DevelopmentOrganizationClaim, "", "", ""},
	} {
		token, err := issuer.IssueOrganizationToken(test.claimValue, "kofi", "nonce")
		requireError(t, err, nil)
		identity, err := newTestVerifier(t, Config{
			IssuerURL: issuer.URL(), ClientID: DevelopmentClientID, AllowDevelopmentIssuer: true,
			OrganizationClaim: test.claimName, Organization: test.issuerOrganization,
		}).VerifyToken(t.Context(), token)
		requireError(t, err, nil)
		if identity.Organization != test.expected {
			t.Errorf("organization is %q in case %+v", identity.Organization, test)
		}
	}
}
