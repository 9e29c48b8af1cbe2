package node

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const validConfig = `node_id = 1
data_directory = "data"
runtime_directory = "run"
[listen]
client = ":7400"
peer = ":7401"
[sign_in]
issuer_url = "https://id.example.com"
client_id = "korvel"
required_acr = ["mfa"]
[service]
retention = "48h"
[limits]
max_sessions = 10
[cluster]
initial_members = [{ id = 1, address = "a.example.com:7401" }]
`

func TestLoadConfigAcceptsWindowsTextAndRoundTrips(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(validConfig, "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	config, err := LoadConfig(path)
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Dir(path)
	if config.DataDirectory != filepath.Join(directory, "data") || config.SecretsDirectory != directory ||
		config.Service.Retention.Duration != 48*time.Hour {
		t.Errorf("LoadConfig returned %+v", config)
	}
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	if reloaded, err := LoadConfig(path); err != nil || !reflect.DeepEqual(reloaded, config) {
		t.Errorf("after Save, LoadConfig returned %+v, %v, expected %+v", reloaded, err, config)
	}
}

func TestConfigErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"retention", "retension", "retension"},
		{`"48h"`, "48", "missing unit"},
		{`"48h"`, `"30d"`, `unknown unit "d"`},
		{`"48h"`, `"-1h"`, "service.retention is -1h"},
		{"= 10", "= -10", "limits.max_sessions is -10"},
		{"[listen]", "[storage]\nmemtable_bytes = 64\n[listen]", "storage.memtable_bytes is 64"},
		{"[listen]", "[storage]\nmemtable_bytes = 4294967296\n[listen]", "storage.memtable_bytes is 4294967296"},
		{`":7400"`, `"7400"`, "listen.client"},
		{"node_id = 1", "", "node_id is required"},
		{"node_id = 1", "node_id = 2", "cluster.advertise_address"},
		{"https://id", "http://id", "sign_in"},
		{`["mfa"]`, `[]`, "required_acr (--required-acr) is required"},
		{`["mfa"]`, `["mfa", "any"]`, `exactly ["any"]`},
		{"[service]", "[[additional_sign_in]]\nissuer_url = 'https://other.example.com'\n[service]", `for the provider "https://other`},
		{"[listen]", strings.Repeat("\n", maxConfigBytes), "exceeds"},
	} {
		config, err := decodeConfig(strings.NewReader(strings.Replace(validConfig, test.original, test.replacement, 1)))
		if err == nil {
			err = config.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacing %s returned %v, expected an error with %q", test.original, err, test.expected)
		}
	}
}

func TestEveryConfigKeyIsDocumented(t *testing.T) {
	documentation, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	var checkKeys func(table reflect.Type, prefix string)
	checkKeys = func(table reflect.Type, prefix string) {
		for field := range table.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if field.Type.Kind() == reflect.Struct && field.Type != reflect.TypeFor[Duration]() {
				checkKeys(field.Type, name+".")
			} else if !strings.Contains(string(documentation), "`"+prefix+name+"`") {
				t.Errorf("docs/configuration.md does not describe %s%s", prefix, name)
			}
		}
	}
	checkKeys(reflect.TypeFor[Config](), "")
}
