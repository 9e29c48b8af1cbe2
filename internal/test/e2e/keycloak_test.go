package e2e

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"testing"
	"time"

	"korvel.example/korvel/device/browsersignin"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	keycloakURL = flag.String("keycloak", "", "issuer URL of a Keycloak server that has imported testdata/keycloak-realm.json")
	formAction  = regexp.MustCompile(`<form[^>]* action="([^"]+)"`)
)

// computeOneTimeCode implements RFC 6238 for the user in the realm.
func computeOneTimeCode() string {
	mac := hmac.New(sha1.New, []byte("test-one-time-secret"))
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Now().Unix()/30)))
	digest := mac.Sum(nil)
	return fmt.Sprintf("%06d", binary.BigEndian.Uint32(digest[digest[len(digest)-1]&15:])<<1>>1%1_000_000)
}

var errOneTimeCodeRequired = errors.New("the provider asks for a one-time code")

// keycloakBrowser fills in the password form and, if its user has the second factor, the one-time code form.
type keycloakBrowser struct {
	cookies         http.CookieJar
	hasSecondFactor bool
	// parameters replace those of the authorization request. An empty value deletes one.
	parameters map[string]string
}

func (b keycloakBrowser) submitForms(authorizationURL string) error {
	request, err := url.Parse(authorizationURL)
	if err != nil {
		return err
	}
	query := request.Query()
	for name, value := range b.parameters {
		query.Set(name, value)
		if value == "" {
			query.Del(name)
		}
	}
	request.RawQuery = query.Encode()
	browser := &http.Client{Jar: b.cookies}
	response, err := browser.Get(request.String())
	for formCount := 0; err == nil; formCount++ {
		page, readErr := io.ReadAll(response.Body)
		response.Body.Close()
		action := formAction.FindSubmatch(page)
		if action == nil && response.StatusCode == http.StatusOK {
			return readErr
		} else if action == nil || formCount == 2 {
			return errors.Join(readErr, fmt.Errorf("unexpected page with status %s: %s", response.Status, page))
		}
		if !b.hasSecondFactor && bytes.Contains(page, []byte(`name="otp"`)) {
			return errOneTimeCodeRequired
		}
		fields := url.Values{"username": {"ama"}, "password": {"test-password"}, "otp": {computeOneTimeCode()}}
		response, err = browser.PostForm(html.UnescapeString(string(action[1])), fields)
	}
	return err
}

// TestRevocationStepsUpAtKeycloak needs a Keycloak server. Copy testdata/keycloak-realm.json to its
// data/import/korvel-realm.json, and run:
//
//	bin/kc.sh start-dev --import-realm --http-host 127.0.0.1
//	go test ./internal/test/e2e -run Keycloak -keycloak http://127.0.0.1:8080/realms/korvel
func TestRevocationStepsUpAtKeycloak(t *testing.T) {
	if *keycloakURL == "" {
		t.Skip("-keycloak is not set")
	}
	const name = "ama@acme.example"
	provider := node.SignInConfig{
		IssuerURL: *keycloakURL, ClientID: "korvel", UserClaim: "email", Organization: "acme", RequiredACR: []string{"mfa"},
	}
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		config.AdditionalSignIn = []node.SignInConfig{provider}
	}})
	cookies, err := cookiejar.New(nil)
	s.requireNoError(err)
	stepUp := browsersignin.Flow{
		IssuerURL: provider.IssuerURL, ClientID: provider.ClientID, RequiredACR: provider.RequiredACR,
		OpenURL: keycloakBrowser{cookies: cookies, hasSecondFactor: true}.submitForms,
	}
	laptop, err := s.tryStartDevice(engine.Enrol, name, stepUp.FetchToken)
	s.requireNoError(err)
	phone, err := s.tryStartDevice(laptop.LinkSibling, name, stepUp.FetchToken)
	s.requireNoError(err)
	for _, level := range []string{"mfa", "password", ""} {
		for _, freshness := range [][2]string{{"login", "0"}, {"login", ""}, {"", "0"}, {"", ""}} {
			s.requireSuccess(stepUp.FetchToken(s.ctx, "the owner's sign-in"))
			time.Sleep(2 * time.Second) // Keycloak measures the age of a level in whole seconds.
			parameters := map[string]string{"acr_values": level, "prompt": freshness[0], "max_age": freshness[1]}
			// The first request may renew auth_time with the password, and the second then uses only the cookie.
			for _, parameters := range []map[string]string{parameters, {"prompt": "", "max_age": ""}} {
				thief := stepUp
				thief.OpenURL = keycloakBrowser{cookies: cookies, parameters: parameters}.submitForms
				_, err := s.tryStartDevice(laptop.LinkSibling, name, thief.FetchToken)
				if !errors.Is(err, errOneTimeCodeRequired) && korvelv1.GetErrorCode(err) != korvelv1.Error_PERMISSION_DENIED {
					t.Errorf("a link with the cookie, the password and %v returned %v, expected a refusal", parameters, err)
				}
			}
		}
	}
	s.requireSuccess(phone.Revoke(s.ctx, laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, laptop.ID(), nil))
}
