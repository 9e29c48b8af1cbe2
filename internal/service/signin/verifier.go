// Package signin verifies OIDC ID tokens, obtains them through a browser, and provides an issuer
// for development.
package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// MaxTokenBytes bounds an encoded ID token.
	MaxTokenBytes = 16 << 10

	// AnyACR, as the only element of Config.RequiredACR, accepts every level.
	AnyACR = "any"

	standardACRClaim = "acr"
	defaultMaxAge    = 5 * time.Minute
	maxClockSkew     = time.Minute

	// administratorCacheTime bounds the time for which a token outlives its signing key.
	administratorCacheTime  = 5 * time.Second
	maxCachedAdministrators = 1024
)

// Every error of a Verifier wraps one of these.
var (
	ErrInvalidToken        = errors.New("invalid sign-in token")
	ErrNotAdministrator    = errors.New("not an administrator")
	ErrProviderUnavailable = errors.New("sign-in provider is unavailable")
	// ErrStaleSignIn is the ErrInvalidToken of a token that proves no fresh authentication.
	ErrStaleSignIn = fmt.Errorf("%w", ErrInvalidToken)
)

// Config names the trusted OIDC provider and the claims that a token must have.
type Config struct {
	IssuerURL string
	ClientID  string
	// ClientSecret is empty for a public client. Only RedeemCode uses it.
	ClientSecret string
	// UserClaim is the claim that holds the user name. The default is "sub".
	UserClaim string
	// SubjectClaim is the claim that identifies a user for good. The default is "sub".
	SubjectClaim string
	// OrganizationClaim is the claim that holds the user's organization, and Organization is that of a
	// token without the claim. If both are empty, all users belong to korvelv1.DefaultOrganization.
	OrganizationClaim, Organization string
	// RequiredACR lists the accepted values of ACRClaim, whose default is "acr". Empty accepts any.
	RequiredACR []string
	ACRClaim    string
	// BindingVersion is that of the identities. The default is 1.
	BindingVersion uint64
	// MaxAge bounds the age of auth_time in VerifyToken. The default is 5 minutes.
	MaxAge time.Duration
	// A user is an administrator if AdministratorClaim (default "groups") is or contains
	// AdministratorValue. With an empty AdministratorValue, nobody is.
	AdministratorClaim string
	AdministratorValue string
	// HTTPClient reaches the provider. The default uses the system's root certificates.
	HTTPClient *http.Client
	// AllowDevelopmentIssuer accepts tokens of a DevelopmentIssuer, which authenticates nobody.
	AllowDevelopmentIssuer bool
}

// Identity is the verified content of an ID token.
type Identity struct {
	// IssuerURL and Subject identify the user. User is the user's present name.
	IssuerURL, Subject, User string
	Nonce                    string
	BindingVersion           uint64
	// SubjectClaim and ClaimedSubject are the name and value of Config.SubjectClaim, unless that is "sub".
	SubjectClaim, ClaimedSubject string
	// IsFromFirstProvider refers to the order of Providers.
	IsFromFirstProvider bool
	// Organization is empty if neither the token nor Config.Organization names one.
	Organization string
	// NotBefore is the node's time before which VerifyToken refuses the token. VerifyAdministrator does not set it.
	NotBefore time.Time
}

// Verifier verifies the ID tokens of one provider and follows its key rotations. It is safe for
// concurrent use.
type Verifier struct {
	config    Config
	isFirst   bool
	discovery singleflight.Group
	provider  atomic.Pointer[provider]
	archive   providerArchive
	health    providerHealth
	// clientMetadata is set by a BrowserFlow, which verifies no token and so needs no keys.
	clientMetadata *providerMetadata
	clock          atomic.Pointer[func() time.Time]
	// Separate limits keep the redemption of codes from delaying the download of keys.
	keyClient, tokenClient *http.Client
	// administrators is indexed by token. A help desk polls each revocation's status with the same one.
	administrators *lru.Cache[string, cachedAdministrator]
}

type cachedAdministrator struct {
	identity Identity
	expiry   time.Time
}

