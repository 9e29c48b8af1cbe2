// Package profile defines the file that tells command-line clients how to reach a cluster.
package profile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"korvel.example/korvel/internal/operator/pki"
)

const (
	// FileName is the name of the profile in a cluster's directory.
	FileName = "profile.json"
	// EnvironmentVariable names the default profile of the command-line clients.
	EnvironmentVariable = "KORVEL_PROFILE"
)

// Profile holds no secret.
type Profile struct {
	// Addresses are the nodes' client addresses.
	Addresses []string `json:"addresses"`
	// CAFile holds the authorities of the nodes' certificates. Empty selects the system's.
	CAFile string `json:"ca_file,omitempty"`
	// RootKey, in base64, is device.Config.RootKey.
	RootKey   ed25519.PublicKey `json:"root_key,omitempty"`
	IssuerURL string            `json:"issuer_url"`
	ClientID  string            `json:"client_id"`
	// RequiredACR and ACRClaim repeat the nodes' settings.
	RequiredACR []string `json:"required_acr,omitempty"`
	ACRClaim    string   `json:"acr_claim,omitempty"`
	// IsDevelopment means that the issuer is a signin.DevelopmentIssuer, which needs no browser.
	IsDevelopment bool `json:"development,omitempty"`
}

// Load reads a profile, and resolves a relative CAFile against the directory of path.
func Load(path string) (Profile, error) {
	p, err := Read(path)
	if p.CAFile != "" && !filepath.IsAbs(p.CAFile) {
		p.CAFile = filepath.Join(filepath.Dir(path), p.CAFile)
	}
	return p, err
}

// Read reads a profile. Its CAFile stays as it is written.
func Read(path string) (p Profile, err error) {
	file, err := os.Open(path)
	if err != nil {
		return p, err
	}
	defer file.Close()
	var consumed bytes.Buffer
	decoder := json.NewDecoder(io.TeeReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), &consumed))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&p)
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(consumed.Next(int(syntaxError.Offset)-1), []byte("\n"))
		return p, fmt.Errorf("profile %s: line %d is not valid JSON: %w", path, line, err)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return p, fmt.Errorf("profile %s: %w", path, err)
	}
	if len(p.Addresses) == 0 {
		return p, fmt.Errorf("profile %s has no addresses", path)
	}
	for _, address := range p.Addresses {
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return p, fmt.Errorf("profile %s has the address %q, expected HOST:PORT", path, address)
		}
	}
	if len(p.RootKey) != 0 && len(p.RootKey) != ed25519.PublicKeySize {
		return p, fmt.Errorf("profile %s: root_key has %d bytes, expected %d", path, len(p.RootKey), ed25519.PublicKeySize)
	}
	return p, nil
}

// Save writes the profile to path.
func (p Profile) Save(path string) error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// LoadTLSConfig returns a configuration that verifies the nodes.
func (p Profile) LoadTLSConfig() (config *tls.Config, err error) {
	config = &tls.Config{MinVersion: tls.VersionTLS13}
	if p.CAFile != "" {
		config.RootCAs, err = pki.LoadTrust(p.CAFile)
	}
	return config, err
}
