package node

import (
	"net/url"
	"slices"
)

const redactedText = "REDACTED"

// RedactSecrets returns a copy of the configuration that may be printed.
func (c Config) RedactSecrets() Config {
	c.AdditionalSignIn = slices.Clone(c.AdditionalSignIn)
	c.SignIn.redactSecret()
	for index := range c.AdditionalSignIn {
		c.AdditionalSignIn[index].redactSecret()
	}
	c.Service.WakeWebhookURL, c.Tracing.EndpointURL = redactURL(c.Service.WakeWebhookURL), redactURL(c.Tracing.EndpointURL)
	if c.Archive.SecretAccessKey != "" {
		c.Archive.SecretAccessKey = redactedText
	}
	return c
}

func (c *SignInConfig) redactSecret() {
	if c.ClientSecret != "" {
		c.ClientSecret = redactedText
	}
}

// redactURL keeps only the scheme and the host, because services put tokens in each of the other parts.
func redactURL(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return redactedText
	}
	redacted := url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
	if parsed.User != nil {
		redacted.User = url.User(redactedText)
	}
	if parsed.RequestURI() != "/" || parsed.Fragment != "" {
		redacted.Path = redactedText
	}
	return redacted.String()
}
