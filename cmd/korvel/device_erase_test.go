package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

// failingWriter records a line and then fails, which interrupts the command that printed it.
type failingWriter struct{ output []byte }

func (w *failingWriter) Write(data []byte) (int, error) {
	w.output = append(w.output, data...)
	if bytes.Contains(data, []byte("\n")) {
		return 0, context.Canceled
	}
	return len(data), nil
}

func TestEraseRefusesAnApprovedUnfinishedLink(t *testing.T) {
	tier.SkipIfShort(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	directory := t.TempDir()
	executeCommand := func(output io.Writer, name string, arguments ...string) error {
		root := newRootCommand()
		root.SetOut(output)
		root.SetErr(io.Discard)
		root.SetArgs(append([]string{"device", "--profile", cluster.ProfilePath(),
			"--key-file", filepath.Join(directory, "key"), "--store", filepath.Join(directory, name)}, arguments...))
		return root.ExecuteContext(t.Context())
	}
	runCommand := func(name string, arguments ...string) {
		t.Helper()
		if err := executeCommand(io.Discard, name, arguments...); err != nil {
			t.Fatalf("%s %v: %v", name, arguments, err)
		}
	}
	runCommand("laptop", "enrol", "kofi", "laptop")
	for _, name := range []string{"phone", "tablet", "unapproved"} {
		var code failingWriter
		if err := executeCommand(&code, name, "link", "kofi", name); !errors.Is(err, context.Canceled) {
			t.Fatalf("link returned %v, expected the writer's error", err)
		} else if name != "unapproved" {
			runCommand("laptop", "approve", strings.Fields(string(code.output))[0])
		}
	}
	if err := executeCommand(io.Discard, "phone", "erase"); !errors.Is(err, device.ErrAlreadyEnrolled) {
		t.Fatalf("erase returned %v, expected ErrAlreadyEnrolled", err)
	}
	runCommand("phone", "link", "kofi", "phone")
	runCommand("phone", "revoke", "tablet")
	runCommand("tablet", "erase")
	if err := executeCommand(io.Discard, "unapproved", "erase"); err == nil || !strings.Contains(err.Error(), "can still be approved") {
		t.Fatalf("erase returned %v, expected the refusal of a pending link request", err)
	}
	runCommand("phone", "revoke", "unapproved")
	runCommand("unapproved", "erase")
	runCommand("unapproved", "erase")
}

func TestRestoredEventHasItsLastSequence(t *testing.T) {
	var output strings.Builder
	s := &deviceSession{}
	s.output, s.useJSON = &output, true
	err := s.printEvent(device.Event{Kind: device.EventRestored, LastSequence: 7})
	if err != nil || !strings.Contains(output.String(), `"last_sequence":7`) {
		t.Fatalf("printEvent wrote %q and returned %v, expected last_sequence 7", &output, err)
	}
}

func TestAdminRefusesInvalidUTF8AsInvalidInput(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	for _, name := range []string{"users", "devices", "status", "audit"} {
		root := newRootCommand()
		root.SetArgs([]string{"admin", "--profile", cluster.ProfilePath(), name, "zo\xeb"})
		if err := root.ExecuteContext(t.Context()); getAdminExitCode(err) != adminExitInvalid {
			t.Errorf("%s has exit code %d, expected %d: %v", name, getAdminExitCode(err), adminExitInvalid, err)
		}
	}
}
