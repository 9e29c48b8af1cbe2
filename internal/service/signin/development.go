package signin

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"html/template"
	"maps"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

const (
	// DevelopmentClientID is the audience of development tokens.
	DevelopmentClientID = "korvel"
	// DevelopmentAdministrator is the only user in DevelopmentAdministratorGroup.
	DevelopmentAdministrator = "admin"
	// DevelopmentAdministratorGroup is the value of that user's groups claim.
	DevelopmentAdministratorGroup = "korvel-administrators"
	// DevelopmentOrganizationClaim is the claim that IssueOrganizationToken adds.
	DevelopmentOrganizationClaim = "organization"
	// DevelopmentNameClaim repeats the subject by default.
	DevelopmentNameClaim = "preferred_username"

	// developmentClaim marks development tokens, so that a Verifier refuses them by default.
	developmentClaim         = "korvel_development"
	developmentTokenLifetime = time.Hour
	maxAuthorizationCodes    = 1024
)

// DevelopmentIssuer is an OIDC provider that issues a token for any user name without a password.
type DevelopmentIssuer struct {
	url     string
	server  *http.Server
	serving sync.WaitGroup
	signer  jose.Signer
	// codes maps an authorization code to the parameters of its authorization request.
	codes *lru.Cache[string, url.Values]
}

// StartDevelopmentIssuer serves an issuer with a new key on listenAddress, a loopback address.
func StartDevelopmentIssuer(listenAddress string) (*DevelopmentIssuer, error) {
	return StartDevelopmentIssuerOn(listenTCP, listenAddress)
}

// StartDevelopmentIssuerOn is StartDevelopmentIssuer on the network of listen.
func StartDevelopmentIssuerOn(listen listenFunc, listenAddress string) (*DevelopmentIssuer, error) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return startIssuer(listen, listenAddress, privateKey)
}

// StartDevelopmentIssuerWithKey is StartDevelopmentIssuer with a given key. Issuers with equal
// addresses and keys on different machines are interchangeable.
func StartDevelopmentIssuerWithKey(listenAddress string, privateKey ed25519.PrivateKey) (*DevelopmentIssuer, error) {
	return startIssuer(listenTCP, listenAddress, privateKey)
}

type listenFunc = func(address string) (net.Listener, error)

func listenTCP(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func startIssuer(listen listenFunc, listenAddress string, privateKey ed25519.PrivateKey) (*DevelopmentIssuer, error) {
	if host, _, err := net.SplitHostPort(listenAddress); err != nil || !isLoopbackHost(host) {
		return nil, fmt.Errorf("development issuer address %q is not a loopback HOST:PORT", listenAddress)
	}
	var err error
	key := jose.JSONWebKey{
		Key: privateKey, KeyID: fmt.Sprintf("%.8x", privateKey.Public()), Algorithm: string(jose.EdDSA), Use: "sig",
	}
	issuer := &DevelopmentIssuer{}
	if issuer.signer, err = jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil); err != nil {
		return nil, err
	}
	if issuer.codes, err = lru.New[string, url.Values](maxAuthorizationCodes); err != nil {
		return nil, err
	}
	listener, err := listen(listenAddress)
	if err != nil {
		return nil, fmt.Errorf("start development issuer: %w", err)
	}
	issuer.url = "http://" + listener.Addr().String()
	issuer.server = &http.Server{Handler: issuer.buildHandler(key.Public()), ReadHeaderTimeout: time.Minute}
	issuer.serving.Go(func() { _ = issuer.server.Serve(listener) }) // Serve returns ErrServerClosed after Close.
	return issuer, nil
}

// URL returns the issuer URL.
func (i *DevelopmentIssuer) URL() string { return i.url }

// Close stops the HTTP server and returns when its port is free.
func (i *DevelopmentIssuer) Close() error {
	defer i.serving.Wait() // if Serve has not started yet, only Serve closes the listener
	return i.server.Close()
}

// IssueOrganizationToken returns an ID token for user with DevelopmentOrganizationClaim, unless organization is empty.
func (i *DevelopmentIssuer) IssueOrganizationToken(organization, user, nonce string) (string, error) {
	claims := map[string]any{}
	if organization != "" {
		claims[DevelopmentOrganizationClaim] = organization
	}
	return i.IssueTokenWithClaims(user, nonce, claims)
}

