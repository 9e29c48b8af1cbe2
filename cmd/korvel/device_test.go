package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestDeviceCommands(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	directory := t.TempDir()
	executeCommand := func(output io.Writer, name string, arguments ...string) error {
		root := newRootCommand()
		root.SetOut(output)
		root.SetErr(io.Discard)
		root.SetArgs(append([]string{"device", "--profile", cluster.ProfilePath(), "--timeout", "2m",
			"--key-file", filepath.Join(directory, "key"), "--store", filepath.Join(directory, name)}, arguments...))
		return root.ExecuteContext(t.Context())
	}
	runCommand := func(name string, arguments ...string) string {
		t.Helper()
		var output bytes.Buffer
		if err := executeCommand(&output, name, arguments...); err != nil {
			t.Fatalf("%s %v: %v", name, arguments, err)
		}
		return strings.TrimSpace(output.String())
	}
	requireSubstring := func(output, expected string) {
		t.Helper()
		if !strings.Contains(output, expected) {
			t.Fatalf("output %q does not contain %q", output, expected)
		}
	}

	runCommand("laptop", "enrol", "kofi", "laptop")
	runCommand("ama", "enrol", "ama", "desktop")
	group := runCommand("ama", "create", "kofi")

	// runWithApproval runs a command that prints a code, and passes that to approvalCommand of approver.
	runWithApproval := func(approver, approvalCommand, name, command string) (output, approvalOutput string) {
		t.Helper()
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(executeCommand(writer, name, command, "kofi", name, "--json")) }()
		var request struct{ Code string }
		if err := json.NewDecoder(reader).Decode(&request); err != nil {
			t.Fatal(err)
		}
		approvalOutput = runCommand(approver, approvalCommand, request.Code)
		remainder, err := io.ReadAll(reader)
		if err != nil {
			t.Fatal(err)
		}
		return string(remainder), approvalOutput
	}
	requireSubstring(runWithApproval("laptop", "approve", "phone", "link"))

	position := runCommand("ama", "send", group, "clear \x1b[2J", "--idempotency-key", "first")
	requireSubstring(runCommand("phone", "receive"), `"clear \x1b[2J"`)
	requireSubstring(runCommand("ama", "send", group, "clear \x1b[2J", "--idempotency-key", "first"), position)
	if output := runCommand("phone", "receive"); output != "" {
		t.Fatalf("a second receive printed %q", output)
	}

	runCommand("ama", "send", group, "\xff\x9b\xfe")
	requireSubstring(runCommand("phone", "receive", "--json"), `"plaintext_hex":"ff9bfe"`)
	runCommand("ama", "send", group, "\xff\x9b\xfe")
	requireSubstring(runCommand("phone", "receive"), `"\xff\x9b\xfe"`)
	runCommand("ama", "send", group, "valid \ufffd")
	if output := runCommand("phone", "receive", "--json"); strings.Contains(output, "plaintext_hex") {
		t.Fatalf("valid UTF-8 was printed as %s", output)
	}

	runCommand("mallory", "enrol", "mallory", "desktop")
	runCommand("esi", "enrol", "esi", "desktop")
	runCommand("ama", "add", group, "esi")
	runCommand("laptop", "send", group, "wire the money")
	runCommand("laptop", "add", group, "mallory")
	runCommand("laptop", "remove", group, "esi")
	runWithApproval("laptop", "approve", "implant", "link")
	requireSubstring(runCommand("phone", "revoke", "laptop", "--json"), `"done":true`)
	requireSubstring(runCommand("phone", "status", "laptop"), "review              open")
	requireSubstring(runCommand("phone", "review", "laptop", "--revoke", "implant"), "The review is open")
	requireSubstring(runCommand("phone", "list"), "revoked  implant  approved by")
	requireSubstring(runCommand("phone", "status", "laptop"), "membership changes  2")
	requireSubstring(runCommand("phone", "status", "laptop"), "\nsealed              true")
	requireSubstring(runCommand("phone", "messages", "laptop", "--since", "1h", "--json"), `"group_id":"`+group)
	changeID := strings.Fields(strings.Split(runCommand("phone", "changes", "laptop"), "\n")[1])[0]
	requireSubstring(runCommand("phone", "undo", "laptop", changeID), "mallory  undone")
	requireSubstring(runCommand("phone", "undo", "laptop", "--all", "--since", "1h"), group+` must add "esi" again`)
	requireSubstring(runCommand("phone", "status", "laptop", "--json"), `"refreshed_count":1`)
	requireSubstring(runCommand("phone", "status", "laptop"), "review              closed")
	requireSubstring(runCommand("phone", "list"), "revoked  laptop")
	if err := executeCommand(io.Discard, "laptop", "send", group, "text"); !errors.Is(err, device.ErrRevoked) {
		t.Fatalf("the revoked laptop's send returned %v", err)
	}

	if err := executeCommand(io.Discard, "phone", "erase"); err == nil {
		t.Fatal("the store of an active device was erased")
	}
	runWithApproval("phone", "approve-recovery", "replacement", "recover")
	// A repetition, as after a timeout, finishes the same recovery.
	requireSubstring(runCommand("replacement", "list"), runCommand("replacement", "recover", "kofi", "replacement")[:8])
	for name, user := range map[string]string{"ama": "ama", "replacement": "ama"} {
		if err := executeCommand(io.Discard, name, "recover", user, name); !errors.Is(err, device.ErrAlreadyEnrolled) {
			t.Fatalf("recover of %s with the store %s returned %v, expected ErrAlreadyEnrolled", user, name, err)
		}
	}
	for _, name := range []string{"laptop", "phone"} {
		runCommand(name, "erase")
		if err := executeCommand(io.Discard, name, "list"); !errors.Is(err, device.ErrNotEnrolled) {
			t.Fatalf("list on the erased %s returned %v, expected ErrNotEnrolled", name, err)
		}
	}
	runCommand("replacement", "send", group, "recovered")
	requireSubstring(runCommand("ama", "receive", "--json"), `"text":"recovered"`)
	runCommand("ama", "remove", group, "kofi")
	requireSubstring(runCommand("ama", "groups", "--json"), `"members":["ama"]`)
	requireSubstring(runCommand("ama", "receive", "--json"), `"changes":[{"user":"kofi","kind":"removed"}]`)
	requireSubstring(runCommand("replacement", "receive"), `members_changed  ama  [removed "kofi"]  20`)
	runCommand("ama", "leave", group)
	if output := runCommand("ama", "groups"); output != "" {
		t.Fatalf("groups printed %q after the last member left", output)
	}
	requireSubstring(runCommand("ama", "revoke", "desktop"), "pending  unknown")
}

