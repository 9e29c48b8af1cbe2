package e2e

import (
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
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/node"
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

// submitKeycloakForms acts as a browser whose user fills in the password form and the one-time code form.
func submitKeycloakForms(authorizationURL string) error {
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	response, err := browser.Get(authorizationURL)
	for formCount := 0; err == nil; formCount++ {
		page, readErr := io.ReadAll(response.Body)
		response.Body.Close()
		action := formAction.FindSubmatch(page)
		if action == nil && response.StatusCode == http.StatusOK {
			return readErr
		} else if action == nil || formCount == 2 {
			return errors.Join(readErr, fmt.Errorf("unexpected page with status %s: %s", response.Status, page))
		}
		fields := url.Values{"username": {"ama"}, "password": {"test-password"}, "otp": {computeOneTimeCode()}}
		response, err = browser.PostForm(html.UnescapeString(string(action[1])), fields)
	}
	return err
}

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
	passwordOnly := browsersignin.Flow{IssuerURL: provider.IssuerURL, ClientID: provider.ClientID, OpenURL: submitKeycloakForms}
	stepUp := passwordOnly
	stepUp.RequiredACR = provider.RequiredACR
	laptop, err := s.tryStartDevice(deviceengine.Enrol, name, stepUp.FetchToken)
	s.requireNoError(err)
	phone, err := s.tryStartDevice(laptop.LinkSibling, name, stepUp.FetchToken)
	s.requireNoError(err)
	_, err = s.tryStartDevice(deviceengine.Recover, name, passwordOnly.FetchToken)
	s.requireRefusal(err, korvelv1.Error_PERMISSION_DENIED)
	s.requireSuccess(phone.Revoke(s.ctx, laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, laptop.ID(), nil))
}
