package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/signin"
)

// clientSession holds the flags and outputs that all clients of a cluster share.
type clientSession struct {
	profilePath         string
	useJSON             bool
	output, errorOutput io.Writer
}

func (s *clientSession) addClientFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&s.profilePath, "profile", os.Getenv(profile.EnvironmentVariable),
		"client profile of the cluster (default: $"+profile.EnvironmentVariable+")")
	flags.BoolVar(&s.useJSON, "json", false, "print one JSON object per line")
}

// loadProfile reads the profile and sets the session's outputs to those of command.
func (s *clientSession) loadProfile(command *cobra.Command) (profile.Profile, error) {
	s.output, s.errorOutput = command.OutOrStdout(), command.ErrOrStderr()
	if s.profilePath == "" {
		return profile.Profile{}, fmt.Errorf("set --profile or %s to the cluster's %s",
			profile.EnvironmentVariable, profile.FileName)
	}
	return profile.Load(s.profilePath)
}

// newProfileSignIn returns the sign-in function of a cluster. It prints the URL to open on prompt.
// Only the development issuer is told the user.
func newProfileSignIn(
	cluster profile.Profile, user string, prompt io.Writer,
) func(ctx context.Context, nonce string) (string, error) {
	if cluster.IsDevelopment {
		return func(ctx context.Context, nonce string) (string, error) {
			return signin.FetchDevelopmentToken(ctx, cluster.IssuerURL, user, nonce)
		}
	}
	if cluster.IssuerURL == "" || cluster.ClientID == "" {
		return func(context.Context, string) (string, error) {
			return "", fmt.Errorf("the profile has issuer_url %q and client_id %q; signing in needs both",
				cluster.IssuerURL, cluster.ClientID)
		}
	}
	return signin.BrowserFlow{
		IssuerURL: cluster.IssuerURL, ClientID: cluster.ClientID,
		ClientSecret: os.Getenv("KORVEL_CLIENT_SECRET"), RedirectAddress: os.Getenv("KORVEL_REDIRECT_ADDRESS"),
		RequiredACR: cluster.RequiredACR, ACRClaim: cluster.ACRClaim,
		OpenURL: func(url string) error {
			_, err := fmt.Fprintf(prompt, "Open this URL in a browser on this machine to sign in:\n%s\n", url)
			return err
		},
	}.FetchToken
}
