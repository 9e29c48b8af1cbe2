package signin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
}

// Providers holds one Verifier for each provider that a cluster trusts.
type Providers []*Verifier

// NewProviders validates the configurations. Only the first provider may name organizations in a claim, so
// that an additional one cannot create users or administrators of another organization.
func NewProviders(first Config, additional ...Config) (providers Providers, err error) {
	for index, config := range append([]Config{first}, additional...) {
		if index > 0 && (config.Organization == "" || config.OrganizationClaim != "") {
			return nil, fmt.Errorf("additional provider %q needs organization, and cannot have organization_claim",
				config.IssuerURL)
		}
		verifier, err := NewVerifier(config)
		if err != nil {
			return nil, err
		}
		for _, other := range providers {
			if other.config.IssuerURL == config.IssuerURL || other.config.Organization == config.Organization {
				return nil, fmt.Errorf("providers %q and %q have the same issuer_url or organization",
					other.config.IssuerURL, config.IssuerURL)
			}
		}
		verifier.isFirst = index == 0
		providers = append(providers, verifier)
	}
	return providers, nil
}

// SetClock makes the providers compare the times of tokens with readTime from now on, instead of time.Now.
func (p Providers) SetClock(readTime func() time.Time) {
	for _, verifier := range p {
		verifier.clock.Store(&readTime)
	}
}

// HasSeveralOrganizations reports whether the providers can sign in users of more than one organization.
func (p Providers) HasSeveralOrganizations() bool {
	return len(p) > 1 || p[0].config.OrganizationClaim != ""
}

// findVerifier returns the first provider if none matches.
func (p Providers) findVerifier(matches func(*Verifier) bool) *Verifier {
	return p[max(0, slices.IndexFunc(p, matches))]
}

// SelectByOrganization returns the provider at which the users of organization sign in.
func (p Providers) SelectByOrganization(organization string) *Verifier {
	return p.findVerifier(func(v *Verifier) bool { return v.config.Organization == organization })
}

// readUnverifiedClaims returns no claims for a malformed token, which the Verifier reports.
func readUnverifiedClaims(rawToken string) (claims jwt.Claims) {
	if len(rawToken) <= MaxTokenBytes {
		if token, err := jwt.ParseSigned(rawToken, signatureAlgorithms); err == nil {
			_ = token.UnsafeClaimsWithoutVerification(&claims)
		}
	}
	return claims
}

func (p Providers) selectByIssuer(rawToken string) *Verifier {
	if len(p) == 1 {
		return p[0]
	}
	issuerURL := readUnverifiedClaims(rawToken).Issuer
	return p.findVerifier(func(v *Verifier) bool { return v.config.IssuerURL == issuerURL })
}

// VerifyTokenOfAge is Verifier.VerifyTokenOfAge of the token's issuer.
func (p Providers) VerifyTokenOfAge(ctx context.Context, rawToken string, age time.Duration) (*Identity, error) {
	return p.selectByIssuer(rawToken).VerifyTokenOfAge(ctx, rawToken, age)
}

// VerifyToken is Verifier.VerifyToken of the token's issuer.
func (p Providers) VerifyToken(ctx context.Context, rawToken string) (*Identity, error) {
	return p.selectByIssuer(rawToken).VerifyToken(ctx, rawToken)
}

// VerifyAdministrator is Verifier.VerifyAdministrator of the token's issuer.
func (p Providers) VerifyAdministrator(ctx context.Context, rawToken string) (*Identity, error) {
	return p.selectByIssuer(rawToken).VerifyAdministrator(ctx, rawToken)
}
