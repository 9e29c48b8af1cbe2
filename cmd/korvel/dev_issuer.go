package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/service/signin"
)

func newDevIssuerCommand() *cobra.Command {
	var listenAddress, keyPath string
	command := &cobra.Command{
		Use:   "dev-issuer",
		Short: "Run only the development sign-in issuer, for a test cluster on several machines",
		Long:  "Run one copy on each machine, with the same address and key file. The issuer checks no password.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			secret, err := os.ReadFile(keyPath)
			if errors.Is(err, os.ErrNotExist) {
				secret = []byte(rand.Text())
				err = os.WriteFile(keyPath, secret, 0o600)
			}
			if err != nil {
				return fmt.Errorf("--key-file: %w", err)
			}
			seed := sha256.Sum256(secret)
			issuer, err := signin.StartDevelopmentIssuerWithKey(listenAddress, ed25519.NewKeyFromSeed(seed[:]))
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "sign-in issuer: %s (checks no password)\n", issuer.URL())
			<-command.Context().Done()
			return issuer.Close()
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7999", "loopback address")
	command.Flags().StringVar(&keyPath, "key-file", "development-issuer.key",
		"file whose content determines the signing key; created if absent")
	return command
}
