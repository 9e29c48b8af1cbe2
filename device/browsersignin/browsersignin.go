// Package browsersignin gives a desktop application a device.SignInFunc that signs in through the
// user's browser.
package browsersignin

import (
	"context"

	"korvel.example/korvel/internal/service/signin"
)

// Flow is an OIDC authorization-code flow with PKCE and a loopback redirect.
type Flow struct {
	IssuerURL    string
	ClientID     string
	ClientSecret string
	// RequiredACR and ACRClaim are the cluster's sign_in.required_acr and sign_in.acr_claim.
	RequiredACR []string
	ACRClaim    string
	// RedirectAddress defaults to 127.0.0.1 and a free port. The redirect's path is /callback.
	RedirectAddress string
	// OpenURL opens the provider's page.
	OpenURL func(url string) error
}

// FetchToken is a device.SignInFunc.
func (f Flow) FetchToken(ctx context.Context, nonce string) (string, error) {
	return signin.BrowserFlow(f).FetchToken(ctx, nonce)
}
