package node

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

func TestRedactedConfigurationHasNoSecret(t *testing.T) {
	for _, text := range []string{
		"https://user:s3cr3t@example.com", "https://s3cr3t@example.com", "https://example.com/hooks/s3cr3t",
		"https://example.com?token=s3cr3t", "https://example.com/#s3cr3t",
	} {
		provider := SignInConfig{ClientSecret: "s3cr3t"}
		config := Config{
			SignIn: provider, AdditionalSignIn: []SignInConfig{provider},
			Service: ServiceConfig{WakeWebhookURL: text}, Tracing: TracingConfig{EndpointURL: text},
		}
		printed, err := toml.Marshal(config.RedactSecrets())
		if err != nil || strings.Contains(string(printed), "s3cr3t") || strings.Count(string(printed), "example.com") != 2 {
			t.Errorf("with the URL %s, the output is %s, %v; expected the hosts and no secret", text, printed, err)
		}
		if config.AdditionalSignIn[0].ClientSecret != "s3cr3t" {
			t.Error("RedactSecrets has changed its receiver")
		}
	}
}