// NewVerifier validates config. It contacts the provider only when the first token arrives.
func NewVerifier(config Config) (*Verifier, error) {
	if err := checkIssuerURL(config.IssuerURL); err != nil {
		return nil, err
	}
	if config.ClientID == "" {
		return nil, errors.New("OIDC client ID is empty")
	}
	if slices.Equal(config.RequiredACR, []string{AnyACR}) {
		config.RequiredACR = nil
	} else if slices.ContainsFunc(config.RequiredACR, func(level string) bool { return level == "" || strings.EqualFold(level, AnyACR) }) {
		return nil, fmt.Errorf("required_acr is %q, expected either names of levels or exactly [%q]", config.RequiredACR, AnyACR)
	}
	config.UserClaim = cmp.Or(config.UserClaim, "sub")
	if config.SubjectClaim == "sub" {
		config.SubjectClaim = ""
	}
	config.ACRClaim, config.BindingVersion = cmp.Or(config.ACRClaim, standardACRClaim), cmp.Or(config.BindingVersion, 1)
	if config.OrganizationClaim == "" {
		config.Organization = cmp.Or(config.Organization, korvelv1.DefaultOrganization)
	}
	config.AdministratorClaim = cmp.Or(config.AdministratorClaim, "groups")
	config.MaxAge = cmp.Or(config.MaxAge, defaultMaxAge)
	config.HTTPClient = cmp.Or(config.HTTPClient, defaultClient)
	administrators, err := lru.New[string, cachedAdministrator](maxCachedAdministrators)
	return &Verifier{
		config: config, keyClient: limitRequestRate(*config.HTTPClient), tokenClient: limitRequestRate(*config.HTTPClient),
		administrators: administrators, archive: providerArchive{issuerURL: config.IssuerURL},
	}, err
}

func checkIssuerURL(issuerURL string) error {
	parsed, err := url.Parse(issuerURL)
	if err != nil && !strings.Contains(issuerURL, "@") {
		return fmt.Errorf("OIDC issuer URL: %w", err)
	} else if err != nil || parsed.User != nil {
		return errors.New("OIDC issuer URL is malformed or has a user name or password") // Errors and profiles quote the URL.
	}
	if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopbackHost(parsed.Hostname()) {
		return nil
	}
	return fmt.Errorf("OIDC issuer URL %q must use https, or http with a loopback host", issuerURL)
}

func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (v *Verifier) readTime() time.Time {
	if readTime := v.clock.Load(); readTime != nil {
		return (*readTime)()
	}
	return time.Now()
}

// VerifyToken verifies a token that proves a fresh authentication. The caller checks the nonce.
func (v *Verifier) VerifyToken(ctx context.Context, rawToken string) (*Identity, error) {
	return v.verifyFreshToken(ctx, rawToken, v.readTime)
}

// VerifyTokenOfAge is VerifyToken without the node's clock, for a caller who knows that the token was issued at most age ago.
func (v *Verifier) VerifyTokenOfAge(ctx context.Context, rawToken string, age time.Duration) (*Identity, error) {
	issueTime := readUnverifiedClaims(rawToken).IssuedAt // The signature covers it.
	if issueTime == nil {
		return nil, fmt.Errorf("%w: claim iat is missing", ErrInvalidToken)
	}
	return v.verifyFreshToken(ctx, rawToken, func() time.Time { return issueTime.Time().Add(age) })
}

func (v *Verifier) verifyFreshToken(ctx context.Context, rawToken string, readTime func() time.Time) (*Identity, error) {
	identity, claims, err := v.verifyClaims(ctx, rawToken, readTime)
	if err != nil {
		return nil, err
	}
	authTime, found := claims["auth_time"].(float64)
	if !found {
		return nil, fmt.Errorf("%w: claim auth_time is missing", ErrStaleSignIn)
	}
	if age := readTime().Sub(time.Unix(int64(authTime), 0)); age > v.config.MaxAge || age < -maxClockSkew {
		return nil, fmt.Errorf("%w: auth_time has age %s, expected 0s to %s",
			ErrStaleSignIn, age.Round(time.Second), v.config.MaxAge)
	}
	identity.NotBefore = time.Unix(int64(authTime), 0).Add(-maxClockSkew)
	return identity, nil
}

