package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestRequestErasureCommands(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	directory := t.TempDir()
	// A name other than "admin" is that of a store.
	executeCommand := func(output io.Writer, name string, arguments ...string) error {
		prefix := []string{"device", "--key-file", filepath.Join(directory, "key"), "--store", filepath.Join(directory, name)}
		if name == "admin" {
			prefix = []string{"admin"}
		}
		root := newRootCommand()
		root.SetOut(output)
		root.SetErr(io.Discard)
		root.SetArgs(append(append(prefix, "--profile", cluster.ProfilePath()), arguments...))
		return root.ExecuteContext(t.Context())
	}
	requireOutput := func(expected, name string, arguments ...string) {
		t.Helper()
		var output strings.Builder
		if err := executeCommand(&output, name, arguments...); err != nil || !strings.Contains(output.String(), expected) {
			t.Fatalf("%s %v printed %q and returned %v, expected %q", name, arguments, &output, err, expected)
		}
	}
	requireOutput("", "phone", "enrol", "kofi", "phone")
	for target, request := range map[string][]string{
		"laptop": {"phone", "request-erasure", "laptop"}, "tablet": {"admin", "request-erasure", "kofi", "tablet"},
	} {
		var code failingWriter
		_ = executeCommand(&code, target, "link", "kofi", target)
		requireOutput("", "phone", "approve", strings.Fields(string(code.output))[0])
		requireOutput("", target, "link", "kofi", target)
		confirmed := append(request[1:], "--yes")
		if err := executeCommand(io.Discard, request[0], confirmed...); err == nil || !strings.Contains(err.Error(), "revoke it") {
			t.Fatalf("%v returned %v, expected the refusal of an active device", request, err)
		}
		requireOutput("", "phone", "revoke", target)
		if err := executeCommand(io.Discard, request[0], request[1:]...); err == nil || !strings.Contains(err.Error(), "--yes") {
			t.Fatalf("%v returned %v, expected a demand for --yes", request, err)
		}
		requireOutput("erasure pending", request[0], confirmed...)
		for err = nil; !errors.Is(err, device.ErrErased); {
			if err = executeCommand(io.Discard, target, "list"); !errors.Is(err, device.ErrRevoked) {
				t.Fatalf("list returned %v, expected ErrRevoked", err)
			}
		}
		requireOutput("erasure confirmed", "phone", "list")
	}
	requireOutput("erasure confirmed", "admin", "audit")
}
