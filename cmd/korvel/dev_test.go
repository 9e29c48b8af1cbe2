package main

import (
	"bytes"
	"context"
	"testing"

	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/service/node"
)

// readinessWriter calls stop when korvel dev reports that the cluster is ready.
type readinessWriter struct{ stop func() }

func (w readinessWriter) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("The cluster is ready")) {
		w.stop()
	}
	return len(text), nil
}

func TestDevKeepsEditedSettings(t *testing.T) {
	directory := t.TempDir()
	path := deployment.Directory(directory).GetConfigPath(1)
	runDev := func(arguments ...string) *node.Config {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		command := newDevCommand()
		command.SetOut(readinessWriter{cancel})
		command.SetArgs(append(arguments, "--nodes", "1", "--directory", directory))
		if err := command.ExecuteContext(ctx); err != nil {
			t.Fatal(err)
		}
		config, err := node.ReadConfig(path)
		if err != nil {
			t.Fatal(err)
		}
		return config
	}
	const webhookURL = "http://127.0.0.1:1/wake" // No device enrols, so nothing is posted.
	config := runDev("--load-test-quotas")
	config.Service.WakeWebhookURL = webhookURL
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	if config = runDev(); config.Service.WakeWebhookURL != webhookURL || config.Quotas == node.LoadTestQuotas {
		t.Errorf("the settings are %+v and %+v, expected the webhook and the default quotas", config.Service, config.Quotas)
	}
}