// IssueTokenWithClaims returns an ID token for user with nonce and furtherClaims.
func (i *DevelopmentIssuer) IssueTokenWithClaims(user, nonce string, furtherClaims map[string]any) (string, error) {
	now := time.Now()
	claims := map[string]any{
		"iss": i.url, "aud": DevelopmentClientID, "sub": user, "nonce": nonce, developmentClaim: true,
		DevelopmentNameClaim: user,
		"iat":                now.Unix(), "auth_time": now.Unix(), "exp": now.Add(developmentTokenLifetime).Unix(),
	}
	maps.Copy(claims, furtherClaims)
	if user == DevelopmentAdministrator {
		claims["groups"] = []string{DevelopmentAdministratorGroup}
	}
	return jwt.Signed(i.signer).Claims(claims).Serialize()
}

func (i *DevelopmentIssuer) buildHandler(publicKey jose.JSONWebKey) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, map[string]any{
			"issuer": i.url, "authorization_endpoint": i.url + "/authorize", "token_endpoint": i.url + "/token",
			"jwks_uri":                 i.url + "/keys",
			"response_types_supported": []string{"code"}, "subject_types_supported": []string{"public"},
			"id_token_signing_alg_values_supported": []string{publicKey.Algorithm},
		})
	})
	mux.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{publicKey}})
	})
	mux.HandleFunc("GET /authorize", func(w http.ResponseWriter, r *http.Request) {
		_ = signInPage.Execute(w, r.FormValue("login_hint")) // Fails only if the client has disconnected.
	})
	mux.HandleFunc("POST /authorize", i.issueCode)
	mux.HandleFunc("POST /token", i.serveToken)
	return http.MaxBytesHandler(mux, MaxTokenBytes)
}

var signInPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta charset="utf-8"><title>Korvel development sign-in</title>
<body style="font: 16px system-ui; max-width: 30rem; margin: 4rem auto">
<h1>Development sign-in</h1>
<p>This issuer checks no password. The user <code>` + DevelopmentAdministrator + `</code> is an administrator.</p>
<form method="post"><label>User <input name="user" value="{{.}}" required autofocus></label>
<label>Organization <input name="organization" placeholder="optional"></label> <button>Sign in</button></form>`))

func (i *DevelopmentIssuer) issueCode(w http.ResponseWriter, r *http.Request) {
	redirect, err := url.Parse(r.FormValue("redirect_uri"))
	if err != nil || !isLoopbackHost(redirect.Hostname()) {
		http.Error(w, "redirect_uri must have a loopback host", http.StatusBadRequest)
		return
	}
	code := rand.Text()
	i.codes.Add(code, r.Form)
	redirect.RawQuery = url.Values{"code": {code}, "state": {r.FormValue("state")}}.Encode()
	http.Redirect(w, r, redirect.String(), http.StatusSeeOther)
}

// serveToken redeems an authorization code. With any other grant type, it takes the user, the
// organization and the nonce from the request.
func (i *DevelopmentIssuer) serveToken(w http.ResponseWriter, r *http.Request) {
	getParameter := r.FormValue
	if r.FormValue("grant_type") == "authorization_code" {
		parameters, _ := i.codes.Peek(r.FormValue("code"))
		if !i.codes.Remove(r.FormValue("code")) ||
			parameters.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) {
			http.Error(w, "unknown code or wrong code_verifier", http.StatusBadRequest)
			return
		}
		getParameter = parameters.Get
	}
	token, err := i.IssueOrganizationToken(getParameter("organization"), getParameter("user"), getParameter("nonce"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	writeJSON(w, map[string]string{"access_token": "unused", "token_type": "Bearer", "id_token": token})
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // Fails only if the client has disconnected.
}

var developmentClient = &http.Client{
	Transport: &http.Transport{MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32, IdleConnTimeout: 30 * time.Second},
}

// FetchDevelopmentToken requests a token for user from the DevelopmentIssuer at issuerURL.
func FetchDevelopmentToken(ctx context.Context, issuerURL, user, nonce string) (string, error) {
	return FetchOrganizationToken(ctx, issuerURL, "", user, nonce)
}

// FetchOrganizationToken is FetchDevelopmentToken for a user who enrols in organization.
func FetchOrganizationToken(ctx context.Context, issuerURL, organization, user, nonce string) (string, error) {
	config := clientcredentials.Config{
		ClientID: DevelopmentClientID, TokenURL: issuerURL + "/token", AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{"organization": {organization}, "user": {user}, "nonce": {nonce}},
	}
	return extractIDToken(config.Token(context.WithValue(ctx, oauth2.HTTPClient, developmentClient)))
}
