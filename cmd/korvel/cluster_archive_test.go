package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/service/node"
)

func runRootCommand(t *testing.T, arguments ...string) error {
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(t.Output())
	command.SetErr(t.Output())
	return command.ExecuteContext(t.Context())
}

func createClusterWithArchive(t *testing.T, host, location string) (directory string, _ error) {
	directory = filepath.Join(t.TempDir(), "cluster")
	return directory, runRootCommand(t, "cluster", "create", directory, host, "--archive", location,
		"--issuer-url", "https://id.example.com", "--client-id", "korvel", "--required-acr", "any")
}

func TestClusterCreateRefusesAnUnusableArchive(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, expected := range map[string]string{
		"":                                       "--archive is required",
		"archive":                                "absolute path",
		"s3://bucket":                            "https://HOST/BUCKET",
		"https://key:secret@s3.example.com/name": "without credentials",
		"https://s3.example.com/":                "names no bucket",
		"https://s3.example.com/name":            "needs AWS_ACCESS_KEY_ID",
	} {
		if _, err := createClusterWithArchive(t, "a.example.com", location); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("--archive %q returned %v, expected an error containing %q", location, err, expected)
		}
	}
}

func TestOnlyDataNodesGetTheArchivesCredentials(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "north")
	directory, err := createClusterWithArchive(t, "a.example.com", "https://s3.example.com/name/korvel/prod")
	for _, arguments := range [][]string{{"b.example.com", "--gateway-only"}, {"c.example.com"}} {
		if err == nil {
			err = runRootCommand(t, append([]string{"cluster", "add-node", directory}, arguments...)...)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	bucket := node.ArchiveConfig{
		Endpoint: "https://s3.example.com", Region: "north", Bucket: "name", Prefix: "korvel/prod",
		AccessKeyID: "key", SecretAccessKey: "secret",
	}
	for name, expected := range map[string]node.ArchiveConfig{"node-1": bucket, "node-2": {}, "node-3": bucket} {
		config, err := node.ReadConfig(filepath.Join(directory, name, "node.toml"))
		if err != nil {
			t.Fatal(err)
		} else if config.Archive != expected || config.RedactSecrets().Archive.SecretAccessKey == "secret" {
			t.Errorf("%s has %+v, expected %+v and a redacted secret", name, config.Archive, expected)
		}
	}
}

func TestDataNodeWithoutAnArchiveNamesTheUpgradeStep(t *testing.T) {
	directory, err := createClusterWithArchive(t, "127.0.0.1", "")
	if err != nil {
		t.Fatal(err)
	}
	path, dataDirectory := filepath.Join(directory, "node-1", "node.toml"), filepath.Join(t.TempDir(), "data")
	config, err := node.ReadConfig(path)
	if err != nil {
		t.Fatal(err)
	}
	config.Archive, config.Listen.Client, config.DataDirectory = node.ArchiveConfig{}, "127.0.0.1:0", dataDirectory
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	// The command would replace gRPC's global logger, which the connections of other tests read.
	if config, err = node.LoadConfig(path); err == nil {
		err = node.Run(t.Context(), config, env.System)
	}
	if _, statErr := os.Stat(dataDirectory); err == nil || !strings.Contains(err.Error(), "cluster upgrade --archive") || statErr == nil {
		t.Errorf("the node returned %v, expected the upgrade step and no data directory", err)
	}
}