// VerifyAdministrator verifies an administrator's token, which is valid until it expires.
func (v *Verifier) VerifyAdministrator(ctx context.Context, rawToken string) (*Identity, error) {
	if cached, found := v.administrators.Get(rawToken); found && time.Now().Before(cached.expiry) {
		return &cached.identity, nil
	}
	identity, claims, err := v.verifyClaims(ctx, rawToken, v.readTime)
	if err != nil {
		return nil, err
	}
	name, expected := v.config.AdministratorClaim, v.config.AdministratorValue
	if expected == "" {
		return nil, fmt.Errorf("%w: the node has no administrator claim value configured", ErrNotAdministrator)
	}
	externalClaims, _ := claims["_claim_names"].(map[string]any)
	switch {
	case externalClaims[name] != nil:
		err = fmt.Errorf("the provider omitted claim %s of user %q because it has too many values: use a role as administrator_claim",
			name, identity.User)
	case !containsValue(claims[name], expected):
		err = fmt.Errorf("claim %s of user %q does not contain %q", name, identity.User, expected)
	case identity.Organization == "" || len(identity.Organization) > korvelv1.MaxNameBytes:
		err = fmt.Errorf("claim %s of user %q names no organization", v.config.OrganizationClaim, identity.User)
	default:
		expiryUnix, _ := claims["exp"].(float64)
		lifetime := min(time.Unix(int64(expiryUnix), 0).Sub(v.readTime()), administratorCacheTime)
		v.administrators.Add(rawToken, cachedAdministrator{*identity, time.Now().Add(lifetime)})
		return identity, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrNotAdministrator, err)
}

// containsValue reports whether claim is one of expected, or is an array that contains one.
func containsValue(claim any, expected ...string) bool {
	values, _ := claim.([]any)
	return slices.ContainsFunc(expected, func(value string) bool { return claim == value || slices.Contains(values, any(value)) })
}

func (v *Verifier) verifyClaims(ctx context.Context, rawToken string, readTime func() time.Time) (*Identity, map[string]any, error) {
	if len(rawToken) == 0 || len(rawToken) > MaxTokenBytes {
		return nil, nil, fmt.Errorf("%w: token has %d bytes, expected 1 to %d", ErrInvalidToken, len(rawToken), MaxTokenBytes)
	}
	token, err := v.verifySignedToken(ctx, rawToken, readTime)
	if err != nil {
		return nil, nil, err
	}
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	user, _ := claims[v.config.UserClaim].(string)
	claimedSubject, _ := claims[v.config.SubjectClaim].(string)
	acr := claims[v.config.ACRClaim]
	switch {
	case claims[developmentClaim] != nil && !v.config.AllowDevelopmentIssuer:
		err = errors.New("the node does not trust the development issuer")
	case claims["azp"] != nil && claims["azp"] != v.config.ClientID:
		err = fmt.Errorf("claim azp differs from client ID %q", v.config.ClientID)
	case token.Subject == "":
		err = errors.New("claim sub is missing")
	case v.config.SubjectClaim != "" && claimedSubject == "":
		err = fmt.Errorf("claim %s is missing or is not a string", v.config.SubjectClaim)
	case user == "":
		err = fmt.Errorf("claim %s is missing or is not a string", v.config.UserClaim)
	case v.config.UserClaim == "email" && claims["email_verified"] != true:
		err = errors.New("claim email_verified is not true")
	case len(v.config.RequiredACR) > 0 && !containsValue(acr, v.config.RequiredACR...):
		err = fmt.Errorf("claim %s is %q, expected one of %q: the client must request one, as required_acr in its profile does",
			v.config.ACRClaim, fmt.Sprint(acr), v.config.RequiredACR)
	default:
		return &Identity{
			IssuerURL: v.config.IssuerURL, Subject: token.Subject, User: user, Nonce: token.Nonce, Organization: v.readOrganization(claims),
			BindingVersion: v.config.BindingVersion, IsFromFirstProvider: v.isFirst,
			SubjectClaim: v.config.SubjectClaim, ClaimedSubject: claimedSubject,
		}, claims, nil
	}
	return nil, nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
}

// readOrganization returns the empty string for a claim that is present but is not a string.
func (v *Verifier) readOrganization(claims map[string]any) string {
	value := claims[v.config.OrganizationClaim]
	if value == nil || v.config.OrganizationClaim == "" {
		return v.config.Organization
	}
	organization, _ := value.(string)
	return organization
}