func TestReceiveEndsAtItsDeadline(t *testing.T) {
	running, err := fixture.Start(t.Context(), localcluster.Options{})
	h := adminHarness{t, running, t.Context()}
	h.requireNoError(err)
	defer func() { h.requireNoError(h.Close()) }()
	client := transport.Dial(transport.Config{Addresses: h.Cluster.ClientAddresses(), TLS: h.Cluster.ClientTLSConfig()})
	defer client.Close()
	reader, err := device.Enrol(h.ctx,
		device.Config{User: "ama", Name: "phone", Client: client, Store: store.NewMemory(), SignIn: h.Cluster.SignIn("ama")})
	h.requireNoError(err)
	defer reader.Close()
	sender := h.createUser("kofi")
	group, err := sender.CreateGroupWith(h.ctx, "ama")
	h.requireNoError(err)
	_, err = sender.Send(h.ctx, group, []byte("unread"))
	h.requireNoError(errors.Join(err, reader.SyncGroup(h.ctx, group)))

	session := &deviceSession{device: reader}
	session.output = io.Discard
	expired, cancel := context.WithTimeout(h.ctx, 0)
	defer cancel()
	cancelled, cancelWait := context.WithCancel(h.ctx)
	cancelWait()
	if err := session.printEventBatches(expired, cancelled); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("printing stored events after the deadline returned %v, expected context.DeadlineExceeded", err)
	}
}
