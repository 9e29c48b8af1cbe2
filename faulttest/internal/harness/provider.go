package harness

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The settings with which nodes trust a Provider.
const (
	ClientID           = "korvel"
	AdministratorGroup = "help-desk"
)

var encodeBase64 = base64.RawURLEncoding.EncodeToString

type claims = map[string]any

// Provider is a mock OIDC provider. Unlike the development issuer, it separates subject and name.
type Provider struct {
	*httptest.Server
	key atomic.Pointer[signingKey]
	// FailingPath is answered with status 503. "*" means every path.
	FailingPath atomic.Pointer[string]
	// ClockOffset is added to the times in tokens, in nanoseconds.
	ClockOffset atomic.Int64
}

type signingKey struct {
	id string
	*rsa.PrivateKey
}

// RotateKey withdraws the present key.
func (p *Provider) RotateKey(id string) {
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	p.key.Store(&signingKey{id, key})
}

// StartProvider serves until t ends.
func StartProvider(t *testing.T) *Provider {
	p := &Provider{}
	p.RotateKey("1")
	p.Server = httptest.NewServer(http.HandlerFunc(p.serveRequest))
	t.Cleanup(p.Close)
	return p
}

func (p *Provider) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if path := p.FailingPath.Load(); path != nil && (*path == request.URL.Path || *path == "*") {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var body map[string]any
	switch key := p.key.Load(); request.URL.Path {
	case "/keys":
		body = map[string]any{"keys": []any{map[string]any{"kty": "RSA", "kid": key.id, "e": "AQAB", "n": encodeBase64(key.N.Bytes())}}}
	case "/authorize": // The code is the encoded authorization request.
		query := url.Values{"state": {request.FormValue("state")}, "code": {request.URL.RawQuery}}
		http.Redirect(writer, request, request.FormValue("redirect_uri")+"?"+query.Encode(), http.StatusFound)
		return
	case "/token":
		_ = request.ParseForm()
		form := request.Form
		if form.Has("code") {
			form, _ = url.ParseQuery(form.Get("code"))
		}
		user := form.Get("user")
		token := p.SignClaims(claims{"sub": user, "email": user, "nonce": form.Get("nonce"), "acr": form.Get("acr_values")})
		body = map[string]any{"access_token": "unused", "token_type": "Bearer", "id_token": token}
	default:
		origin := "http://" + request.Host
		body = map[string]any{
			"issuer": p.URL, "jwks_uri": origin + "/keys", "token_endpoint": origin + "/token", "authorization_endpoint": origin + "/authorize",
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(body)
}

// SignClaims adds the standard claims to those of overrides. The subject "admin" is an administrator. The default
// nonce permits the help desk's actions.
func (p *Provider) SignClaims(overrides ...claims) string {
	now := time.Now().Add(time.Duration(p.ClockOffset.Load())).Unix()
	all := claims{"iss": p.URL, "aud": ClientID, "email_verified": true, "iat": now, "auth_time": now, "exp": now + 3600}
	for _, override := range overrides {
		if maps.Copy(all, override); override["sub"] == "admin" {
			all["groups"] = []string{AdministratorGroup}
		}
	}
	if all["nonce"] == nil || all["nonce"] == "" {
		all["nonce"] = korvelv1.DirectNoncePrefix
	}
	payload, _ := json.Marshal(all)
	key := p.key.Load()
	content := encodeBase64([]byte(`{"alg":"RS256","kid":"`+key.id+`"}`)) + "." + encodeBase64(payload)
	digest := sha256.Sum256([]byte(content))
	signature, _ := rsa.SignPKCS1v15(nil, key.PrivateKey, crypto.SHA256, digest[:])
	return content + "." + encodeBase64(signature)
}

// SignNamedToken returns a token of subject with the address email.
func (p *Provider) SignNamedToken(subject, email, nonce string) string {
	return p.SignClaims(claims{"sub": subject, "email": email, "nonce": nonce})
}

// SignToken sets the address to the part of subject before any "/".
func (p *Provider) SignToken(subject, nonce string) string {
	email, _, _ := strings.Cut(subject, "/")
	return p.SignNamedToken(subject, email, nonce)
}
